# operators-2: the upgrade dropped a protection unasked

- **Found by** a model tester.
- **How it showed.** A cluster of 8b2565ed with `dated=0` refused a forgotten bill that came again with no date. After the changelog's steps, in their order, it paid the bill again.
- **Cause.** With `dated` at 0 the switch waives every owner's lost texts, and the step that set the bound back came after the switch.
- **Fix.** `tally upgrade finish` exits 4 while the bound is 0 before version 6, unless `--keep-forgetting` is given. It does not ask whether an owner has lost texts yet, since one may lose them before the switch. `tally bounds dated=0` says what it gives up. It takes no further flag: it is itself the request, and the way out when the voters' disks are full.
- **Test.** `TestEveryOwnersBookedTextsAreSpentAndNoOthers` in `internal/ops/convert`.
