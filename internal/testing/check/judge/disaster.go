package judge

import (
	"errors"
	"reflect"
	"slices"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// succeed takes the successor's eras, if they continue those of the first cluster.
func (f *facts) succeed() error {
	successor, err := spec.NewTrust(f.Disaster.Successor)
	if err != nil {
		return err
	}
	base, err := f.trust.Check(successor.Base)
	own := len(successor.Eras) - 1
	if err != nil || !reflect.DeepEqual(f.trust.Eras, successor.Eras[:own]) {
		f.badHandover = errors.Join(f.badHandover, errors.New("the successor does not continue the first cluster's memberships"), err)
	}
	f.trust, f.inherited, f.founding = successor, base.Size, own
	f.see(successor.Base)
	return nil
}

// dropped reports whether an answer showed entries that the successor did not inherit.
// Only [facts.inherits] judges such an answer.
func (f *facts) dropped(c *record.Call) bool {
	if f.founding == 0 || c.Start > f.Disaster.Founded {
		return false
	}
	// A state comes under a certificate of its own, which may be later than the answer's.
	if s := c.Answer.State; s != nil && slices.ContainsFunc(s.Witnesses, func(w record.Witness) bool { return w.Index >= f.inherited }) {
		return true
	}
	tail, _ := spec.ParseTail(c.Answer.Certificate) // it has the size 0 if there is none
	return tail.Size > f.inherited || c.Answer.Verified != nil && c.Answer.Verified.Index > f.inherited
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

// inherits demands that a successor lacks only entries that no full survivor had shown.
func (f *facts) inherits(v *Verdict) {
	if f.founding == 0 {
		return
	}
	d := f.Disaster
	v.that(f.inherited <= uint64(len(f.Log)), "the successor has %d entries, and inherited %d", len(f.Log), f.inherited)
	for _, c := range f.Calls {
		if c.Code != "" || !f.dropped(c) {
			continue
		}
		v.of(c, c.Node.Thin || slices.Contains(d.Lost, c.Node.Name), "a survivor showed more than the %d entries that were inherited", f.inherited)
		if e := c.Answer.Entry; c.Request.Command != nil && e != nil {
			if e.Index < f.inherited {
				v.of(c, f.holds(e.Index, sentLeaf(c)), "the successor has another entry at %d", e.Index)
			} else {
				v.of(c, d.Survivor < 0 || !spec.SignedBy(c.Answer.Certificate, d.Survivor), "entry %d is lost, although the surviving voter held and signed it", e.Index)
			}
		}
	}
}
