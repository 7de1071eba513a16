package verify

import "fmt"

// TimeProof shows an entry's time, and nothing of its result or lines.
type TimeProof struct {
	// Stamped is false for an entry from before the switch, which has no time. Only one with an empty result can be shown so.
	Stamped    bool
	Time       int64
	ResultHash Hash
	Lines      uint32
	LinesRoot  Hash
	Path       []Hash // in the tree of results
}

// ProveTime makes the proof of an outcome's time, given its path in the tree of results.
func (o Outcome) ProveTime(path []Hash) TimeProof {
	if !o.Stamped {
		return TimeProof{Path: path}
	}
	stamp := o.stamp()
	return TimeProof{true, o.Time, saltedHash(stamp.Salt, o.Result), stamp.Lines, stamp.LinesRoot, path}
}

// CheckTime checks that the entry at an index had the proof's time, or none.
func (s ProvedState) CheckTime(index uint64, p TimeProof) error {
	leaf := LeafHash(nil)
	if p.Stamped {
		leaf = stampedHash(p.Time, p.ResultHash, p.Lines, p.LinesRoot)
	}
	if s.state.checkOutcomeLeaf(index, leaf, p.Path) != nil {
		return fmt.Errorf("the time of entry %d %w", index, ErrProof)
	}
	return nil
}
