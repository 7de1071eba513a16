# K22: revocations could be lost, undone or learned late

- **Found by** a model tester of the known issues, from the docs and the code. A model reviewer saw that the first fix passed only because its test had the admin run a command.
- **How it showed.** A revocation was made while the log was stopped, and copied to one voter. That lost both copies of `trust.json` and got an older `ca.pem`, and the holder saved commands again. Earlier cases are [access-2](access-2.md), [leads-2](leads-2.md) and [callers-3](callers-3.md).
- **Cause.** A node kept what such a list said, and not the root's signature on it. So it could pass nothing on, and the revocation stayed on the one host that it was copied to.
- **Fix.** A node that meets a signed list which the log lacks enforces it, saves it as `trust.unlogged`, and shows it to the voters until one has logged it. Notaries and learners fetch it from any voter that runs.
  `revoke` hands it to the running voters itself, and still exits 3, since nothing is logged.
  A node's pauses between those tries grow to 90 s, and begin anew when it sees the log move after a standstill (`keepReminding`). So it tries within 2 s of that, at a random moment.
- **What is left.** If every node that has heard of it loses both its folders before the log runs, the cluster is as if the command had reached nobody. The admin's next command then brings it again.
  If only a learner still has it, the holder gets in until that one tells the voters. That takes seconds if it runs and reaches them, and up to 90 s after its path is mended if relays fed it meanwhile. One that is down tells nobody.
  To close that, the voters would have to hear from every learner before they take a command. The command has exited 3 by then, so it is [a stated limit](../limits.md#the-last-four-arguments), whose test is `TestARevocationThatOnlyAStoppedLearnerKeptHoldsOnceThatIsBack`.
- **Test.** `TestARevocationThatWasNeverLoggedOutlivesANodesFiles`, now with no step of the admin, and `TestARevocationThatWasNeverLoggedOutlivesTheOnlyVoterThatHeardOfIt` in `internal/credentials/enrolment`. Both were seen to fail without the fix and pass with it.
  So was `TestRemindersBeginAnewWhenTheLogMovesAfterAStandstill`, on a simulated clock. On real processes, after outages of 40 to 45 s, all voters had logged it 1.6 to 3.8 s after they voted again, in six runs on a busy host. Without the fix, six runs that ended took 1.4 to 70 s.
- **Cost.** One more field in the protocol for joining. While the log is stopped, each command of that admin may wait 1.5 s longer. After a standstill, each node that keeps such a list calls the three voters again, until one has logged it.
