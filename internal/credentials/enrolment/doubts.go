package enrolment

import (
	"context"
	"slices"

	"tally/internal/base/wait"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/verify"
)

// doubtOf is the [enrol.Doubt] that a name's next row must carry. A row is deleted only by the revocation of its name.
func (d *draft) doubtOf(name string) *enrol.Doubt {
	row := d.facts.Get(verify.FactHolder, name)
	before, taken := enrol.ParseHolder(row)
	if d.facts.Listing() && (row.Index != 0 && !taken || before.HasRevoked(name, d.revoked)) {
		return &enrol.Doubt{After: row.Index}
	}
	return before.Doubt
}

// keepClearingDoubts has a voter say of each doubt that its lane is clear, until ctx ends. The entry that says so
// follows every command that the voter took before it knew of the revocation.
func (s *Service) keepClearingDoubts(ctx context.Context) {
	for looked := uint64(0); wait.Sleep(ctx, pki.ReloadInterval); {
		changed := s.Replica.Facts().Changed(verify.FactHolder)
		seat, seated := s.Replica.Trust().History().Membership().SeatOf(s.credentials.Identity().Name)
		if changed == looked || !seated || s.Replica.Status().NotReady != "" {
			continue
		}
		more := false
		if s.change(ctx, "", func(d *draft) error { more = d.clearLane(seat, looked); return nil }) == nil && !more {
			looked = changed
		}
	}
}

// clearLane goes through the rows that have changed since an index, and reports whether the entry had no room for them all.
func (d *draft) clearLane(seat int, since uint64) (more bool) {
	for row := range d.facts.Of(verify.FactHolder) {
		if row.Index <= since {
			continue
		}
		holder, _ := enrol.ParseHolder(row)
		if holder.Doubt == nil || slices.Contains(holder.Doubt.Cleared, seat) {
			continue
		}
		if len(d.others) == rowsPerEntry {
			return true
		}
		if holder.Doubt.Cleared = append(holder.Doubt.Cleared, seat); len(holder.Doubt.Cleared) == verify.Seats {
			holder.Doubt = nil
		}
		d.others = append(d.others, row.Set(holder.Encode()))
	}
	return false
}
