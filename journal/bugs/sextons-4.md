# sextons-4: a wiped voter never rejoined once both other seats had moved or changed hands

**Found by** a model tester of the operator's tools.

**How it showed.** It refused both other voters, whose certificates were issued online, and the alarms blamed the network.

**Cause.** That of [electors-1](electors-1.md).

**Fix.** As there.

**Test.** `TestAWipedVoterRejoinsVotersThatHaveMovedAndRenewed` in `internal/credentials/enrolment`.

**Cost.** As there.
