package node_test

import (
	"testing"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAResendAfterARestartOfAllIsNotSavedAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	command := client.LedgerCommand(ledger.Open{Account: 1}, "")
	first := logtest.Must(c.Client("admin").Submit(c.Context(), command))
	c.AwaitVoting()
	for _, n := range c.Voters {
		n.Stop()
	}
	for _, n := range c.Voters {
		n.Start()
	}
	c.AwaitVoting()
	if again, err := c.Client("admin").Submit(c.Context(), command); err != nil || again.Index != first.Index {
		t.Fatalf("it is at index %d, and was at %d: %v", again.Index, first.Index, err)
	}
}
