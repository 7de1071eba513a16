package spec

import "cmp"

// cycle is a range of the log, with the entry that prepared or settled it.
type cycle struct {
	since, until, entry uint64
	legs                []Leg
}

// cycleOp prepares a cycle, or settles it.
func (l *Ledger) cycleOp(c Command) Code {
	last, prepared := l.settled[c.Asset], l.prepared[c.Asset]
	if code := cmp.Or(when(l.submitter != l.issuer, denied), when(c.Last > l.index, invalid)); code != OK {
		return code
	}
	if last.entry != 0 && c.Account != last.until {
		l.entry = last.entry
		return wrongCycle
	}
	if c.Op == OpPrepare {
		for number := range l.accounts {
			if l.now(number).Asset == c.Asset {
				l.prepared[c.Asset] = cycle{c.Account, c.Last, l.index, c.Legs}
				return OK
			}
		}
		return wrongAsset
	}
	if prepared.since != c.Account || prepared.until != c.Last || prepared.entry != c.Prepared {
		return wrongCycle
	}
	code := l.legs(prepared.legs)
	if code == OK {
		l.settled[c.Asset] = cycle{c.Account, c.Last, l.index, nil}
		delete(l.prepared, c.Asset)
	}
	return code
}
