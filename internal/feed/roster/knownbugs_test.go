//go:build knownbugs

package roster

import (
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

func TestASlowRelayCannotEndItsPenaltyByGoingAway(t *testing.T) {
	o := newOffice(30)
	slow := o.Members[10]
	o.complainOf(slow.Name, false)
	o.follow(time.Minute)
	o.dead[slow.Name] = true
	o.follow(2 * Silence)
	clear(o.dead)
	o.Asked(o.now, slow)
	if o.follow(3 * Silence); len(o.with(Relay)) == 30 {
		knownbugs.Show(t, "it is a relay again, with eight minutes of its penalty left")
	}
}
