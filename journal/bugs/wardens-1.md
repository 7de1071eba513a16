# wardens-1: a successor let a revoked holder back in

- **Found by** a model tester of credentials and the feed. A model tester of the operator's tools had the lead ([stewards-8](stewards-8.md)).
- **How it showed.** An admin was revoked without `--dir` while one voter was down, and the other two were lost. In the successor she opened an account, though a surviving notary knew of her revocation.
- **Cause.** The revocation stood only in the lost entries, and those who had learned of it had no way to tell the successor.
- **Fix.** `found` takes over what the fence files and its own settings know. Those lists are unproved, so they count only up to the time of founding.
  Besides, every learner, notary and user keeps the proof of the revocations that it has learned, and hands it to a successor's voters. They enforce it at once, and log it. It spares the voters that the founder has seated.
  `revoke` used to report success once its own settings had the proof, and those can be lost with the voters' region. Now it exits 3 unless every seat has it on a disk. A voter writes it out when asked, after a barrier, and a notary says how far its kept proof goes.
  In a successor, a notary with such a proof gets no lease until it has shown that to the voters. One that has not joined refuses its voter, as it always did. So the survivor does not vote before the revocation is in force.
- **What is left** is [a stated limit](../limits.md#the-last-four-arguments), and concerns only a command that failed. If nobody who survives has heard of the revocation, every file that is left is as it would be had there been none. To shut out every key until the founder confirms it would lock out all users, and ask the founder what it cannot know either.
  Nor can `found` refuse only when it is in doubt: a survivor that was cut off for a second holds the same bytes as one whose peers died at that moment, so it would always refuse.
- **Test.** `TestANotaryGivesASuccessorTheRevocationThatTheLostVotersLogged` and `TestASuccessorKeepsARevocationWhoseEntryIsLost` in `internal/ops/successor`. The expected failure became `TestARevocationThatOneSeatLacksIsNotCalledDoneAndThenOutlivesTheOthers`. `TestARevocationIsNotDoneWhileOnlyTwoSeatsHoldIt` is in `internal/credentials/enrolment`.
- **Cost.** While a whole region is away, `revoke` exits 3 though it is in force. The file `trust.proved`, and a message of the protocol for joining. A survivor's host can have any holder revoked at a founding, except the source and a voter that keeps its seat ([estates-2](estates-2.md)).
