package voter

import (
	"fmt"

	"tally/internal/consensus"
	"tally/internal/consensus/position"
	"tally/internal/retention"
	"tally/internal/storage/store"
	"tally/verify"
)

// OutrunsLog reports that far more entries wait in this voter's journal to be applied than in another's.
func (v *Voter) OutrunsLog() bool {
	s := v.session.Load()
	return s != nil && s.commits.behind.Load()
}

// BeyondLog says what a store's journal may hold after the end of its log. The voter may be running.
// It replays no vote, so it needs neither the state nor the ids, and it may count an entry that was never ordered.
func BeyondLog(log *store.Store) (retention.Journal, error) {
	var held retention.Journal
	var cluster verify.ClusterID
	var entries uint64
	var bridged, foreign bool
	err := log.Replay(func(_ store.Position, raw []byte) error {
		record, err := consensus.DecodeRecord(raw)
		var at position.Position
		switch r := record.(type) {
		case *consensus.Batch:
			entries += uint64(r.Run.Len())
		case consensus.Recorder:
			at, entries = r.At, entries+1 // A slot may end with a change of membership.
		case consensus.Decided:
			at, entries = r.At, entries+1
		case consensus.Certified:
			at = r.At
		case consensus.Stamp:
			cluster = r.Cluster
		case *consensus.Bridge:
			bridged = true
		}
		held.Last, foreign = position.Latest(held.Last, at), foreign || err != nil
		return nil
	})
	if err != nil {
		return held, fmt.Errorf("reading the voter's journal: %w", err)
	} else if foreign { // It is sound, so another build has written it.
		return retention.Journal{End: retention.AnyEnd}, nil
	}
	// The log is asked last, since it grows. An ancestor's journal is void.
	last, _ := log.Last()
	if cluster != log.Options().Genesis.ID() || last.Certificate.Cluster == cluster && !position.Of(last.Certificate.Tail).Before(held.Last) {
		return retention.Journal{}, nil
	}
	if held.End = log.Size() + entries; bridged {
		held.End = retention.AnyEnd
	}
	return held, nil
}
