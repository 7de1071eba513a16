# inventory-28: replaced notaries came back with their voters' memory, and the log forked

**Found by** a model tester who went through the limits in the docs.

**How it showed.** Two notaries were replaced by `tally resume --notary`. Their voters went back to copies of disk and mark from that outage, and the old notaries were switched on. An account was spent twice, beside a sound third notary.

**Cause.** Only the third voter heard its notary. It could show the others only signatures, of keys that they had never known.

**Fix.** At its start, and while the log stands, a voter asks its peers' notaries, and asks those peers what notaries have shown them. It keeps a certificate beyond its log on its disk.
One of a later epoch cannot be verified, so it only vetoes: the voter takes no part in its own epoch, and loses no key.
A notary's return after 2 s of standstill starts the wait for witnesses, as a peer's does.

**Tests.** `TestTheThirdNotaryStopsTwoVotersThatGoBackWithTheirMemory` in `internal/ops/operator`, and `TestAWitnessHasItsTimeWhenTwoNotariesReturn` in `internal/testing/sim`.

**Cost.** Up to 2 s more when two notaries return together. Four more calls by each voter every 0.7 s while the log stands. A notary that lies can now stop other voters than its own.

**What was left.** Two such voters that reached no witness were still a whole old quorum. [A notary's lease](../a-notary-that-was-away.md) has ended that, and
`TestTwoVotersThatGoBackWithTheirMemoryAndReplacedNotariesSaveNothingAlone` passes. The rest of this file is the way there.

## Three more attempts

A model made these, on real processes. Each run has the steps of that expected failure, but for what its row says.

| attempt | result |
|---|---|
| Two voters wait for the third seat after a long silence of their notaries, or a restart. It was built in `Guard.Waits`, and taken out. | It stops that run's fork. But two true voters then stand too, if the third is lost during the outage, and 2 of 500 seeds of `notarised-sitting` never recover. And the log still forks after `tally resume --without c`: c comes back, knows nothing, and ends the wait. |
| The old notaries are revoked through the log straight after the resume, as the command itself could do. This was done by hand. | The log still forks. They are off when it is logged, and the voters' copies are from before it. |
| The old notaries run beside the cluster for a while, and later only their own voters reach them. | It forked, though both notaries knew better. **This is fixed.** |

**The fix.** A notary learns handovers from the same answers that would bring it a revocation, but a voter asked only its peers' notaries for them. It now asks its own too.
`TestAReplacedNotaryThatHasHeardOfItStopsItsOwnVoter` failed without that. The cost is one more call at a start, and every 0.7 s while the log stands.

**What a revocation would add.** A handover must come within the wait for witnesses, whereas a notary that knows of its revocation answers nobody.
So `tally resume` could still narrow the fault by revoking, where the old notary hears of it and its voters' questions are late. That was not built.

## Why no rule ends it

Take two runs. In both, the notaries of a and b fall silent, and later come back with their true records.

1. Meanwhile a and b were paused, and c was lost or away. Nothing was saved.
2. Meanwhile an operator replaced those notaries and an entry was saved. Then a and b went back to the moment of the pause.

The resume could write nothing to the old notaries, since it exists for when they are lost. The snapshots erase what it wrote to a and b. So if nothing else that it wrote to is in reach,
a, b, their notaries and a client that saw nothing of it have the same state and get the same messages in both runs. Clocks show the same gap. Whatever goes on in the first forks in the second.

The first run must go on: it has one voter away and no data lost, and "Two notaries are down" promises to wait only for one of them. It was run, and gives a receipt today.
To wait for any further party, or for a lease's renewal, stops it whenever that party is down. With `--without c`, even all six processes see the same in both runs.
Disks in place of memory change nothing: the first run is then two reboots beside notaries that were cut off, and a third voter that lost its data.

So a system can have only two of these: it replaces two lost notaries, it goes on when two silent ones return, and it never forks after such a restore.
Another model [refuted this](../limits.md#later-arguments), except where no restart or clock shows the outage: the first run need not go on. The lease follows from that.

## A test of the last fix

That model also tried 64392460 on real processes.

| trial | result |
|---|---|
| Only one old notary has heard. It is there at once, or starts or wakes 0.5 to 7 s after the voters. | No second receipt in 8 runs. With neither having heard, there was one in both runs. |
| Both have heard, and a relay delays only the questions for handovers. | **A fork** in 3 runs of 3 at 4 s. None in 4 runs at 0 or 1 s. |
| A sound voter is an epoch behind its own notary, and was killed, paused or rebooted. | It went on in all 4 runs. |
| 97 kills, pauses, wipes and power cuts under load | The log went on each time, and every voter served each receipted command. No voter took itself for a snapshot, and only wipes and power cuts cost a key. |
| A voter restarts while the third is down, and its notary's answer stops after its first bytes. | The next receipt took 7.8 s, for 2.3 s without the fix, in 3 runs each. That is a further cost. An answer that never begins cost nothing. |
