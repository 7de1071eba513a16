package replica_test

import (
	"context"
	"strings"
	"testing"

	"tally/internal/net/pki"
	"tally/internal/replica"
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
