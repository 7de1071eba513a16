package client

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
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

func TestOneNodesWordThatAnEntryIsOwedEndsNoStream(t *testing.T) {
	for name, lasting := range map[string]bool{"once": false, "always": true} {
		synctest.Test(t, func(t *testing.T) {
			r, h := &Reader{trust: logtest.Must(NewTrust(logtest.New("headway").Genesis))}, newHeadway()
			answer := balanceAnswer{Balance: Balance{Proved: &ProvedAccount{Index: 7}}, certificate: &verify.Certificate{}}
			answer.Last, answer.certificate.Size = 7, 9
			var err error
			for began := time.Now(); err == nil && time.Since(began) < 3*tailStandstill; time.Sleep(movementsPoll) {
				answer.certificate.Slot++
				h.note(answer)
				if err = h.judge(r); !lasting {
					answer.Last = 3
				}
			}
			if (err != nil) != lasting {
				t.Errorf("said %s: %v", name, err)
			}
		})
	}
}
