package archivist

import (
	"slices"

	"tally/verify"
)

// gapsKeyPrefix is that of a fact, for each seat, which changes when its voter finds a new give-up.
// Learners do not poll the archive, and a loss can be given up before any voter has logged it.
const gapsKeyPrefix = "given-up/"

// gapChanges returns what a seat's voter has to log of the ranges that were given up.
func (r record) gapChanges(seat string, sum uint64) []verify.Change {
	was, now := r.facts.Get(verify.FactArchive, gapsKeyPrefix+seat), verify.Number(sum)
	if sum == 0 || slices.Equal(was.Value, now) {
		return nil
	}
	return []verify.Change{was.Set(now)}
}

// givenUpAt is the index of the last entry in which a voter told of a give-up, or zero.
func (r record) givenUpAt() (index uint64) {
	for seat := range r.findings {
		index = max(index, r.facts.Get(verify.FactArchive, gapsKeyPrefix+seat).Index)
	}
	return index
}
