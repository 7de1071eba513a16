package voter

import (
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/internal/consensus/position"
	"tally/internal/net/transport"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// A replica that has no state takes a snapshot by itself, and may do so while a start waits for its notary.
func TestNoCoreStartsOnTheIDsOfALogThatHasMovedToASnapshot(t *testing.T) {
	v := voterBeforeItsCore(t, logtest.New("jump"), nil)
	s, ignore := &session{store: v.cfg.Replica.Store()}, func(verify.ID, uint64) {}
	testkit.Must(t, s.storedIDs(0, ignore))

	tree := logtest.Must(verify.NewFrontier(8, make([]verify.Hash, 1)))
	testkit.Must(t, s.store.Install(store.Anchor{Entries: tree, Results: tree}, nil))
	if err := s.storedIDs(0, ignore); !errors.Is(err, ErrReload) {
		t.Errorf("a core would take it that no id is in the log: %v", err)
	}
	testkit.Must(t, s.store.AddIDs(nil, true))
	testkit.Must(t, s.storedIDs(0, ignore))
}

func TestAJumpBeforeTheFirstCoreLeavesAVoterWhatItsJournalHeld(t *testing.T) {
	log := logtest.New("jump")
	vote := consensus.Recorder{At: position.Position{Slot: 1}, Step: 4, Vote: consensus.Proposal{Priority: math.MaxUint64, Value: consensus.Value{Now: logtest.Start}}}
	v := voterBeforeItsCore(t, log, []consensus.Record{vote, consensus.Stamp{Cluster: log.Genesis.ID()}})
	logtest.Must(v.cfg.Replica.Accept(idleBlock(log, 0, 0), nil))
	testkit.Must(t, v.keepOrigin())

	tree := logtest.Must(verify.NewFrontier(8, make([]verify.Hash, 1)))
	testkit.Must(t, v.cfg.Replica.Store().Install(store.Anchor{Entries: tree, Results: tree}, nil))
	origin := logtest.Must(v.presentOrigin())
	for slot, forgotten := range map[verify.Slot]bool{1: false, 2: true} {
		if origin.Forgot(idleBlock(log, slot, 0).Certificate, v.keys.public()) != forgotten {
			t.Errorf("its signature of slot %d counts as forgotten: %v", slot, !forgotten)
		}
	}
}

func TestASessionWhoseLogMovesToASnapshotGoesOnAndAsksForTheIDs(t *testing.T) {
	log := logtest.New("jump")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var asked atomic.Bool
	v := voterThatDials(t, log, nil, func(context.Context, string) (*transport.Conn, error) {
		asked.Store(true)
		cancel()
		return nil, net.ErrClosed
	})
	s := &session{voter: v, store: v.cfg.Replica.Store()}
	trust, _, err := verify.NewTrust(log.History()).Extend(log.Fill(8))
	testkit.Must(t, err)
	_, next, err := trust.Extend(log.Fill(1))
	testkit.Must(t, err)
	testkit.Must(t, s.store.Install(store.Anchor{Entries: trust.Frontier(), Results: trust.Frontier()}, nil))
	testkit.Must(t, s.store.Append(next, nil, nil))
	if err := s.keepIDs(ctx); err != nil || !asked.Load() {
		t.Errorf("it has asked another voter: %v, and ends the session with: %v", asked.Load(), err)
	}
}
