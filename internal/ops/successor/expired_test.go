package successor_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// forgetALoneVote leaves a voter down with the only vote for a payment, while the others go on until they have forgotten its id.
// It returns their reader, and its answer for that id.
func (d *drill) forgetALoneVote() (lone *testcluster.Node, payment client.Command, reader *client.Client, absent error) {
	leader := d.Voters[0].Status().GetVoter().GetLeader()
	at := max(0, slices.IndexFunc(d.Voters, func(n *testcluster.Node) bool { return n.Name == leader }))
	lone, others := d.Voters[at], slices.Delete(slices.Clone(d.Voters), at, at+1)
	settings := d.ClientConfig("admin", lone)
	settings.Alone = true
	sender, payment := logtest.Must(client.New(settings)), pay(250)
	logtest.Must(sender.Submit(d.Context(), pay(1)))
	for _, n := range others {
		n.Pause()
	}
	ctx, cancel := context.WithTimeout(d.Context(), time.Second)
	defer cancel()
	_, _ = sender.Submit(ctx, payment) // No quorum answers.
	sender.Close()
	for _, n := range d.Voters {
		n.Kill()
	}
	for _, n := range others {
		n.Start()
	}
	reader = d.Client("admin", others...)
	d.Await(func() error {
		if d.submit(pay(1), others...).Certificate.Forgotten < payment.ID.Time() { // The window moves only past ids that are in the log.
			return errors.New("the id is not forgotten")
		}
		if _, absent = reader.Lookup(d.Context(), payment.ID, client.Freshness{Barrier: true}); !errors.Is(absent, client.ErrNotFound) {
			return errors.Join(errors.New("the id is not absent"), absent)
		}
		return nil
	})
	return lone, payment, reader, absent
}

func TestASuccessorBooksNoIDThatWasCalledExpired(t *testing.T) {
	d := newDrill(t, testcluster.Options{NoNotaries: true, Horizon: 5 * time.Second})
	lone, payment, reader, absent := d.forgetALoneVote()
	if errors.Is(absent, client.ErrExpired) {
		t.Fatalf("a successor of %s would book the id, and the others say: %v", lone.Name, absent)
	}

	lone.Start()
	d.Await(func() error {
		if _, err := reader.Lookup(d.Context(), payment.ID, client.Freshness{}); !errors.Is(err, client.ErrExpired) {
			return errors.Join(errors.New("the id has not expired"), err)
		}
		return nil
	})
	lone.Kill()
	if _, err := reader.Lookup(d.Context(), payment.ID, client.Freshness{}); errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrExpired) {
		t.Errorf("the id had expired, and now: %v", err)
	}
	d.fence(lone)
	if inherits(d.mustFound(d.found(d.planVoters("d", "e")...), "--dry-run"), payment) {
		t.Errorf("the successor books the id %v, which never would be", payment.ID)
	}
}
