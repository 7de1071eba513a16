package voter

import (
	"tally/internal/state"
	"tally/verify"
)

// registrar is where the intake learns whose commands need a voucher.
type registrar interface {
	facts() *state.Facts
	ownEntry(kind verify.Kind, command []byte) (verify.Entry, error)
}

func (v *Voter) facts() *state.Facts { return v.cfg.Replica.Facts() }

// vet checks a submission's senders, and returns the voucher that must come just before its entries, if any. It needs mu.
func (in *intake) vet(s submission, entries []verify.Entry) (voucher *verify.Entry, _ error) {
	if in.registrar == nil || !entries[0].Kind.FromClient() {
		return nil, s.check()
	}
	command := in.vouchers.For(in.registrar.facts(), entries) // First, so that the check knows all that this claims.
	if err := s.check(); err != nil || command == nil {
		return nil, err
	}
	if len(entries) > state.MaxVouched { // The API passes on far fewer at a time.
		return nil, ErrFull
	}
	e, err := in.registrar.ownEntry(verify.KindFacts, command)
	return &e, err
}

// addOwn adds an entry on which nobody waits, unless it is nil. It needs mu.
func (in *intake) addOwn(e *verify.Entry) {
	if e != nil {
		in.raw, in.sums = e.Append(in.raw), append(in.sums, Checksum(e.Leaf()))
		in.submissions = append(in.submissions, submission{entries: 1, done: func([]Outcome) {}})
	}
}
