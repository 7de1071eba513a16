package archivist

import "tally/verify"

// startKeyPrefix is that of a fact in which earlier releases say, for each seat, where its voter's log starts.
// Their learners prune what follows without reading it back, for as long as that word stands.
const startKeyPrefix = "start/"

// startChanges withdraws a seat's word.
func (r record) startChanges(seat string) []verify.Change {
	if was := r.facts.Get(verify.FactArchive, startKeyPrefix+seat); len(was.Value) > 0 {
		return []verify.Change{was.Set(nil)}
	}
	return nil
}
