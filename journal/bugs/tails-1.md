# tails-1: a learner's answer came with a certificate that did not fit its verified index

- **Found by** the checker's lane `unnotarised`, once in three runs, in a tail. That record was lost, so a model looked for every way to break the rule. It is a sibling of [checker-1](checker-1.md).
- **The rule.** A learner whose confirmed state ends inside a block may state it under that block's certificate, if the block has gone unconfirmed for half a second and it has shown no certificate that fits.
- **Causes.** The answers were true in each case.
  1. Any end of the wait counted as the half second: the end of the call, or a halt. A node that stops ends its tails' contexts, and can still write to them.
  2. After the wait, the certificate was looked up again, and could be a newer one of that size.
  3. A node keeps 1,024 views. With more unconfirmed blocks than that, it forgot a certificate that it had shown.
  4. The log time of a state was looked up apart from its certificate, and so could be later than that one's.
- **Also found.** Once a state's view was forgotten, a later view's time was taken for its own. A read with `maxStalenessMs` could then get a state that was older than it allowed.
- **Which one the lane met is not proved.** The first is likeliest. A build that logged these answers met it five times in four runs of the lane, and the others never. None of those reached a caller.
  Five whole runs of the lane passed before the fix, and so did this rule over 688 stops of learners.
- **Fix,** in `internal/api/exposed.go`. Only the time that has passed makes a block overdue, and a read answers under the view that it waited for. The largest view that was shown is kept, and a forgotten view has no time. The judge is unchanged.
- **Tests.** The six in `internal/replica/fitting_certificate_test.go` each fail without the fix. The fourth cause lies between two statements, and has no test.
  `TestALearnerWhoseLastAttestationEndsInsideABlockStillGivesItsLog` relied on the first: its calls have ended before they begin. It now makes one call that waits, and then asserts what it did.
- **Cost.** One more view in memory. A learner that halts may hold a read for half a second.

**A slip in that fix.** It read the clock before the block's age, so a pause between the two ended the wait early, and the next read then waited again. `TestALearnerWhoseLastAttestationEndsInsideABlockStillGivesItsLog` failed in 1 of 60 runs on a busy host, which fits that.
With a pause of 20 ms put there, `TestALearnerThatHasHaltedGivesNoFreshBlocksCertificateForAnEarlierIndex` failed. The age is now taken first.
