# approvers-6: a payment that waited was called not booked, and a refused approval was told to use `after`

- **Showed.** `tally find reference` exited 4 for a payment that an approver could still book. Java, Python and Node advised `after` for a refused approval, and then refused that field.
- **Cause.** The look-up asked only for bookings. The clients added their advice to every refusal.
- **Fix.** After "not booked" the command asks the ledger whether the reference waits, and exits 10 if so. If not, it looks for the booking once more, since an approval may have come between the two reads. The clients advise `after` only for a command under its own reference.
- **Test.** `TestAnIssueIsApprovedAndEveryRecordShowsBothNames`, and the conformance suite's `TestAPaymentWaitsUntilItIsApprovedOrRejected`.
