package replica

// Status is a replica's state, for operators.
type Status struct {
	Size uint64
	Time int64 // log time, in Unix milliseconds
	// NotReady says why reads are refused, and Halted why the log does not advance. Each is empty if all is well.
	NotReady, Halted string
	// StateHash and Snapshot are the indexes of the newest agreed state hash and snapshot, or zero.
	StateHash, Snapshot uint64
	// Fetched of Fetching bytes of a peer's snapshot are here, while Fetching is not zero.
	Fetched, Fetching int64
	// Borrowed rises while a loan of ids gets further than any other for the same snapshot.
	Borrowed uint64
	// Rebuilds counts the times that this voter was outvoted since it started.
	Rebuilds uint64
	Times    []Time
}

// Status describes the replica now. It never waits for the disk.
func (r *Replica) Status() Status {
	v := r.View()
	status := Status{
		Size: v.Size, Time: v.Time, Snapshot: r.snapshots.newest.Load(), Rebuilds: r.rebuilds.Load(),
		Times: r.times.list(), Fetched: r.snapshots.held.Load(), Fetching: r.snapshots.want.Load(), Borrowed: r.snapshots.borrowed.Load(),
	}
	if err := r.checkReadable(v); err != nil {
		status.NotReady = err.Error()
	}
	if err := r.haltError(); err != nil {
		status.Halted = err.Error()
	}
	if s := r.state.Load(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.agreed != nil {
			status.StateHash = s.agreed.State.Size
		}
	}
	return status
}
