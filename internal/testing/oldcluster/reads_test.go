package oldcluster_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/credentials/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestANodeThatCannotSearchTheWholeLogNeverDeniesAPayment(t *testing.T) {
	c := startOld(t, 0)
	c.Prune(1, c.Voters...)
	branch := c.AddNode("branch", pki.Learner)
	branch.Start("--archive", t.TempDir()+"/unmounted")
	branch.AwaitReady()
	ctx, reader, barrier := c.Context(), c.Client("admin", branch), client.Freshness{Barrier: true}

	if found, err := reader.Lookup(ctx, c.payment.ID, barrier); err != nil || found.Index != c.receipt.Index {
		t.Fatalf("the look-up gave index %d, want %d: %v", found.Index, c.receipt.Index, err)
	}
	logtest.Must(reader.Entry(ctx, c.receipt.Index, barrier))
	for _, err := range reader.Tail(ctx, client.TailQuery{Until: new(c.receipt.Index + 1)}) {
		testkit.Must(t, err)
	}

	// Once the voters have forgotten the id and the archive is away, nobody can know.
	c.awaitForgotten()
	for _, voter := range c.Voters {
		c.Prune(voter.Status().GetVerifiedIndex(), voter)
	}
	defer c.takeArchiveAway(t)()
	_, err := reader.Lookup(ctx, c.payment.ID, barrier)
	first := fmt.Sprintf("first index %d:", branch.Status().GetStorage().GetFirstIndex())
	if !errors.Is(err, client.ErrPruned) || errors.Is(err, client.ErrNotFound) || !strings.Contains(err.Error(), first) {
		t.Fatalf("got %v, want ErrPruned and %q", err, first)
	}
}

func TestAResendGetsItsReceiptFromAVoterThatCanFindIt(t *testing.T) {
	c := startOld(t, 0)
	c.Prune(1, c.Voters...)
	c.awaitForgotten()
	c.replace("a", c.Voters[0], "a2")
	again, err := c.Client("admin").Submit(c.Context(), c.payment)
	if err != nil || again.Index != c.receipt.Index {
		t.Fatalf("the resend got index %d, want %d: %v", again.Index, c.receipt.Index, err)
	}
}

// awaitForgotten waits until the voters no longer remember the payment's id.
func (c *old) awaitForgotten() {
	reader := c.Client("admin", c.Voters...)
	c.Await(func() error {
		certificate, err := reader.Certificate(c.Context(), client.Freshness{Barrier: true})
		if err == nil && certificate.Forgotten < c.payment.ID.Time() {
			return errors.New("the id is still remembered")
		}
		return err
	})
}
