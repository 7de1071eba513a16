//go:build knownbugs

package successor_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/successor"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestASuccessorBooksNoIDThatWasCalledExpired(t *testing.T) {
	d := newDrill(t, testcluster.Options{Horizon: 5 * time.Second})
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
	reader := d.Client("admin", others...)
	d.Await(func() error {
		d.submit(pay(1)) // The window moves only past ids that are in the log.
		if _, err := reader.Lookup(d.Context(), payment.ID, client.Freshness{}); !errors.Is(err, client.ErrExpired) {
			return errors.Join(errors.New("the id has not expired"), err)
		}
		return nil
	})
	d.fence(lone)
	f := d.mustFound(d.found(d.planVoters("d", "e")...), "--dry-run")
	if slices.ContainsFunc(f.Uncertified, func(c successor.Command) bool { return c.ID == payment.ID }) {
		knownbugs.Show(t, "the successor books the id %v, which never would be", payment.ID)
	}
}
