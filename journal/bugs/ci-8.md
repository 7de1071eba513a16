# ci-8: long tests had one deadline for all their calls

**The changes to five tests that this file describes were taken out again.** A model reviewer found them less strict: a read that hung could count as refused, and a missed kill was excused too widely.
Those tests are as at 755a68b5, so both risks remain. Only the change to the registry's test stays.

- **Found by** a model, which read the tests and timed them on a busy host.
- **How it showed.** Four tests gave all their calls one context of two minutes, which is meant as the bound on one wait. None failed for it alone, but three came near enough.

  | test | longest run |
  |---|---|
  | `TestNoNearMissOfAnAttestedAnswerIsBelieved` | 61 s |
  | `TestANodeThatCannotSearchTheWholeLogNeverDeniesAPayment` | 48 s |
  | `TestSubmitsAndBarrierReadsAreLinearizableUnderFaults` | 37 s |
  | `TestNoChangeToAnAnswerGetsPastTheReader` | 4 s |
- **Fix.** Each call has its own two minutes. No assertion changed.
- **Test.** With the bound cut to 8 s, the first of them fails before the change and passes after it.
- **Cost.** None to the product.

`TestRegistryRunsFromAModuleOutsideTheCheckout` failed once, since a `go.work` lay in a folder above its temporary one. It now builds with `GOWORK=off`.

## The lab's machines can disagree on the leader

- **How it showed.** In one run of the lane `TestRunAcrossMachines` saved every command and passed the judge, but its kill of the leader had hit no seat.
- **Cause.** Inferred from the code, since the run's files were gone. The lab's machines cannot confer, so each looks for the leader by itself, and kills only its own nodes. If the leader or its seat's holder changes between their looks, none is killed, or two are.
- **Mend.** A play whose kill misses fails as before, unless the run's own samples show a new term at that time. Only then is the scenario played afresh, three times at most.
  Every play must still pass the judge and save every command, and one must hit exactly one seat and recover. A first version played again after any miss, which was weaker.
- **Left as it is.** The lab passes a run in which such a kill hit nobody. Its report shows no seat for the event.

## What was repeated

Some 6,500 single runs of about 1,900 tests had no failure. Each test ran in a process of its own, with its files in memory, on seven busy cores. In about 1,300 of the runs, one node after another was given a low priority.
Most tests with real clusters ran only a few times, so a failure in one run of 50 would likely have been missed. The simulators, the ledger and the disk faults were left out.
