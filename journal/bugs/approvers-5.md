# approvers-5: any client could put another's name in the export's `requester`

- **Showed.** A client sent an approval of a payment that nobody had asked for. It was refused, yet its row named the supposed sender as `requester`, which is where an auditor looks for who did what.
- **Cause.** The column repeated the approval's own field, which only a booking shows to be true.
- **Fix.** Only a booked approval has a `requester`.
- **Test.** `TestTheExportShowsWhoAskedAndWhoApproved`.
