# joggers-2: a rerun with `--in-order` lists booked lines as unsaved

Open: a fix was tried and not kept. The advice keeps the ids, so it pays nothing twice.

- **Found by** a model tester of the fixes of runners' finds.
- **How it showed.** The first of 30 lines had an expired id, so the run booked the other 29 and stopped. A rerun with `--in-order` listed all 30 as `unsaved`.
- **Cause.** `stop` in `internal/ops/bulk/stuck.go` doubts later recorded lines only after an unknown outcome ([runners-6](runners-6.md)), and not after an expired id.
- **Tried.** Doubting them after an expired id too. `TestAClerkWhoFollowsTheAdvicePaysEachBillOnce` then left a bill unpaid, probably since the advice names only the unsaved lines.
- **Test.** `TestLinesBookedAfterAnExpiredOneAreNotCalledUnsavedByARunInOrder` in `internal/ops/cli` is expected to fail.
