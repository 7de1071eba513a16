package judge

import (
	"bytes"
	"reflect"
	"slices"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// branchAnswers leaves out those that showed what a successor has lost.
func (f *facts) branchAnswers() []*record.Call {
	return slices.DeleteFunc(slices.Clone(f.BranchCalls), func(c *record.Call) bool { return c.Code != "" || c.Answer.Verified == nil || f.dropped(c) })
}

// branchAccounts demands of a branch exactly what the log says at its index, and only what its owner may see.
func (f *facts) branchAccounts(v *Verdict) {
	for _, c := range f.BranchCalls {
		known := slices.Contains([]string{record.NoAnswer, "unavailable", "out_of_range", "permission_denied"}, c.Code)
		v.of(c, known || c.Code == "" && c.Answer.Verified != nil, "%+v got %q: %s", c.Request, c.Code, c.Message)
	}
	for _, c := range f.branchAnswers() {
		at, asked := c.Answer.Verified, c.Request.Freshness
		got, want := c.Answer.Account, f.ledger.Account(c.Request.Account, at.Index)
		v.of(c, f.tree.HasRoot(at.Index, spec.Hash(at.Root)), "it answered from another log of %d entries", at.Index)
		v.of(c, reflect.DeepEqual(got, want) && got != nil && got.Owner == c.Node.Owner, "at %d it gave %+v, and not %+v", at.Index, got, want)
		// An entry's own time may trail the clock, so an answer that misses nothing is never too stale.
		current := at.Index >= f.savedBefore(c.Start)
		recent := asked.MaxStalenessMs == 0 || c.Start/1e6-at.LogTimeMs <= asked.MaxStalenessMs
		v.of(c, at.Index >= asked.MinIndex && (current || recent && !asked.Barrier), "its answer at %d is older than %+v", at.Index, asked)
		if c.Method == record.GetHistory {
			f.history(v, c)
			f.branchEntries(v, c)
		}
	}
	f.branchDenials(v)
}

func (f *facts) branchEntries(v *Verdict, c *record.Call) {
	for _, e := range c.Answer.Entries {
		if e.Index >= uint64(len(f.Log)) {
			continue // The history is wrong already.
		}
		logged := f.Log[e.Index]
		whole := f.holds(e.Index, spec.Leaf(e)) && bytes.Equal(e.Result, logged.Result)
		v.of(c, whole != spec.Hidden(logged, c.Node.Owner) && (whole || e.ID == "" && len(e.Command) == 0), "it gave entry %d as %+v", e.Index, e)
		excused := !c.Request.Attachments || c.Node.Thin || f.founding > 0 && f.trust.HasLost(e.Index)
		v.of(c, e.AttachmentSize == 0 || excused, "entry %d came without its attachment", e.Index)
	}
}

// shownByBranch gives, for each branch, the largest index that it had shown by a time.
func (f *facts) shownByBranch() map[string]func(at int64) uint64 {
	calls, shown := map[string][]*record.Call{}, map[string]func(int64) uint64{}
	for _, c := range f.branchAnswers() {
		calls[c.Node.Name] = append(calls[c.Node.Name], c)
	}
	for name, answers := range calls {
		shown[name] = f.exposedBefore(answers)
	}
	return shown
}

// branchDenials demands that a branch denies no account that its owner had at an index which it has shown.
func (f *facts) branchDenials(v *Verdict) {
	shown := f.shownByBranch()
	for _, c := range f.BranchCalls {
		if c.Code == "permission_denied" && shown[c.Node.Name] != nil {
			account := f.ledger.Account(c.Request.Account, shown[c.Node.Name](c.Start))
			v.of(c, account == nil || account.Owner != c.Node.Owner, "it denied %+v", account)
		}
	}
}

func (f *facts) branchesNeverShrink(v *Verdict) {
	shown := f.shownByBranch()
	for _, c := range f.branchAnswers() {
		exposed := shown[c.Node.Name](c.Start)
		v.of(c, c.Answer.Verified.Index >= exposed, "it went back from %d to %d", exposed, c.Answer.Verified.Index)
	}
}

// ownersChains holds each update's row and links against the reference ledger's.
func (f *facts) ownersChains(v *Verdict) {
	for _, s := range f.Streams {
		var first record.Part
		var links []byte
		var before uint64
		for _, part := range s.Parts {
			if part.State != nil {
				first, links = part, nil
			}
			if links = append(links, part.Links...); !part.Linked {
				continue
			}
			if first.State == nil || len(first.Owners) != 1 {
				v.that(false, "%s sent %s an update without its row", s.Node.Name, s.Caller)
				break
			}
			size := first.State.Size
			if f.founding > 0 && s.Start < f.Disaster.Founded && size > f.certified {
				break
			}
			got, err := spec.ProvedOwner(first.State.Layout, first.Owners[0].Row)
			v.that(err == nil && got == f.ledger.Owner(s.Caller, size), "%s proved the row %+v at %d: %v", s.Node.Name, got, size, err)
			v.that(!first.Owners[0].Chained || bytes.Equal(links, f.ledger.Links(s.Caller, before, size)), "%s sent other links of %s from %d to %d", s.Node.Name, s.Caller, before, size)
			before = size
		}
	}
}
