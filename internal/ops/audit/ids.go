package audit

import (
	"math"
	"slices"
	"sync"

	"tally/internal/consensus"
	"tally/verify"
)

const (
	idGeneration = 1 << 22
	// maxGenerations bounds the memory for ids. The full ones hold more than a voter may remember.
	maxGenerations = consensus.WindowIDs/idGeneration + 2
	idShards       = 4 // They are filled side by side, since nearly every insertion misses the cache.
)

// generation is consecutive ids that clients chose, with the range of their timestamps.
type generation struct {
	shards         [idShards]map[verify.ID]struct{}
	count          int
	oldest, newest int64
}

// recentIDs is the ids that a later command could repeat. It forgets only old ones, and notices an id that is as old as those.
type recentIDs struct {
	size        int   // of a generation
	horizon     int64 // the cluster's, in milliseconds
	generations []*generation
	forgotten   int64 // the newest timestamp among the ids that it no longer has
	unchecked   int   // how many ids were no newer than that
}

func newRecentIDs(size int, horizon int64) *recentIDs {
	return &recentIDs{size: size, horizon: horizon, forgotten: math.MinInt64}
}

// mark takes the next records, and marks those whose id was there already.
func (s *recentIDs) mark(records []record) {
	if n := len(s.generations); n == 0 || s.generations[n-1].count >= s.size {
		s.turn()
	}
	var marking sync.WaitGroup
	for shard := range idShards {
		marking.Go(func() { s.markShard(shard, records) })
	}
	marking.Wait()
	g := s.generations[len(s.generations)-1]
	for i := range records {
		if e := &records[i].entry; e.Kind.FromClient() {
			time := e.ID.Time()
			g.count, g.oldest, g.newest = g.count+1, min(g.oldest, time), max(g.newest, time)
			if time <= s.forgotten {
				s.unchecked++
			}
		}
	}
}

// turn begins a generation, and forgets those that lie well over a horizon before all of the last one.
func (s *recentIDs) turn() {
	for n := len(s.generations); n >= maxGenerations || n > 1 && s.generations[0].newest+2*s.horizon < s.generations[n-1].oldest; n-- {
		s.forgotten = max(s.forgotten, s.generations[0].newest)
		s.generations = slices.Delete(s.generations, 0, 1)
	}
	g := &generation{oldest: math.MaxInt64, newest: math.MinInt64}
	for shard := range g.shards {
		g.shards[shard] = make(map[verify.ID]struct{}, min(len(s.generations), 1)*s.size/idShards)
	}
	s.generations = append(s.generations, g)
}

func (s *recentIDs) markShard(shard int, records []record) {
	older, own := s.generations[:len(s.generations)-1], s.generations[len(s.generations)-1].shards[shard]
	for i := range records {
		r := &records[i]
		id := r.entry.ID
		if int(id[len(id)-1])%idShards != shard || !r.entry.Kind.FromClient() {
			continue
		}
		before := len(own)
		own[id] = struct{}{}
		r.repeat = len(own) == before
		for _, g := range older {
			if !r.repeat && id.Time() <= g.newest {
				_, r.repeat = g.shards[shard][id]
			}
		}
	}
}
