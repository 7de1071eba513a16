# record-2: while the archive hung, one resend stopped every receipt

- **Found by** a model tester of clients' records of requests.
- **How it showed.** A resend of a pruned entry stopped the receipts and pongs of all clients, at each voter in turn.
- **Cause.** Its proof was read from the archive on a writer that all framed streams share.
- **Fix.** Such answers are set aside, and one goroutine of their stream proves them (`internal/api/archived.go`). The resend itself still waits for the archive.
- **Test.** `TestAResendThatWaitsForTheArchiveHoldsUpNoOtherAnswer`.
- **Cost.** One comparison for each receipt. Not measured.
