package books

import (
	"tally/client"
	"tally/internal/base/wire"
	"tally/ledger"
	"tally/verify"
)

const wholeHistory = 1 << 20

// Rewind gives up any copy that is being built, and says where a new stream of updates must start.
func (b *Books) Rewind() (at client.OwnerPosition, err error) {
	err = b.Read(func(v *View) error {
		b.building, b.folded = v.shown, v.verified.Index
		at = client.OwnerPosition{Index: v.verified.Index, Chain: v.chain}
		return nil
	})
	return at, err
}

// Apply stores the next update of that stream, with the memberships that it was proved under.
func (b *Books) Apply(u client.OwnerUpdate, history *verify.History) error {
	return b.write(func(v *View) error {
		if u.Afresh {
			b.building, b.folded = 1-v.shown, u.Verified.Index
			v.tx.Clear(b.building)
		}
		for _, e := range u.Entries {
			if err := v.addEntry(e); err != nil {
				return err
			}
		}
		if u.Verified.Index == 0 { // No account leads to these entries yet, so nobody sees them.
			return nil
		}
		v.keepHandovers(history)
		return b.reach(v, u)
	})
}

// reach brings the accounts up to an update's state hash.
func (b *Books) reach(v *View, u client.OwnerUpdate) error {
	for k, value := range v.tx.From(lineTable, key(b.folded)) {
		line, err := decodeLine(k, value)
		if err == nil && line.Index >= u.Verified.Index {
			break
		} else if err == nil {
			err = b.fold(v, line)
		}
		if err != nil {
			return err
		}
	}
	b.folded = u.Verified.Index
	run := 0
	if v.verified.Index == 0 { // A first copy lacks whole histories, and a later one only their ends.
		run = wholeHistory
	}
	for _, a := range u.Accounts {
		b.putAccount(v, a)
		if err := v.want(Want{a.Last, a.Number, run}); err != nil {
			return err
		}
	}
	if u.Whole == nil {
		return nil
	}
	v.verified, v.chain, v.shown = u.Verified, u.Whole.Chain, b.building
	v.saveHead()
	return nil
}

func (b *Books) putAccount(v *View, a ledger.Account) {
	k, value := encodeAccount(a)
	v.tx.Put(b.building, k, value)
}

// fold changes the accounts of a line. It passes over one that is yet to be copied.
func (b *Books) fold(v *View, line Line) error {
	step := line.Step()
	if !line.Hidden && (step.Opened || step.Change == 0) { // Any other command changes only what the line says.
		entry, _, err := v.Entry(line.Index)
		if err == nil {
			step.Command, err = ledger.ParseCommand(entry.Command)
		}
		if err != nil {
			return err
		}
	}
	account, found, err := v.accountIn(b.building, line.Account)
	if err != nil || !found && !step.Opened {
		return err
	}
	account = account.After(line.Index, line.Line, step)
	for i := range uint64(line.More) + 1 {
		account.Number = line.Account + i
		b.putAccount(v, account)
	}
	return nil
}

func (v *View) addEntry(e client.OwnerEntry) error {
	hidden := e.Sight != ledger.Shown
	for _, line := range e.Lines {
		if err := v.addLine(Line{line, e.Index, e.Time, hidden, true}, 0); err != nil {
			return err
		}
	}
	if !hidden {
		v.putEntry(e.Index, e.Entry, e.Result)
	}
	return nil
}

func (v *View) putEntry(index uint64, entry verify.Entry, result []byte) {
	var w wire.Writer
	w.Bytes(result)
	v.tx.Put(entryTable, key(index), entry.Append(w))
}

// addLine wants the line before this one in its place.
func (v *View) addLine(line Line, run int) error {
	k, value := line.encode()
	v.tx.Put(lineTable, k, value)
	for i := range uint64(line.More) + 1 {
		v.tx.Delete(wantedTable, key(line.Index, line.Account+i))
	}
	if line.Step().Opened {
		return nil
	}
	return v.want(Want{line.Previous, line.Account, run})
}

func (v *View) want(w Want) error {
	if _, found, err := v.Line(w.Index, w.Account); found || err != nil {
		return err
	}
	v.tx.Put(wantedTable, key(w.Index, w.Account), key(uint64(w.Run)))
	return nil
}

// Page is a part of an account's history, newest first, that starts with a wanted movement.
type Page struct {
	Want
	Movements []client.Movement
}

// Fill stores pages, each as far as its gap goes.
func (b *Books) Fill(pages ...Page) error {
	return b.write(func(v *View) (err error) {
		for i := 0; i < len(pages) && err == nil; i++ {
			err = v.fill(pages[i])
		}
		return err
	})
}

func (v *View) fill(page Page) (err error) {
	for i, m := range page.Movements {
		if err != nil || !v.Wants(m.Index, page.Account) {
			break
		}
		line := v.lineOf(page.Account, m)
		if err = v.addLine(line, page.Run+i+1); err == nil && !line.Hidden {
			v.putEntry(m.Index, m.Entry, m.Result)
		}
	}
	return err
}

func (v *View) lineOf(account uint64, m client.Movement) Line {
	// The branch's own credential may read everything, and those of its callers may not.
	l := Line{Index: m.Index, Hidden: m.Hidden || ledger.SightOf(m.Entry, v.owner) != ledger.Shown, Lined: m.Lined}
	l.Line = verify.Line{Account: account, Previous: m.Step.Previous, Change: m.Step.Change, Balance: m.Balance, Held: m.Held}
	if m.Lined {
		l.Time = m.Time.UnixMilli()
	}
	if plain, _ := ledger.Unwrap(m.Step.Command); m.Step.Opened {
		l.Previous = m.Index
		if open, is := plain.(ledger.Open); is { // All accounts of one open have the same line, so one read does for them all.
			l.Account, l.More = open.Account, max(open.Count, 1)-1
		}
	}
	return l
}
