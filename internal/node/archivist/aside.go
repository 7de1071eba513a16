package archivist

import (
	"slices"

	"tally/internal/base/wire"
	"tally/internal/storage/store"
	"tally/verify"
)

// asideKeyPrefix is that of the fact, for each seat, of the whole packs that its voter has set aside for a snapshot.
// It lists the first index and the end of each run. Those may be last copies, though they lie before the start of every log.
const asideKeyPrefix = "set-aside/"

// asideChanges returns what a seat's voter has to log of what it has set aside.
func (r record) asideChanges(seat string, runs []store.Packs) []verify.Change {
	var now wire.Writer
	for _, run := range runs {
		now.U64(run.First)
		now.U64(run.End)
	}
	was := r.facts.Get(verify.FactArchive, asideKeyPrefix+seat)
	if slices.Equal(was.Value, now) {
		return nil
	}
	return []verify.Change{was.Set(now)}
}

// heldAside is what the seats other than one have logged as set aside.
func (r record) heldAside(own string) (runs []store.Packs) {
	for seat := range r.findings {
		value := wire.NewReader(r.facts.Get(verify.FactArchive, asideKeyPrefix+seat).Value)
		for seat != own && value.Len() >= 16 {
			runs = append(runs, store.Packs{First: value.U64(), End: value.U64()})
		}
	}
	return runs
}
