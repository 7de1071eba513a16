# dials-2: two retired voters went on by themselves beside a running learner

Partly fixed: not if they can call no running learner that their old log lists, or that is among their seeds.

- **Found by** a model tester of the core.
- **How it showed.** All three seats were replaced. One old voter went back to a snapshot of its memory, another had been off throughout, and the two gave receipts.
- **Cause.** A learner calls voters only while its own log stands, and voters called no learner.
- **Fix.** A voter calls up to eight learners and seeds at its start, and every 0.7 s of a standstill. One that knows of its retirement bars the call and proves why, and the voter erases its keys.
  [herds-3](herds-3.md) and [herds-4](herds-4.md) changed how it asks.
- **What is left.** Somebody who knows better would have to call the old addresses, and within 2 s of their return. That is a call a second, for ever, to every address that a voter ever had, whoever has it now. It was not written.
  The tester's script stops the voters before the roster lists the learner, so it still fails. A copy that waits 4 s for that failed before and passes now.
- **Tests.** `TestALearnerOfALogThatGoesOnKeepsTwoRetiredVotersFromGoingOn`, which failed without the fix. The rest is the expected failure `TestALearnerThatARetiredVoterNeverKnewKeepsItFromGoingOn`.
- **Cost.** About twelve handshakes a second from each voter while the log stands. No new message.
