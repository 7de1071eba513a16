package client

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/testing/kit/logtest"
)

func TestAStreamGivesEachNodeATurnHoweverLongItsCallerTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Reader{trust: logtest.Must(NewTrust(logtest.New("headway").Genesis))}
		h, tried := newHeadway(), map[int32]bool{}
		time.Sleep(2 * tailStandstill)
		for ; h.judge(r) == nil; time.Sleep(movementsPoll) {
			tried[r.favourite.Load()] = true
		}
		if len(tried) != len(r.candidates()) {
			t.Errorf("it gave up after %d of %d nodes", len(tried), len(r.candidates()))
		}
	})
}
