# lectors-5: behind a balancer, a tail kept its single calls on a learner that refused

- **Found by** a model tester of the fix for [world-report84](world-report84.md).
- **Showed** as exit 3 from `tally tail`, though its stream reached the healthy learner.
- **Cause.** A tail dialled only its stream afresh, and asked for handovers over its old connection.
- **Fix.** It moves both, and asks over the stream's connection after any passing failure.
- **Test.** `TestATailsCallsLeaveALearnerThatRefusesBehindOneAddress` in `internal/node`. It failed on that first fix: after one look in vain, a reader did not look again for 15 s, and a tail gives up after 10. It now dials once more every 2 s.
- **Cost.** That dial, while every read of an address fails.
