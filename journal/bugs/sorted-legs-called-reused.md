# sorted-legs-called-reused: sorted legs were another command

- **Found by** a model tester, at 02f908de (clearing-9).
- **How it showed.** Legs that were approved, or paid under another name, were refused as `reference_reused` once their file was sorted.
- **Cause.** A batch knows legs in any order, and a reference only in their own.
- **Fix.** The sender sends them in the order in which they are booked or wait. See [the decision](../a-file-and-its-correction.md).
- **Tests.** `TestSortedLegsAreTheSameCommand`.
