package voter

import (
	"context"
	"fmt"

	"tally/internal/base/wait"
	"tally/verify"
)

// A voter with no state does not vote. It could store no block, and may have to take a peer's snapshot in place of its log.
// Its journal can be replayed only on that log, and a successor rests on that replay once the other two voters are lost.

var errNoState = fmt.Errorf("%w: its state must be made again", ErrReload)

// endWithoutState ends the session once its state is gone. The core has taken no turn since then.
func (s *session) endWithoutState(ctx context.Context) error {
	for wait.Sleep(ctx, watchEvery) {
		if !s.hasState() {
			s.end() // A block that is being stored keeps the session's tasks until there is a state again.
			return errNoState
		}
	}
	return nil
}

// refuseJump keeps the log of a voter that has no state, if it may have signed entries past a snapshot.
// They may be on no other disk than the lender's, and after a jump they cannot be replayed until a peer has lent the ids.
func (v *Voter) refuseJump(size uint64) error {
	log, view := v.cfg.Replica.Store(), v.cfg.Replica.View()
	if _, ended := log.Last(); !ended && log.Size() > 0 {
		return nil // It has not voted since the last jump.
	}
	journal, err := ReadJournal(log)
	if err != nil || journal.Cluster() != v.cluster() {
		return err
	}
	u, err := FinishWithoutIDs(journal.records, view.Trust, view.Order)
	if err != nil {
		return err
	}
	if voted := u.End(); size < voted { // Votes past a gap do not count, since only a snapshot may be left to fill that.
		return fmt.Errorf("its snapshot is at index %d, and this voter waits for one past its own votes, at %d", size, voted)
	}
	return nil
}

func noIDs(int64, func(verify.ID, uint64)) error { return nil }
