# Where the main job's time goes, at full size

## The question
Where does a receipt's time go with 400 learners and a voter failing, and why are the last learners last? One machine cannot tell: 400 learners need about 360 cores at 40,000 commands/s,
and on one host a notary is a loopback call away. The smallest cluster that can tell has a machine for each node. A run with eight learners on the same voters comes first, to show what the other 392 cost.
