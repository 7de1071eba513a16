# lectors-4: behind a balancer, readers did not leave a hung learner

- **Found by** a model tester of the fix for [world-report84](world-report84.md).
- **Showed** with one of two learners paused behind HAProxy. Half of all new reads failed after 10 s, and followers ended.
- **Cause.** A silent handshake used up the read's time, and the reader dialled again only from an open connection.
- **Fix.** A reader whose handshake has not ended dials again after 1, 3 and 7 s, for calls and streams alike. The first dial to end settles it.
- **Test.** `TestReadersLeaveAHungLearnerBehindOneAddress` in `internal/node`, whose first half was the expected failure.
- **Cost.** Up to three more handshakes with a node that is slow to greet. A balancer that sends all four dials to the hung node still fails the read.
