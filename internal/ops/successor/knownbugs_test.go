//go:build knownbugs

package successor_test

import (
	"errors"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

func TestTheRawBytesOfAPostOfALostOlderHoldPayNoOtherHold(t *testing.T) {
	d, _, reused := reuseAHoldsIndex(t)
	_, err := d.Client("admin").Submit(d.Context(), client.NewCommand(ledger.Post{Hold: ledger.HoldID{Index: reused}, Amount: 7}.Encode(), nil))
	if d.balance(d.Voters[0], d.submit(pay(1))) != 1 {
		knownbugs.Show(t, "the post of hold %d, which was for account 2, has paid account 1", reused)
	} else if err != nil && !errors.Is(err, client.ErrInvalid) {
		t.Fatal(err)
	}
}

func TestASuccessorsRotationDoesNotWaitForTheLostVotersNotaries(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.MustRun("credentials", "delegate", "--dir", d.Dir)
	d.submit(pay(1), d.Voters...)
	lost := d.Notaries[1].Name
	d.Voters[0].Stop()
	d.foundOnTheFirstVoter()
	d.MustRun("credentials", "rotate-ca", "begin", "--dir", d.Dir, "--timeout", "1m")
	if out := d.Run("credentials", "rotate-ca", "finish", "--dir", d.Dir); out.Code != 0 && strings.Contains(out.Stderr, lost) {
		knownbugs.Show(t, "%s", out.Stderr)
	}
}
