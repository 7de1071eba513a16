package consensus

import (
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
)

func TestAStatusThatWasHeldUpDoesNotSetTheTimeBack(t *testing.T) {
	const second, now = 1000, logtest.Start
	for name, tc := range map[string]struct {
		own, peer, want int64
		waited          time.Duration
	}{
		"a while on its way":       {now, now - second, now - second, time.Second},
		"two horizons on its way":  {now, now - 120*second, 0, 2 * time.Minute},
		"the peer's clock is slow": {now, now - 120*second, now - 120*second, 0},
		"only the echo was slow":   {now, now, now, 2 * time.Minute},
	} {
		log := logtest.New("clocks")
		c, _ := unproven(log)
		at := Clock{Mono: time.Hour, Wall: tc.own}
		c.Receive(at, log.Membership.Seats[1].Identity, &Status{Run: 8, Wall: tc.peer, EchoRun: c.journal.run, Echo: at.Mono})
		c.Receive(at, log.Membership.Seats[1].Identity, &Status{Run: 7, Wall: tc.peer, EchoRun: c.journal.run, Echo: at.Mono - tc.waited - time.Second, Held: time.Second})
		if got := c.currentTime(); got != tc.want {
			t.Errorf("%s: the current time is %d, not %d", name, got, tc.want)
		}
	}
}
