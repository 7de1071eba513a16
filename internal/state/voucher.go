package state

import (
	"slices"

	"tally/verify"
)

// An entry names its submitter and not the key, and a voter's lane may be ordered long after the voter has checked that key.
// So once a key is revoked, its name's commands are in doubt until every lane has been emptied of those from before.
// Meanwhile a voter puts a voucher ahead of such commands, which says what it knew when it took them.

// MaxVouched is how many commands one voucher can stand ahead of.
const MaxVouched = MaxValue / len(verify.ID{})

// Vouchers makes a voter's. The zero value is ready, for one goroutine at a time.
type Vouchers struct{ submitters submitters }

// For returns the command of the facts entry that must come just before some entries, or nil if they need none.
// The caller checks their senders' keys against these facts, or later ones.
func (v *Vouchers) For(facts *Facts, entries []verify.Entry) []byte {
	var changes []verify.Change
	for _, e := range entries {
		known := v.submitters.lookUp(facts, e.Submitter)
		if known == nil || known.doubt == nil || e.Kind != verify.KindCommand {
			continue
		}
		if len(changes) == 0 || changes[len(changes)-1].Key != known.name {
			changes = append(changes, verify.Change{Type: verify.FactVoucher, Key: known.name, Replaces: known.row})
		}
		ids := &changes[len(changes)-1].Value
		*ids = append(*ids, e.ID[:]...)
	}
	if changes == nil {
		return nil
	}
	return verify.Amendment{Changes: changes}.Append(nil)
}

func (f *Facts) isVoucher(c verify.Change) bool { return c.Type == verify.FactVoucher && f.Listing() }

// vouched gives, for each command of a voucher, the Index of its submitter's row that the voter had seen.
type vouched map[sent]uint64

type sent struct {
	submitter string
	id        verify.ID
}

func (f *Facts) vouchedBy(changes []verify.Change) (all vouched) {
	for _, c := range changes {
		if !f.isVoucher(c) {
			continue
		}
		if all == nil {
			all = vouched{}
		}
		for id := range slices.Chunk(c.Value, len(verify.ID{})) {
			all[sent{c.Key, verify.ID(id)}] = c.Replaces
		}
	}
	return all
}
