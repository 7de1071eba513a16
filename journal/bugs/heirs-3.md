# heirs-3: a successor never started if its log was at a learner that cannot feed voters

**Found by** a model tester of the successor's fixes.

**How it showed.** The longest log was at a learner that could only dial out, or was thin by its flag alone. Every command succeeded, and the voters raised `inheritance_missing` for good.

**Cause.** Voters got a log only by dialling a node that was not thin. Nothing in a stopped node's folder shows either condition.

**Fix.** Until its successor has certified a slot, a learner opens tunnels to the voters. One that still inherits from that address, and cannot dial it, runs its usual handshake through a tunnel (`internal/net/transport/tunnel.go`).
For as long, a thin learner offers the entries that it has whole. Also, every learner's file has its last 4 MiB, and if that goes back to a surviving voter's log, the rest is carried.

**Test.** `TestASuccessorCopiesAWholeLogFromALearnerThatFeedsNoVoter` and `TestASuccessorStartsThoughTheLongestLogIsAtALearnerThatFeedsNoVoter`.

**Cost.** A new protocol, `tally-tunnel/1`, so that learner must run this release. Until the successor starts, each other learner makes one handshake with each voter every 5 s. A full learner's file holds commands and attachments.
