# ci-13: tests that failed when a process or goroutine came late

**Found by** a model, before CI met them. It read the tests that were added since cd3ab0ec, and ran their packages on four shared cores
while a script stopped each node's process at random, in most runs for up to 0.3 s and for about a seventh of the time. Such pauses make a voter falter,
so the lead moves and clients take detours, as on a busy host. Each fault was the test's, and no bound or assertion changed.

| test | cause | mend | failed before, and after |
|---|---|---|---|
| `TestVotersThatRefuseWithoutCuttingTheirCreditGetFewCopies`, in Go | It counted every answer as a copy of a payment. On a detour a voter also answers for commands of which it was sent only the hash. Without those answers each failed run was within the bound. | It counts only copies. | 6 of 24, and 0 of 45 |
| `TestTheSecondVoterRefutesASearchThatMissesAReference`, `TestAFalseSearchThatAWipedVoterHadToPassIsFoundOutOnceItHasTheRuns` and `TestAVoterThatLacksRunsRefusesOnlyWhatTheyBearOn` | A voter gives up on reading a run after 10 or 50 ms, which is right. The tests took it that a read from memory is never that slow. | They run under a simulated clock, and so does a fourth that searches. | Each of four copies within 30 rounds, and none within 60, at about 50 runnable threads a core |
| `TestNoCommandOvertakesOneWhoseSearchExpiresInAStall` | Two goroutines submitted its ordered commands, and only a sleep of 6 ms kept the second from being first. | One goroutine hands over both. | Found by reading, and never seen to fail |

## What failed and was left

These failed only at 85 to 100 runnable threads a core, which is ten times the load of CI. Starvation is the likely cause, and not a proved one.

| test | what it said |
|---|---|
| `TestAFileKeepsItsOrderThroughInterruptionsRivalsAndACrash` | Its sender had ended before the fault. By then the test had run for two minutes, and a sender's timeout is one. |
| `TestALinePastItsFilesEndIsNeverShownAsBooked` | `tally upgrade finish` refused, since a voter did not answer. The pauses lasted up to 2 s in that run. Any test that runs this command once is open to such a stall. |
| Five tests of `server` | Their clusters, which share one process, were not ready within two minutes. |

Several older tests demand a certain message of a command whose `--timeout` is 1 to 3 s, so a stall of that length could fail them. None did here.

## A wrong guess

Ten copies of eight parallel tests on four cores make 160 runnable threads a core, and nearly every test then runs out of time. That shows nothing.
CI runs about one cluster a core. Random pauses at that load found the first test above in its first rounds.
