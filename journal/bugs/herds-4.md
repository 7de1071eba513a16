# herds-4: two retired voters forked the log beside learners that were 175 ms away

Partly fixed: not beside a learner that takes over 2 s to greet.

- **Found by** a model tester of the core.
- **How it showed.** As [dials-2](dials-2.md), with the learners 175 to 250 ms away each way. With no replacement, as in [consensus-2](consensus-2.md), one run in three forked too.
- **Cause.** A voter waited a fixed 2 s for witnesses. A retirement took six round trips to prove, and the voter went on voting between the bar and the proof. A later signature came only when a learner chose to call.
- **Fix.** The voter asks each witness for its newest certificate at once, which takes three round trips, and hears that certificate whether or not it retires it.
  A witness that has shown life within the 2 s, by its part of the handshake, is heard out. A longer fixed wait would have cost every restart beside one peer, and a connection alone would count a frozen process.
- **Test.** `TestTwoRetiredVotersHearOutALearnerThatIsSlowToAnswer` in `internal/ops/operator` fails without the fix. At 250 ms the tester's script passes with a replacement, with none, and with revocation.
- **Cost.** At a start, with a voter away or all three restarting, a witness that greets and then hangs prolongs the 2 s wait by up to 6 s, or 10 s if it claims that the voter is retired. No new message.
- **Limit.** A call begins every 0.7 to 0.8 s, and the greeting takes two round trips. So a learner beyond 300 ms each way, or one whose packets are lost just then, may still be too late.
  Any longer wait has the same limit further out, and one with no end would let a dead learner stop two healthy voters. `TestALearnerThatGreetsLateKeepsTwoRetiredVotersFromGoingOn` is expected to fail.
