//go:build knownbugs

package bulk

import (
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
