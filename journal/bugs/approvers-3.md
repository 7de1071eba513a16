# approvers-3: `tally batch unpaid` listed a line that an approval had paid

- **Showed.** A line waited and was approved. The list of unpaid lines still had it, and its amount was in their total.
- **Cause.** An approval books the line's reference outside its batch, which counts the line only when a later run meets it.
- **Fix.** A batch records that a line of it has waited. For such a batch the command looks up each remaining line's reference. Doing so for every batch would cost a read for each line that was never sent.
- **Test.** `TestALineThatWasApprovedIsNotListedAsUnpaid`.
