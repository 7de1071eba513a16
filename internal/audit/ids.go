package audit

import "tally/verify"

// idGeneration bounds the memory for ids. A repeat is found if the two are at most this far apart.
const idGeneration = 1 << 22

// recentIDs is the latest ids that clients chose, in two generations.
type recentIDs struct{ newer, older map[verify.ID]struct{} }

// mark takes the next records, and marks those whose id was there already.
func (s *recentIDs) mark(records []record) {
	if s.newer == nil || len(s.newer) >= idGeneration {
		s.newer, s.older = make(map[verify.ID]struct{}, len(s.newer)), s.newer
	}
	for i := range records {
		if r := &records[i]; r.entry.Kind.FromClient() {
			before := len(s.newer)
			s.newer[r.entry.ID] = struct{}{}
			_, old := s.older[r.entry.ID]
			r.repeat = old || len(s.newer) == before
		}
	}
}
