package ledger

import "tally/machine"

// Deny takes the place of [Ledger.Execute] for a command that may have come from a revoked key. Its result is [Denied]
// in the first encoding, whatever the command's. It changes nothing, except that it ends the earlier tries of a reference.
func (l *Ledger) Deny(step *machine.Step, submitter string, command []byte) []byte {
	if c, err := ParseCommand(command); err == nil && l.book != nil && checkName("submitter", submitter) == nil {
		l.book.step = step
		l.book.endEarlierTries(submitter, c, Denied)
	}
	return Result{Code: Denied}.appendFirst(l.place())
}

// IsDenial tells the stored result of [Ledger.Deny] from the ledger's own judgement of a command in the second encoding.
func IsDenial(result []byte) bool {
	return len(result) == 2 && result[0] == firstEncoding && Code(result[1]) == Denied
}

// endEarlierTries follows every command that can be read. A line that did not get its turn is not refused.
func (b *book) endEarlierTries(submitter string, c Command, code Code) {
	if code.Booked() || code == ReferenceReused || code == Displaced || code == OutOfTurn {
		return
	}
	if _, under := Unwrap(c); under.Text != "" {
		b.keepRefusal(submitter, b.referenceKey(submitter, under.Text))
	}
}
