package replica

// Retention frees nothing past the newest snapshot, and a node that catches up can fetch much log while it takes one. The log
// would then fill the room that the snapshot needs. So while such a node's disk is short it hashes every checkpoint, and its
// log waits for each hash and each snapshot. It then needs no more room than a node that is current.

// crampedRoom is more than a node fetches in the longest pause between two hashes.
const crampedRoom = 2 << 30

// noteRoom follows each checkpoint.
func (s *instance) noteRoom() {
	r := s.r
	s.cramped.Store(r.cfg.SnapshotEvery > 0 && r.progress().lags() && r.store.Status().Space.Free < uint64(crampedRoom+shortRoom*s.bytes.Load()))
}

// holdsLog reports whether the next block must wait. It never does for a verdict, which only more log can bring.
func (s *instance) holdsLog() bool {
	if !s.cramped.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hashing.Load() || s.r.snapshots.taking.Load() && s.verdicts == nil || s.r.snapshots.folding.Load()
}
