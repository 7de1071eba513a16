package voter

import (
	"errors"
	"math"
	"testing"

	"tally/internal/consensus"
	"tally/internal/consensus/position"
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
	for _, byEarlierProcess := range []bool{false, true} {
		checkOriginAfterJump(t, byEarlierProcess)
	}
}

func checkOriginAfterJump(t *testing.T, byEarlierProcess bool) {
	t.Helper()
	log := logtest.New("jump")
	vote := consensus.Recorder{At: position.Position{Slot: 1}, Step: 4, Vote: consensus.Proposal{Priority: math.MaxUint64, Value: consensus.Value{Now: logtest.Start}}}
	v := voterBeforeItsCore(t, log, []consensus.Record{vote, consensus.Stamp{Cluster: log.Genesis.ID()}})
	logtest.Must(v.cfg.Replica.Accept(idleBlock(log, 0, 0), nil))
	testkit.Must(t, v.keepOrigin())

	tree := logtest.Must(verify.NewFrontier(8, make([]verify.Hash, 1)))
	testkit.Must(t, v.cfg.Replica.Store().Install(store.Anchor{Entries: tree, Results: tree}, nil))
	if byEarlierProcess {
		v.found = nil
	}
	origin := logtest.Must(v.presentOrigin())
	for slot, forgotten := range map[verify.Slot]bool{1: false, 2: true} {
		if origin.Forgot(idleBlock(log, slot, 0).Certificate, v.keys.public()) != forgotten {
			t.Errorf("its signature of slot %d counts as forgotten: %v; after a restart: %v", slot, !forgotten, byEarlierProcess)
		}
	}
}

// Its last votes may be on no other disk than the lender's, and after a jump they cannot be replayed.
func TestAVoterTakesNoSnapshotFromBeforeItsLastVote(t *testing.T) {
	log := logtest.New("jump")
	run := logtest.Must(verify.NewRun(logtest.Entry(0), logtest.Entry(1), logtest.Entry(2)))
	batch := consensus.NewBatch(run, consensus.ChecksumOf(run.Bytes()))
	batch.Boot, batch.Number = 1, 1
	v := voterBeforeItsCore(t, log, []consensus.Record{
		consensus.Decided{Value: consensus.Value{Now: logtest.Start, Closes: true, Next: consensus.Plan{Boots: [3]consensus.Boot{1, 3, 5}}}}, &batch,
		consensus.Recorder{At: position.Position{Term: 1}, Step: 4, Vote: consensus.Proposal{Priority: math.MaxUint64, Value: consensus.Value{Now: logtest.Start, Cut: [3]uint64{1}}}},
		consensus.Stamp{Cluster: log.Genesis.ID()},
	})
	for size, refused := range map[uint64]bool{1: true, 2: true, 3: false, 4: false} {
		if err := v.refuseJump(size); (err != nil) != refused {
			t.Errorf("having voted for 3 entries, it says of a snapshot at %d: %v", size, err)
		}
	}
}
