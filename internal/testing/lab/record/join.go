package record

import (
	"cmp"
	"slices"
)

// Share is one of several equal shares of a scenario's clients and commands. The zero value is all of them.
type Share struct{ Index, Of int }

// JoinDrivers gives what the submitting clients of all parts saw, or nil if no part has any.
func JoinDrivers(parts []*Part) *Driver {
	var all *Driver
	for _, part := range parts {
		if part.Driver == nil {
			continue
		}
		if all == nil {
			all = &Driver{Timing: new(Timing)}
		}
		all.Timing.add(part.Driver.Timing)
		all.Receipted = max(all.Receipted, part.Driver.Receipted)
		all.Probes = append(all.Probes, part.Driver.Probes...)
		for i, epoch := range part.Driver.Epochs {
			if i == len(all.Epochs) {
				all.Epochs = append(all.Epochs, Epoch{Seats: epoch.Seats, Start: epoch.Start})
			}
			all.Epochs[i].add(epoch)
		}
	}
	if all != nil {
		slices.SortFunc(all.Probes, func(x, y Probe) int { return cmp.Compare(x.Index, y.Index) })
	}
	return all
}

func (e *Epoch) add(other Epoch) {
	if e.Seen == nil || other.Seen != nil && *other.Seen < *e.Seen {
		e.Seen = other.Seen
	}
	for seat := range e.Seats {
		e.Signed[seat] += other.Signed[seat]
		e.Conflicting[seat] += other.Conflicting[seat]
	}
}

// add takes in another machine's commands. A receipt anywhere ends a gap, so of the machines
// that were waiting during a slice, the one with the shortest gap counts.
func (t *Timing) add(other *Timing) {
	t.Submitted, t.Saved = t.Submitted+other.Submitted, t.Saved+other.Saved
	for kind, n := range other.Unsaved {
		t.countUnsaved(kind, n)
	}
	for region := range t.ByRegion {
		t.ByRegion[region].Merge(other.ByRegion[region])
		t.GapByRegion[region] = max(t.GapByRegion[region], other.GapByRegion[region])
	}
	t.SendLag.Merge(other.SendLag)
	t.Slices = append(t.Slices, make([]Slice, max(0, len(other.Slices)-len(t.Slices)))...)
	for i, theirs := range other.Slices {
		ours := &t.Slices[i]
		ours.Latency.Merge(theirs.Latency)
		ours.Receipts += theirs.Receipts
		if ours.Gap == 0 || theirs.Gap > 0 && theirs.Gap < ours.Gap {
			ours.Gap = theirs.Gap
		}
	}
}
