package verify

import (
	"fmt"
	"slices"
)

// Range is the entries from First to Last, both included.
type Range struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

func (r Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// Lost lists the entries that a successor inherited without their attachments. A thin entry hashes like
// a full one, so only this list tells such an entry from one that somebody has stripped.
type Lost []Range

// Lost is empty unless the cluster is a successor whose founding gave attachments up.
func (g Genesis) Lost() Lost {
	if g.Base == nil {
		return nil
	}
	return g.Base.Lost
}

// Has reports whether the entry at an index may lack its attachment.
func (l Lost) Has(index uint64) bool {
	return slices.ContainsFunc(l, func(r Range) bool { return r.First <= index && index <= r.Last })
}

// Stripped reports whether any other entry lacks its attachment, in consecutive runs that start at an index.
func (l Lost) Stripped(index uint64, runs ...Run) bool {
	for _, run := range runs {
		for i := range run.briefs {
			if run.briefs[i].thin && !l.Has(index) {
				return true
			}
			index++
		}
	}
	return false
}
