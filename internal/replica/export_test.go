package replica_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/replica"
	"tally/ledger"
	"tally/machine"
)

func TestALearnerHoldsOneExportAtATime(t *testing.T) {
	w := newWorld(t)
	source := w.voters()[0]
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	// export begins one that nobody reads, and returns its refusal if there is one.
	export := func(caller pki.Identity) error {
		outcome := make(chan error, 2)
		go func() {
			outcome <- source.ExportState(pki.WithIdentity(ctx, caller), 0, func(replica.Piece) error {
				outcome <- nil
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		w.until("the export begins or is refused", func() bool { return len(outcome) > 0 })
		return <-outcome
	}
	learner := pki.Identity{Name: "branch", Roles: pki.Learner}
	if err := export(learner); err != nil {
		t.Fatal(err)
	}
	if err := export(learner); err == nil || !strings.Contains(err.Error(), "busy") {
		t.Errorf("its second export: %v", err)
	}
	if err := export(pki.Identity{Name: "b", Roles: pki.Voter}); err != nil {
		t.Errorf("a voter's export: %v", err)
	}
}

// counted is a ledger that knows which of its snapshots have not been released.
type counted struct {
	machine.Machine
	held *sync.Map
}

type countedSnapshot struct {
	machine.Snapshot
	held *sync.Map
}

func (m counted) Snapshot() machine.Snapshot {
	s := &countedSnapshot{m.Machine.Snapshot(), m.held}
	m.held.Store(s, true)
	return s
}

func (s *countedSnapshot) Release() {
	s.held.Delete(s)
	s.Snapshot.Release()
}

func TestAnExportThatIsNotReadHoldsNoCheckpoint(t *testing.T) {
	w := newWorld(t)
	var held sync.Map
	source := w.voters(func(n *node) {
		n.cfg.Machine = func(issuer string) machine.Machine { return counted{ledger.New(issuer), &held} }
	})[0]
	stalled := make(chan struct{}, 1)
	go func() {
		_ = source.ExportState(t.Context(), 0, func(replica.Piece) error {
			stalled <- struct{}{}
			<-t.Context().Done()
			return t.Context().Err()
		})
	}()
	w.until("the export has begun", func() bool { return len(stalled) > 0 })
	var earlier []any
	for s := range held.Range {
		earlier = append(earlier, s)
	}
	for _, s := range earlier {
		w.until("newer checkpoints have replaced it", func() bool {
			w.transfer()
			_, still := held.Load(s)
			return !still
		})
	}
}
