package judge

import (
	"bytes"
	"reflect"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

func (f *facts) ledgerResults(v *Verdict) {
	v.that(f.ledger.Version() >= f.Ledger, "the log ends under version %d of the ledger, and not %d", f.ledger.Version(), f.Ledger)
	for i, e := range f.Log {
		c, _ := spec.Decode(e.Command)
		v.that(bytes.Equal(e.Result, f.outcomes[i].Result), "entry %d of %s has the result %x, and not %x: %+v", i, e.Submitter, e.Result, f.outcomes[i].Result, c)
	}
	for _, c := range f.answered {
		for _, e := range entriesOf(c) {
			if e.Index < uint64(len(f.Log)) {
				v.of(c, bytes.Equal(e.Result, f.Log[e.Index].Result), "entry %d came with the result %x, and has %x", e.Index, e.Result, f.Log[e.Index].Result)
			}
		}
	}
}

// stamps demands each entry's time, salt and root of lines, which covers every balance and held amount after every entry.
func (f *facts) stamps(v *Verdict) {
	v.that(len(f.Log) > 0 && f.Log[len(f.Log)-1].Stamp != nil, "the log never switched to rules 2")
	for i, e := range f.Log {
		want := f.outcomes[i]
		v.that(reflect.DeepEqual(e.Stamp, want.Stamp), "entry %d, a %s, has the stamp %x, and not %x of the lines %+v", i, e.Kind, e.Stamp, want.Stamp, want.Lines)
	}
	for _, c := range f.answered {
		for _, e := range entriesOf(c) {
			if e.Stamp != nil && e.Index < uint64(len(f.Log)) {
				inTime := e.Stamp.TimeMs <= f.tails[c.Answer.Certificate].Time
				v.of(c, inTime && reflect.DeepEqual(e.Stamp, f.Log[e.Index].Stamp), "entry %d came with the stamp %x", e.Index, e.Stamp)
			}
		}
	}
}

// bookedOnce goes by the log's own results, so it does not rest on the reference ledger's idea of forgetting.
func (f *facts) bookedOnce(v *Verdict) {
	type key struct {
		submitter string
		spec.Reference
	}
	booked, returned := map[key]int{}, map[key]int64{}
	book := func(i int, k key) {
		first, twice := booked[k]
		v.that(!twice, "%s's reference %q is booked at %d and at %d", k.submitter, k.Text, first, i)
		booked[k] = i
	}
	for i, e := range f.Log {
		c, ok := spec.Decode(e.Command)
		if !ok || e.Kind != record.KindCommand || !bytes.HasPrefix(e.Result, []byte{2, byte(spec.OK)}) {
			continue
		}
		if c.Under != nil {
			book(i, key{spec.Sender(e), *c.Under})
		}
		if c.Under != nil && e.Index >= f.ledger.TextsKeptFrom() {
			book(i, key{spec.Sender(e), spec.Reference{Text: c.Under.Text}}) // whatever its date
		}
		if payment := (key{c.Name, c.Earlier}); c.Op == spec.OpReturn {
			returned[payment] += c.Number
			v.that(returned[payment] <= c.Amount, "at %d, %d of a payment of %d has been returned", i, returned[payment], c.Amount)
		}
	}
}

func (f *facts) stateHashes(v *Verdict) {
	for _, c := range f.reads {
		state := c.Answer.State
		if state == nil {
			continue
		}
		seats := map[string]bool{}
		for _, w := range state.Witnesses {
			if w.Index < uint64(len(f.Log)) && w.Index > state.Size {
				if logged := f.Log[w.Index]; logged.Kind == record.KindStateHash && logged.Submitter == w.Seat && bytes.Equal(logged.Command, spec.Claim(state)) {
					seats[w.Seat] = true
				}
			}
		}
		root := spec.Hash(state.ResultsRoot)
		genuine := f.tree.HasRoot(state.Size, spec.Hash(state.LogRoot)) && f.results.HasRoot(state.Size, root) &&
			(state.Layout == nil || bytes.Equal(spec.LayoutHash(state.Layout), state.MachineHash))
		v.of(c, len(seats) == 2 && genuine, "the state at %d: %d seats logged it, its roots are right: %t", state.Size, len(seats), genuine)
		if e := c.Answer.Entry; e != nil {
			err := tlog.CheckRecord(spec.Hashes(e.ResultProof), int64(state.Size), root, int64(e.Index), spec.ResultLeaf(*e))
			v.of(c, err == nil, "the result of %d under the state at %d: %v", e.Index, state.Size, err)
		}
	}
}

func (f *facts) accounts(v *Verdict) {
	f.branchAccounts(v)
	f.listings(v)
	f.postings(v)
	for _, c := range f.reads {
		if c.Method != record.GetBalance && c.Method != record.GetHistory {
			continue
		}
		size := c.Answer.Verified.Index
		got, want := c.Answer.Account, f.ledger.Account(c.Request.Account, size)
		v.of(c, reflect.DeepEqual(got, want), "at %d it gave %+v, and not %+v", size, got, want)
		if c.Method == record.GetHistory {
			f.history(v, c)
		}
	}
}

func (f *facts) history(v *Verdict, c *record.Call) {
	number, size := c.Request.Account, c.Answer.Verified.Index
	all := f.ledger.History(number, size)
	if c.Request.Start > 0 {
		all = f.ledger.History(number, min(size, c.Request.Start+1))
	}
	page := all[max(0, len(all)-c.Request.Limit):]
	slices.Reverse(page)
	if !slices.EqualFunc(c.Answer.Entries, page, func(e record.Entry, index uint64) bool { return e.Index == index }) {
		v.of(c, false, "at %d the history of %d is not %v", size, number, page)
		return
	}
	for i, m := range c.Answer.Movements[:min(len(page), len(c.Answer.Movements))] {
		lines := f.outcomes[page[i]].Lines
		place := slices.IndexFunc(lines, func(l record.Line) bool { return l.Account <= number && number <= l.Account+uint64(l.More) })
		v.of(c, m.Proof == nil && place < 0 || m.Proof != nil && place >= 0 && m.Proof.Line == lines[place], "entry %d came with the line %+v", page[i], m.Proof)
	}
}

func (f *facts) provedBalances(v *Verdict) {
	f.ownersChains(v)
	for _, c := range f.reads {
		state := c.Answer.State
		if c.Method == record.GetBalance && c.Request.Wait {
			fresh := c.Request.Freshness
			v.of(c, state != nil && state.Size >= fresh.MinIndex && (!fresh.Barrier || state.Size >= f.savedBefore(c.Start)), "it did not wait for a fresh state: %+v", state)
		}
		if state == nil || state.Layout == nil || c.Method != record.GetBalance && c.Method != record.GetHistory {
			continue
		}
		got, err := spec.ProvedAccount(c.Request.Account, state.Layout, c.Answer.Rows)
		want := f.ledger.Account(c.Request.Account, state.Size)
		v.of(c, err == nil && reflect.DeepEqual(got, want), "at %d its rows prove %+v, and not %+v: %v", state.Size, got, want, err)
	}
}

// findings demands "not booked" only where the ledger can know, and "unknown" only where it cannot.
// A search with no date must find a booking of any date that the ledger remembers.
func (f *facts) findings(v *Verdict) {
	for _, c := range f.reads {
		if c.Method != record.FindReference {
			continue
		}
		name, size, got := c.Request.Submitter, c.Answer.Verified.Index, c.Answer
		date, _ := time.Parse(time.RFC3339, c.Request.Reference.Date) // the checker wrote it
		switch booking := f.ledger.Booking(name, c.Request.Reference.Text, size); {
		case booking != nil && (date.IsZero() || booking.Date == date.UnixMilli() || date.UnixMilli() > f.ledger.Floor(name, size)):
			v.of(c, got.Status == "booked" && got.Entry != nil && got.Entry.Index == booking.Index, "at %d it said %q of what %d booked", size, got.Status, booking.Index)
		case max(date.UnixMilli(), 1) <= f.ledger.Floor(name, size), f.ledger.Spent(name, c.Request.Reference.Text, size), f.ledger.HasLostTexts(name, size): // With no date, it may be any that is forgotten.
			v.of(c, got.Status == "unknown", "at %d it said %q, and cannot know", size, got.Status)
		default:
			v.of(c, got.Status == "not_booked", "at %d it said %q of what is not booked", size, got.Status)
		}
	}
}

func (f *facts) holdsAndMandates(v *Verdict) {
	for _, c := range f.reads {
		switch size, got := c.Answer.Verified.Index, c.Answer; c.Method {
		case record.GetHold:
			h := f.ledger.FindHold(c.Request.Hold, c.Request.Placer, c.Request.HoldReference, size)
			same := h != nil && got.From == h.From && got.To == h.To && got.Amount == h.Amount && got.ExpiresMs == h.Expires
			v.of(c, got.Found == (h != nil) && (h == nil || same), "at %d the hold of %+v is %+v", size, c.Request, h)
		case record.GetMandate:
			left := f.ledger.Mandate(c.Request.Account, c.Request.Name, size)
			v.of(c, got.Found == (left != nil) && (left == nil || *left == got.Left), "at %d it gave %t and %d for %+v", size, got.Found, got.Left, c.Request)
		}
	}
}
