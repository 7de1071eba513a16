package replica_test

import (
	"slices"
	"testing"
	"time"

	"tally/internal/replica"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// busyLog has several hashes agreed, and ends with a command. It returns the newest, and stops the voters.
func (w *world) busyLog(voters []*node) (agreed uint64) {
	w.openAccounts(2)
	for range 4 {
		w.agree(voters...)
	}
	w.transfer()
	for _, n := range voters {
		n.follow(w.size())
		agreed = max(agreed, n.Status().StateHash)
		testkit.Must(w.t, n.Store().Sync())
		n.cut(true)
		n.kill()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pending = nil
	return agreed
}

// passesOver has a node hash no checkpoint that follows another at once, if a command comes after it.
func passesOver(n *node) { n.cfg.CheckpointEvery = 300 * time.Millisecond }

func (n *node) provedSize() uint64 {
	p, err := n.Proved()
	if err != nil {
		return 0
	}
	defer p.Release()
	return p.Size
}

func TestARestartWithNoQuorumProvesTheNewestStateOfItsLog(t *testing.T) {
	w := newWorld(t)
	voters := w.voters()
	agreed := w.busyLog(voters)
	n := voters[0]
	n.cfg.CheckpointEvery = time.Hour
	testkit.Must(t, n.start())
	w.until("it proves a state", func() bool { return n.provedSize() != 0 })
	if got := n.provedSize(); got < agreed {
		t.Fatalf("it proves the state at index %d, and had proved that at %d", got, agreed)
	}
}

func TestVotersThatRestartWithAWrongBuildKeepTheProvedResults(t *testing.T) {
	w := newWorld(t)
	voters := w.voters()
	agreed := w.busyLog(voters)
	var results verify.Hash
	for _, n := range voters {
		testkit.Must(t, n.start())
		results = logtest.Must(n.Store().Root(store.ResultTree, 0, agreed))
		n.restart(func() {
			passesOver(n)
			afterTheFirstHash(w)(n)
		})
		w.until(n.cfg.Name+" stops or proves a state", func() bool { return n.alarmed("state_mismatch") || n.provedSize() != 0 })
		if logtest.Must(n.Store().Root(store.ResultTree, 0, agreed)) != results || !n.alarmed("state_mismatch") {
			t.Fatalf("proved results were rewritten, or nothing was said: %v", n.cfg.Alarms.List())
		}
	}
}

func TestNewVotersWithAnotherStateClaimNothing(t *testing.T) {
	w := newWorld(t)
	w.busyLog(w.voters())
	first := w.size()
	var newcomers []*node
	for _, name := range []string{"voter-a", "voter-b"} {
		newcomers = append(newcomers, w.add(name, passesOver, afterTheFirstHash(w)))
	}
	w.until("both stop", func() bool {
		for _, n := range newcomers {
			if n.Status().NotReady == "" {
				t.Fatalf("%s serves reads", n.cfg.Name)
			}
		}
		return newcomers[0].alarmed("state_mismatch") && newcomers[1].alarmed("state_mismatch")
	})
	// On its way a newcomer may second the hash of the first checkpoint, where its state is still right.
	right := w.log.Entries[slices.IndexFunc(w.log.Entries, func(e verify.Entry) bool { return e.Kind == verify.KindStateHash })]
	if slices.ContainsFunc(w.log.Entries[first:], func(e verify.Entry) bool {
		return e.Kind == verify.KindStateHash && !slices.Equal(e.Command, right.Command)
	}) {
		t.Fatal("one of them logged a hash of its own state")
	}
}

func TestANodeThatHasCaughtUpServesNoOlderStateThanWasProved(t *testing.T) {
	w := newWorld(t)
	agreed := w.busyLog(w.voters())
	n := w.add("learner", passesOver)
	n.awaitReady()
	if _, err := n.Fresh(t.Context(), replica.Freshness{}); err != nil || n.provedSize() < agreed {
		t.Fatalf("it serves the state at index %d, and that at %d was proved: %v", n.provedSize(), agreed, err)
	}
}

// lateFault is a ledger that refuses every command from an index on.
type lateFault struct {
	machine.Machine
	from uint64
}

func (f lateFault) Apply(index uint64, submitter string, command []byte) []byte {
	if index >= f.from {
		command = nil
	}
	return f.Machine.Apply(index, submitter, command)
}

func afterTheFirstHash(w *world) func(*node) {
	from := uint64(slices.IndexFunc(w.log.Entries, func(e verify.Entry) bool { return e.Kind == verify.KindCheckpoint }))
	return func(n *node) {
		n.cfg.Machine = func(issuer string) machine.Machine { return lateFault{ledger.New(issuer), from} }
	}
}
