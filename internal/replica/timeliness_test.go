package replica_test

import (
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestACommandThatEndsAnOutageOrAQuietSpellIsNotDatedBeforeIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	admin := c.Client("admin")
	for name, tc := range map[string]struct{ begin, end func(*testcluster.Node) }{
		"a quiet spell": {func(*testcluster.Node) {}, func(*testcluster.Node) {}},
		"a pause":       {(*testcluster.Node).Pause, (*testcluster.Node).Resume},
		"a crash":       {(*testcluster.Node).Kill, func(n *testcluster.Node) { n.Start() }},
	} {
		logtest.Must(admin.Submit(c.Context(), client.LedgerCommand(ledger.Open{}, "")))
		for _, n := range c.Voters[1:] {
			tc.begin(n)
		}
		time.Sleep(2500 * time.Millisecond) // The first voter still takes commands.
		sent, saved := time.Now(), make([]client.Receipt, 8)
		var burst sync.WaitGroup
		for i := range saved {
			burst.Go(func() { saved[i] = logtest.Must(admin.Submit(c.Context(), client.LedgerCommand(ledger.Open{}, ""))) })
		}
		time.Sleep(100 * time.Millisecond)
		for _, n := range c.Voters[1:] {
			tc.end(n)
		}
		burst.Wait()
		for _, receipt := range saved {
			if early := sent.Sub(time.UnixMilli(logtest.Must(admin.AwaitResult(c.Context(), receipt.Index)).Stamp.Time)); early > 2*time.Second {
				t.Errorf("after %s, entry %d is dated %v before it was sent", name, receipt.Index, early)
			}
		}
		c.AwaitVoting()
	}
}
