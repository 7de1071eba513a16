# Four hundred learners on separate machines

## The questions
1. Does the brief's own case save every command, and does every learner catch up, with 400 learners of two cores? [The only run so far](where-the-time-goes.md) failed, and so did both [runs of forty](forty-learners.md).
   One machine cannot tell: 400 learners need about 300 cores at 40,000 commands/s.
2. Do 400 learners cost the voters or the receipts more than eight? That takes runs of both sizes on the same voters.

The cluster starts with forty learners, and grows only after that run.
