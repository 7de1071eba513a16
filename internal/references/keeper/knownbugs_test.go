//go:build knownbugs

package keeper_test

import (
	"context"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestASearchThatWasUnderWayAtTwoFaultsStopsNoOtherCommand(t *testing.T) {
	p := startPayer(t, testcluster.Options{})
	maker, lost, lacking := p.Voters[0], p.Voters[1], p.Voters[2]
	p.pay(300, p.Voters...)
	sender := p.ClientOnlyOf("admin", maker, false)
	logtest.Must(sender.Submit(p.Context(), client.LedgerCommand(p.bill(0), "")))
	lost.Pause()
	lacking.Pause()
	ctx, cancel := context.WithTimeout(p.Context(), time.Second)
	defer cancel()
	_, _ = sender.Submit(ctx, client.LedgerCommand(p.bill(1), "")) // No quorum answers.
	sender.Close()
	lost.Kill()
	lacking.Kill()
	lacking.LoseRuns()
	lacking.Start()
	if out := p.Run("transfer", "1", "2", "10", "--timeout", "20s"); out.Code != 0 {
		knownbugs.Show(t, "a transfer with no reference ends with the code %d: %s", out.Code, out.Stderr)
	}
}
