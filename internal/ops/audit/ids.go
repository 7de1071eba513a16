package audit

import (
	"sync"

	"tally/verify"
)

// idGeneration bounds the memory for ids. A repeat is found if the two are at most this far apart.
const idGeneration = 1 << 22

// idSet is in shards, which are filled side by side since nearly every insertion misses the cache.
type idSet [4]map[verify.ID]struct{}

// recentIDs is the latest ids that clients chose, in two generations.
type recentIDs struct {
	newer, older idSet
	count        int // of newer
}

// mark takes the next records, and marks those whose id was there already.
func (s *recentIDs) mark(records []record) {
	if s.newer[0] == nil || s.count >= idGeneration {
		s.older = s.newer
		for shard, last := range s.older {
			s.newer[shard] = make(map[verify.ID]struct{}, len(last))
		}
	}
	var marking sync.WaitGroup
	for shard := range s.newer {
		marking.Go(func() { s.markShard(shard, records) })
	}
	marking.Wait()
	s.count = 0
	for _, ids := range s.newer {
		s.count += len(ids)
	}
}

func (s *recentIDs) markShard(shard int, records []record) {
	newer, older := s.newer[shard], s.older[shard]
	for i := range records {
		r := &records[i]
		if id := r.entry.ID; int(id[len(id)-1])%len(s.newer) == shard && r.entry.Kind.FromClient() {
			before := len(newer)
			newer[id] = struct{}{}
			if _, old := older[id]; old || len(newer) == before {
				r.repeat = true
			}
		}
	}
}
