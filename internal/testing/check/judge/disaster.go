package judge

import (
	"cmp"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"
	"strings"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// carriedEra starts the id of an era in which the founding certified the entries that it carried over.
var carriedEra = hex.EncodeToString([]byte("carried\n"))

// succeed takes the successor's eras, if they continue those of the first cluster.
func (f *facts) succeed() error {
	successor, err := spec.NewTrust(f.Disaster.Successor)
	if err != nil {
		return err
	}
	own := len(successor.Eras) - 1
	old, signers := own, f.trust
	if own > 0 && strings.HasPrefix(successor.Eras[own-1].Cluster, carriedEra) {
		old, signers = own-1, successor
	} else {
		f.see(successor.Base)
	}
	f.base, err = signers.Check(successor.Base)
	if err != nil || !reflect.DeepEqual(f.trust.Eras, successor.Eras[:old]) {
		f.badHandover = errors.Join(f.badHandover, errors.New("the successor does not continue the first cluster's memberships"), err)
	}
	f.former, f.trust, f.founding = f.trust, successor, own
	f.certified, f.inherited = max(successor.Eras[old].Start, f.Disaster.Certified, f.Disaster.Sealed), f.base.Size
	return nil
}

// shown is how many entries an answer from before the successor showed. It is 0 for any other call.
func (f *facts) shown(c *record.Call) (size uint64) {
	if f.founding == 0 || c.Start > f.Disaster.Founded {
		return 0
	}
	// A state comes under a certificate of its own, which may be later than the answer's.
	for _, w := range cmp.Or(c.Answer.State, &record.State{}).Witnesses {
		size = max(size, w.Index+1)
	}
	tail, _ := spec.ParseTail(c.Answer.Certificate) // it has the size 0 if there is none
	return max(size, tail.Size, cmp.Or(c.Answer.Verified, &record.Verified{}).Index)
}

// dropped reports whether an answer showed entries that the successor does not have. [facts.inherits] says who may have
// given such an answer. Any other meets every check, also one of entries that were carried over.
func (f *facts) dropped(c *record.Call) bool {
	if shown := f.shown(c); shown <= f.certified || shown > f.inherited {
		return shown > f.inherited
	}
	tail, err := spec.ParseTail(c.Answer.Certificate)
	at := c.Answer.Verified
	return err == nil && !f.tree.HasRoot(tail.Size, tail.Root) || at != nil && !f.tree.HasRoot(at.Index, spec.Hash(at.Root))
}

// stops demands that nothing new is certified between the loss of two voters' data and the successor.
func (f *facts) stops(v *Verdict) {
	d := f.Disaster
	for _, c := range f.Calls {
		if d == nil || c.End < d.At || d.Founded != 0 && c.Start > d.Founded {
			continue
		}
		tail, _ := spec.ParseTail(c.Answer.Certificate) // it has the time 0 if there is none
		isNew := c.Request.Freshness.Barrier && c.Start > d.At || c.Request.Command != nil && spec.IDTime(c.Request.Command.ID) > d.At/1e6
		v.of(c, tail.Time <= d.At/1e6 && (c.Code != "" || !isNew), "the log went on without %v: %+v", d.Lost, tail)
	}
}

// inherits demands that a successor lacks only entries that the lost voters alone held.
func (f *facts) inherits(v *Verdict) {
	if f.founding == 0 {
		return
	}
	d := f.Disaster
	v.that(f.inherited <= uint64(len(f.Log)) && f.tree.HasRoot(f.inherited, f.base.Root), "the successor's %d entries do not start with the %d that it inherited", len(f.Log), f.inherited)
	v.that(f.inherited >= d.Sealed, "the successor inherits %d entries, and the archive had sealed %d", f.inherited, d.Sealed)
	v.that(f.inherited >= d.Certified, "the successor inherits %d entries, and the founding called %d certified", f.inherited, d.Certified)
	for _, lost := range f.trust.Lost {
		f.mayLose(v, lost)
	}
	for _, c := range f.Calls {
		if c.Code != "" || !f.dropped(c) {
			continue
		}
		v.of(c, slices.Contains(d.Lost, c.Node.Name), "a survivor showed more than the %d entries that were inherited", f.inherited)
		if tail, signed := f.signedBySurvivor(c); signed {
			v.of(c, tail.Size <= f.inherited && f.tree.HasRoot(tail.Size, tail.Root), "some of %d entries are lost, although the surviving voter held and signed them", tail.Size)
		}
		if e := c.Answer.Entry; c.Request.Command != nil && e != nil && (e.Index >= f.inherited || !f.holds(e.Index, sentLeaf(c))) {
			v.of(c, e.Index >= f.certified, "the successor has another entry at %d", e.Index)
		}
	}
}

// mayLose demands that attachments are lost only on the operator's word, and only of inherited entries that no full survivor held.
func (f *facts) mayLose(v *Verdict, lost spec.Range) {
	d := f.Disaster
	v.that(d.Waived, "the attachment of entry %d is given up, and the operator never allowed that", lost.First)
	v.that(lost.Last < f.inherited, "the attachment of entry %d is given up, and only %d entries are inherited", lost.Last, f.inherited)
	v.that(lost.First >= d.Sealed, "the attachment of entry %d is given up, and the archive had sealed it", lost.First)
	for _, c := range f.Calls {
		if c.Code != "" {
			continue
		}
		v.of(c, f.shown(c) <= lost.First || c.Node.Thin || slices.Contains(d.Lost, c.Node.Name), "the attachment of entry %d is given up, and a full survivor showed it", lost.First)
		if tail, signed := f.signedBySurvivor(c); signed {
			v.of(c, tail.Size <= lost.First, "the attachment of entry %d is given up, although the surviving voter held and signed it", lost.First)
		}
	}
}

// signedBySurvivor returns an answer's tail, if it is from before the successor and has the signature of the surviving voter's seat.
// That voter had caught up just before the loss, so it also held what its seat had signed in earlier epochs.
func (f *facts) signedBySurvivor(c *record.Call) (_ spec.Tail, signed bool) {
	d := f.Disaster
	tail, err := spec.ParseTail(c.Answer.Certificate)
	return tail, err == nil && c.Start <= d.Founded && d.Survivor >= 0 && spec.SignedBy(c.Answer.Certificate, d.Survivor)
}
