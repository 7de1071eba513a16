package replica_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/budget"
	"tally/internal/credentials/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/voter"
	"tally/verify"
)

// answered is a voter that placed every command before its log was replaced.
type answered struct {
	api.Voter
	outcome voter.Outcome
}

func (a answered) SubmitSummed(_ []verify.Entry, _ []uint64, _ []*voter.Series, _ func() error, done func([]voter.Outcome)) error {
	go done([]voter.Outcome{a.outcome})
	return nil
}

func (answered) UntilBatch() time.Duration                        { return 0 }
func (answered) AllHaveForgotten(context.Context, verify.ID) bool { return false }

func (answered) BackedUp(bool) bool { return false }
func (answered) Succeeding() bool   { return false }
func (answered) OnFitness(func())   {}

func (answered) Fit() bool { return false }

func TestNoReceiptIsGivenBetweenASnapshotAndTheNextCertificate(t *testing.T) {
	w, objects := newWorld(t), newGated(t)
	voters := prunedAndIdle(w, objects)
	n := w.add("learner", offline, objects.retaining)
	w.until("it has a snapshot", func() bool { return n.fetch(voters[0].address()) == nil })
	const index = pack / 2
	entry := w.log.Entries[index]
	server := api.New(api.Config{
		Replica: n.Replica, Voter: answered{outcome: voter.Outcome{Index: index, Leaf: entry.Leaf()}},
		Budget: budget.ForNode(logtest.Must(budget.HostLimits())), ServeOutdated: true, // The test's log is under rules 1.
	})
	ctx := pki.WithIdentity(t.Context(), pki.Identity{Name: entry.Submitter, Roles: pki.Client})
	request := &tallyv1.SubmitRequest{Command: &tallyv1.Command{Id: entry.ID.String(), Opaque: true}}
	if response, err := server.Submit(ctx, request); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("it gives the certificate %q: %v", response.GetCertificate(), err)
	}
	n.follow(w.size())
	response, err := server.Submit(ctx, request)
	testkit.Must(t, err)
	if c := logtest.Must(verify.ParseNote([]byte(response.GetCertificate()))); c.Size <= index {
		t.Fatalf("the certificate is at size %d", c.Size)
	}
}
