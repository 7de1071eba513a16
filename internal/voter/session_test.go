package voter

import (
	"errors"
	"log/slog"
	"testing"

	"tally/internal/consensus"
	"tally/internal/recovery/rollback"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// forgetfulSession is that of a proven voter, and comes with a block which that voter has signed and does not remember.
func forgetfulSession(t *testing.T, hasState bool) (*session, verify.Block) {
	log := logtest.New("forgetful")
	v := voterBeforeItsCore(t, log, nil)
	v.cfg.Logger, v.links = slog.New(slog.DiscardHandler), new(links)
	core := logtest.Must(v.idleCore(v.cfg.Replica.View(), rollback.Standing{Key: log.Membership.Seats[0].Key}, nil))
	core.UseCounts()
	return &session{
		voter: v, core: core, members: core.Membership(), store: v.cfg.Replica.Store(), commits: newCommitQueue(0), hasState: func() bool { return hasState },
		journal: journal{first: 1},
	}, idleBlock(log, 1, 0)
}

// The caller of step goes on once that turn is over, and another goroutine may take the flush that follows.
func TestASessionKnowsOfAForgottenSignatureInTheTurnThatMeetsIt(t *testing.T) {
	s, block := forgetfulSession(t, true)
	s.takeTurn([]queuedEvent{{tell: func(consensus.Clock) { s.core.Meet(block.Certificate) }}}, errands{})
	if !s.core.Reverted() || !s.reverted.Load() {
		t.Errorf("the core knows of the loss: %v, and the session: %v", s.core.Reverted(), s.reverted.Load())
	}
}

func TestASessionThatIsOverStoresNoBlockThatWouldHideALoss(t *testing.T) {
	s, block := forgetfulSession(t, false)
	err := s.adopt(block)
	if _, stored := s.store.Last(); stored || !errors.Is(err, ErrReload) {
		t.Errorf("the block is stored: %v, with the error %v", stored, err)
	}
}
