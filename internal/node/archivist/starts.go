package archivist

import (
	"encoding/binary"
	"slices"
	"time"

	"tally/verify"
)

// startKeyPrefix is that of the fact, for each seat, of where its voter's log starts.
const startKeyPrefix = "start/"

// watchedFor is how long a voter's comparison of a pack, made as it drops it, spares learners their own.
const watchedFor = 5 * time.Minute

// startChanges returns what a seat's voter has to log of where its log starts.
func (r record) startChanges(seat string, first uint64) []verify.Change {
	was, now := r.facts.Get(verify.FactArchive, startKeyPrefix+seat), binary.BigEndian.AppendUint64(nil, first)
	if slices.Equal(was.Value, now) {
		return nil
	}
	return []verify.Change{was.Set(now)}
}

func (r record) startOf(seat string) (_ uint64, said bool) {
	value := r.facts.Get(verify.FactArchive, startKeyPrefix+seat).Value
	if len(value) != 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64(value), true
}

// start is the index from which two voters of the cluster's archive hold the log. One alone may be dead, and its word old.
func (r record) start() (_ uint64, known bool) {
	var starts []uint64
	for seat, f := range r.findings {
		if index, said := r.startOf(seat); said && f.place == r.place {
			starts = append(starts, index)
		}
	}
	if slices.Sort(starts); len(starts) < 2 {
		return 0, false
	}
	return starts[1], true
}

// watchedStart is start, once no voter can go back to a release that prunes without comparing, and leaves its word standing.
func (r record) watchedStart() (_ uint64, known bool) {
	if r.facts.Rules() < verify.ThirdRules {
		return 0, false
	}
	return r.start()
}

// starts is where the voters' logs have started of late, oldest first.
type starts []start

type start struct {
	index uint64
	until time.Time // the last time of the log at which it held
}

// note goes by the log's time, since a learner that catches up reads what was said long ago.
func (s *starts) note(index uint64, logTime time.Time) {
	if last := len(*s) - 1; last >= 0 && (*s)[last].index == index {
		*s = (*s)[:last]
	}
	*s = append(*s, start{index, logTime})
}

// watched returns the oldest start that is recent enough, or nil.
func (s *starts) watched(now time.Time) *uint64 {
	if *s = slices.DeleteFunc(*s, func(at start) bool { return now.Sub(at.until).Abs() > watchedFor }); len(*s) == 0 {
		return nil
	}
	return new((*s)[0].index)
}
