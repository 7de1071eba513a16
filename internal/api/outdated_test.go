package api_test

import (
	"fmt"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAnOutdatedClusterIsReadAndEndsItsHoldsButPaysOnlyAfterItsUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ThirdRules: true})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	hold := logtest.Must(c.Client("admin").Book(c.Context(), ledger.Hold{From: 1, To: 2, Amount: 5, Timeout: time.Hour}, ""))
	for _, n := range c.Voters {
		n.Stop()
		n.Start(testcluster.AsReleased)
		n.AwaitReady()
	}
	c.MustRun("balance", "2")
	c.AwaitFailure(5, []string{"transfer", "1", "2", "7", "--minor-units", "--timeout", "2s"}, "tally upgrade finish")
	c.MustRun("void", fmt.Sprint(hold.Index), "--by-index")
	c.MustRun("upgrade", "finish")
	c.MustRun("transfer", "1", "2", "7")
	if got := logtest.Must(c.Client("admin").Balance(c.Context(), 2, client.Freshness{Barrier: true})); got.Balance != 7 {
		t.Errorf("the account holds %d", got.Balance)
	}
}

func TestTheLastClusterVersionTakesCommands(t *testing.T) {
	t.Parallel()
	for _, options := range []testcluster.Options{{FifthRules: true}, {SixthRules: true}} {
		t.Run(fmt.Sprint("rules 6: ", options.SixthRules), func(t *testing.T) {
			options.Args = []string{testcluster.AsReleased}
			testcluster.Start(t, options).MustRun("open", "1", "--issuing")
		})
	}
}
