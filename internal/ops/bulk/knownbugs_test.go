//go:build knownbugs

package bulk

import (
	"slices"
	"testing"

	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

// The lines of a wave reach the log in any order, and another sender's may come between them.
func TestNoDebitOvertakesAnotherWhileASecondSenderTakesTheMoney(t *testing.T) {
	p := overtake(t)
	if code := codeOf(p.outcomes[0].receipt); code != ledger.OK {
		knownbugs.Show(t, "the second line is booked, and the first is %v", code)
	}
}

// Each of them might be booked, and so is held against the funds. A long file of them outlasts its ids.
func TestDebitsThatAreRefusedForTheirPayeesTravelTogetherOnASmallFloat(t *testing.T) {
	commands := slices.Repeat([]ledger.Command{ledger.Transfer{From: 1, To: 7, Amount: 1}}, 100)
	if waves := wantFileOrder(t, 0, accountWith(1), commands); len(waves) > 2 {
		knownbugs.Show(t, "100 lines take %d waves", len(waves))
	}
}
