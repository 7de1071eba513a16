package judge

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

func (f *facts) oneRoot(v *Verdict) {
	v.that(f.tails[f.Certificate].Size == uint64(len(f.Log)), "the final log has %d entries, which is not its certificate's size", len(f.Log))
	for _, tail := range f.tails {
		v.that(f.tree.HasRoot(tail.Size, tail.Root), "epoch %d term %d slot %d certified another log of %d entries", tail.Epoch, tail.Term, tail.Slot, tail.Size)
	}
	for _, c := range f.reads {
		at := c.Answer.Verified
		v.of(c, f.tree.HasRoot(at.Index, spec.Hash(at.Root)), "it answered from another log of %d entries", at.Index)
	}
}

func (f *facts) oneEntry(v *Verdict) {
	for _, c := range f.answered {
		for _, e := range entriesOf(c) {
			v.of(c, f.holds(e.Index, spec.Leaf(e)), "the final log has another entry than %s at %d", e.ID, e.Index)
			if c.Request.Attachment || c.Request.Attachments {
				givenUp := f.founding > 0 && f.trust.HasLost(e.Index) && c.Start > f.Disaster.Founded
				v.of(c, len(e.Attachment) > 0 || e.AttachmentSize == 0 || givenUp, "entry %d came without its attachment", e.Index)
			}
		}
	}
}

func (f *facts) learnersReads() map[string][]*record.Call {
	byLearner := map[string][]*record.Call{}
	for _, c := range f.reads {
		if c.Node.Learner {
			byLearner[c.Node.Name] = append(byLearner[c.Node.Name], c)
		}
	}
	return byLearner
}

func (f *facts) neverShrinks(v *Verdict) {
	f.branchesNeverShrink(v)
	for _, calls := range f.learnersReads() {
		stated, certified := largestBefore(calls, func(c *record.Call) uint64 { return c.Answer.Verified.Index }), f.exposedBefore(calls)
		for _, c := range calls {
			v.of(c, c.Answer.Verified.Index >= stated(c.Start), "it went back from %d to %d", stated(c.Start), c.Answer.Verified.Index)
			if size := f.tails[c.Answer.Certificate].Size; c.Answer.Certificate != "" {
				v.of(c, size >= certified(c.Start), "its certificate went back from %d to %d", certified(c.Start), size)
			}
		}
	}
}

func (f *facts) noGap(v *Verdict) {
	for _, c := range f.reads {
		if c.Method != record.Tail {
			continue
		}
		for i, e := range c.Answer.Entries {
			due := c.Request.From + uint64(i)
			v.of(c, e.Index == due && c.Answer.First == c.Request.From, "it sent entry %d where %d was due", e.Index, due)
		}
	}
}

func (f *facts) handovers(v *Verdict) {
	v.that(f.badHandover == nil, "%v", f.badHandover)
	epoch := 0
	for i, e := range f.Log {
		if e.Kind == record.KindMembership {
			epoch++
			if f.former != nil && epoch == len(f.former.Eras) { // the memberships between are in the genesis file
				epoch = f.founding + 1
			}
			eras := f.trust.Eras
			proved := epoch < len(eras) && eras[epoch].Start == uint64(i+1) && bytes.Equal(eras[epoch].Encode(), e.Command)
			v.that(proved, "no handover proves the membership at %d", i)
		}
	}
	// A key or an identity that has left its seat never returns.
	lastSeen := map[string]uint64{}
	for _, era := range f.trust.Eras {
		for _, seat := range era.Seats {
			for _, name := range []string{seat.Identity, string(seat.Key)} {
				last, seen := lastSeen[name]
				v.that(!seen || last+1 == era.Epoch, "a key or identity of epoch %d is back in seat %s in epoch %d", last, seat.Name, era.Epoch)
				lastSeen[name] = era.Epoch
			}
		}
	}
}

func (f *facts) signed(v *Verdict) {
	for certificate := range f.tails {
		_, err := f.trust.Check(certificate)
		if err != nil && f.former != nil && f.tails[certificate].Size <= f.inherited { // of entries that were carried over
			_, err = f.former.Check(certificate)
		}
		v.that(err == nil, "%v: %q", err, certificate)
	}
}

// newGeneration demands that a voter that lost something voted again only with a key that was admitted after the loss.
func (f *facts) newGeneration(v *Verdict) {
	exposed := f.exposedBefore(f.answered)
	for _, r := range f.Returns {
		if r.Copy != 0 && !f.signedSinceCopy(r) {
			continue // its copy may have been current
		}
		admitted := slices.IndexFunc(f.trust.Eras, func(era spec.Era) bool { return bytes.Equal(era.Seats[r.Place].Key, r.Key) })
		v.that(admitted >= 0 && f.trust.Eras[admitted].Start > exposed(r.At),
			"after its %s at size %d, %s voted with the key of epoch %d", r.Fault, exposed(r.At), r.Node, admitted)
	}
}

// signedSinceCopy reports whether the voter signed for a command that did not exist when its disk was copied.
func (f *facts) signedSinceCopy(r record.Return) bool {
	return slices.ContainsFunc(f.receipts, func(c *record.Call) bool {
		epoch := f.tails[c.Answer.Certificate].Epoch
		return c.End < r.At && spec.IDTime(c.Request.Command.ID)*1e6 > r.Copy && spec.SignedBy(c.Answer.Certificate, r.Place) &&
			epoch < uint64(len(f.trust.Eras)) && f.trust.Eras[epoch].Seats[r.Place].Identity == r.Node
	})
}

func compareSlots(a, b spec.Tail) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Slot, b.Slot))
}

func (f *facts) orderedTails() []spec.Tail {
	return slices.SortedFunc(maps.Values(f.tails), compareSlots)
}

func (f *facts) logTime(v *Verdict) {
	tails := f.orderedTails()
	for i := 1; i < len(tails); i++ {
		a, b := tails[i-1], tails[i]
		inOrder := a.Time <= b.Time && a.Size <= b.Size && a.Forgotten <= b.Forgotten
		v.that(inOrder && (a == b || compareSlots(a, b) != 0), "%+v is followed by %+v", a, b)
	}
}
