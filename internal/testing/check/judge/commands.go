package judge

import (
	"bytes"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

func (f *facts) saved(v *Verdict) {
	for _, c := range f.receipts {
		v.of(c, f.holds(c.Answer.Entry.Index, sentLeaf(c)), "%s has a receipt for index %d, and is not there", c.Request.Command.ID, c.Answer.Entry.Index)
	}
}

func (f *facts) once(v *Verdict) {
	sent := map[tlog.Hash]bool{}
	for _, c := range f.Calls {
		if c.Method == record.Submit && refusalOf(c) == "" {
			sent[sentLeaf(c)] = true
		}
	}
	for i, e := range f.Log {
		if fromClient(e) {
			v.that(f.indexOf[e.ID] == uint64(i), "%s is at %d and at %d", e.ID, f.indexOf[e.ID], i)
			v.that(sent[f.leaves[i]] || e.Submitter == record.Clerk, "%s never sent the entry at %d", e.Submitter, i)
		}
	}
}

// mostEarlyMs is how long before it was first sent a command may be dated.
const mostEarlyMs = 1000

// dated keeps a payment out of the statement of a period that was over, and a hold from ending early.
func (f *facts) dated(v *Verdict) {
	sent := map[tlog.Hash]int64{}
	for _, c := range f.Calls {
		if c.Method != record.Submit {
			continue
		}
		leaf := sentLeaf(c)
		if first, seen := sent[leaf]; !seen || c.Start < first {
			sent[leaf] = c.Start
		}
	}
	for i, e := range f.Log {
		if first := sent[f.leaves[i]]; e.Stamp != nil && first > 0 {
			early := first/1e6 - e.Stamp.TimeMs
			v.that(early <= mostEarlyMs, "entry %d is dated %d ms before it was first sent, at %d ns", i, early, first)
		}
	}
}

func (f *facts) resends(v *Verdict) {
	first := map[string]*record.Entry{}
	for _, c := range f.receipts {
		id, e := c.Request.Command.ID, c.Answer.Entry
		if earlier := first[id]; earlier != nil {
			v.of(c, earlier.Index == e.Index && bytes.Equal(earlier.Result, e.Result), "%s got %d %x, and before that %d %x", id, e.Index, e.Result, earlier.Index, earlier.Result)
		} else {
			first[id] = e
		}
	}
}

// expectations demands silence about another submitter's command, even to a reader, and no verdict on an id that
// the voter was not sent. An expected receipt meets the checks of any other too.
func (f *facts) expectations(v *Verdict) {
	for _, c := range f.Calls {
		if c.Method == record.Expect && c.Code != record.NoAnswer {
			own := c.Request.Submitter == c.Caller
			v.of(c, own && (c.Code == "" || c.Code == "unavailable"), "%s was told of %s's %s, with the code %q", c.Caller, c.Request.Submitter, c.Request.Command.ID, c.Code)
		}
	}
}

func (f *facts) clashes(v *Verdict) {
	for _, c := range f.Calls {
		if c.Method == record.Submit && c.Code == "already_exists" {
			index, found := f.indexOf[c.Request.Command.ID]
			mayBeDropped := f.founding > 0 && c.End < f.Disaster.Founded && slices.Contains(f.Disaster.Lost, c.Node.Name) && (!found || index >= f.certified)
			v.of(c, mayBeDropped || found && f.leaves[index] != sentLeaf(c), "%s clashes with nothing in the log", c.Request.Command.ID)
		}
	}
}

// forgotten demands that an id is refused only once it is older than the horizon, and is never appended after it was forgotten.
func (f *facts) forgotten(v *Verdict) {
	for _, c := range f.Calls {
		if c.Method == record.Submit && c.Code == "out_of_range" {
			age := c.End/1e6 - spec.IDTime(c.Request.Command.ID)
			v.of(c, age >= f.trust.HorizonMs || spec.IDTime(c.Request.Command.ID)-c.Start/1e6 > f.trust.HorizonMs, "%s was refused at an age of %d ms: %s", c.Request.Command.ID, age, c.Message)
		}
	}
	tails, boundary := f.orderedTails(), int64(0)
	for _, c := range f.receipts {
		v.of(c, spec.IDTime(c.Request.Command.ID)-c.End/1e6 <= f.trust.HorizonMs, "%s was appended from the future", c.Request.Command.ID)
	}
	for i, e := range f.Log {
		for ; len(tails) > 0 && tails[0].Size <= uint64(i); tails = tails[1:] {
			boundary = max(boundary, tails[0].Forgotten)
		}
		if fromClient(e) && boundary > 0 {
			v.that(spec.IDTime(e.ID) > boundary, "%s was appended at %d, after ids up to %d were forgotten", e.ID, i, boundary)
		}
	}
}

func (f *facts) lookups(v *Verdict) {
	for _, c := range f.reads {
		if c.Method != record.Lookup {
			continue
		}
		index, inLog := f.indexOf[c.Request.ID]
		switch {
		case c.Answer.Entry != nil:
			v.of(c, inLog && c.Answer.Entry.Index == index, "%s was found at %d", c.Request.ID, c.Answer.Entry.Index)
		case c.Answer.Final:
			v.of(c, !inLog, "%s was never to be saved, and is at %d", c.Request.ID, index)
		default:
			v.of(c, !inLog || index >= c.Answer.Verified.Index, "%s was not found, and is at %d", c.Request.ID, index)
		}
	}
}
