package replica

import "tally/internal/references"

// ReadRun is [references.Ledger.ReadRun] of the present state. Commands wait for it.
func (r *Replica) ReadRun(rows []references.Row, number uint64) []references.Row {
	r.reading.RLock()
	defer r.reading.RUnlock()
	if s := r.state.Load(); s != nil && s.applier.Runs() != nil {
		return s.applier.Runs().ReadRun(rows, number)
	}
	return rows
}

// claimed follows a claim of a run, which has changed the state.
func (s *instance) claimed() {
	s.deferred.Store(0)
	if keep, runs := s.r.cfg.KeepRuns, s.applier.Runs(); keep != nil && runs != nil {
		keep(runs)
	}
}
