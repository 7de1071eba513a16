# ci-8: long tests had one deadline for all their calls

Fixed. The fault was the tests'.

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
