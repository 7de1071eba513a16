package ledger

import "tally/machine"

var (
	_ machine.Quick   = (*Ledger)(nil)
	_ machine.Bounded = (*Ledger)(nil)
	_ machine.Tabled  = (*Ledger)(nil)
)

// Quick implements machine.Quick: every query does a small, bounded amount of work.
func (*Ledger) Quick() {}

// Bounds implements machine.Bounded.
func (*Ledger) Bounds() map[string]uint64 {
	defaults := map[string]uint64{}
	for b, name := range boundNames {
		defaults[name] = defaultBounds[b]
	}
	defaults[boundNames[boundReferences]] = defaultReferences
	defaults[boundNames[boundAllAccounts]] = MaxAccounts
	return defaults
}

// Tables implements machine.Tabled.
func (l *Ledger) Tables() *machine.Tables {
	if l.book == nil {
		return nil
	}
	return &l.book.tables
}

// VersionUnder is the newest version that a release with those rules can run. Each came with the rules of its number.
func (l *Ledger) VersionUnder(rules uint64) uint64 { return min(l.Version(), rules) }
