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
func (l *Ledger) Bounds() map[string]uint64 { return l.BoundsUnder(l.Version()) }

// BoundsUnder gives the defaults of one version. That of "references" is higher once a node keeps runs for the ledger.
func (l *Ledger) BoundsUnder(version uint64) map[string]uint64 {
	defaults := map[string]uint64{}
	for b, value := range readBounds(nil, version) {
		defaults[boundNames[b]] = value
	}
	if version >= 6 && l.hosted {
		defaults[boundNames[boundReferences]] = defaultReferences
	}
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
