package consensus

import (
	"testing"
	"time"

	"tally/verify"
)

// A successor that gives up what lies past a gap keeps the votes before it.
func TestAPeerThatMayHaveAGapHasForgottenNoID(t *testing.T) {
	own := &link{tail: verify.Tail{Forgotten: 7}, order: order{next: Position{Slot: 9}}}
	for behind, want := range map[bool]int64{false: 7, true: 0} {
		var e expiry
		for sent := range time.Duration(10) {
			e.hear(&Status{Run: 1, Sent: sent, Certified: own.order.next, ApplyingBehind: behind}, own)
		}
		if e.boundary != want {
			t.Errorf("behind: %v, and it has forgotten the ids up to %d", behind, e.boundary)
		}
	}
}
