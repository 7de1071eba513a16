package ledger

// Denial is the result of a command that the ledger never gets, since its submitter had been revoked.
func (l *Ledger) Denial() []byte { return Result{Code: Denied}.appendFirst(nil) }
