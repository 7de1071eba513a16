//go:build knownbugs

package bulk

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/client"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

// blank answers every query with zeros, as two voters that give the same false answer might.
type blank struct{ *world }

func (b blank) Query(ctx context.Context, query []byte, fresh client.Freshness) (client.Answer, error) {
	answer, err := b.world.Query(ctx, query, fresh)
	answer.Data = make([]byte, len(answer.Data))
	return answer, err
}

func TestAFalseAnswerRepeatsNoPaymentThatLacksANote(t *testing.T) {
	w := newWorld(t, 3)
	w.must(pay(1, 2, 7))
	w.begin(newest, nil)
	if _, err := through(blank{w}, w.job("may", "1,2,7")).Run(t.Context()); len(w.paid[2]) != 1 {
		knownbugs.Show(t, "the bill was paid %d times, and the job ended with %v", len(w.paid[2]), err)
	}
	for seed := range *stories {
		synctest.Test(t, func(t *testing.T) {
			for _, wrong := range tell(t, seed, true) {
				knownbugs.Show(t, "story %d: %s", seed, wrong)
			}
		})
	}
}

// outpaced has the owner make more payments during each query than the ledger keeps notes of.
type outpaced struct{ *world }

func (o outpaced) Query(ctx context.Context, query []byte, fresh client.Freshness) (client.Answer, error) {
	defer o.flood(300)
	time.Sleep(time.Second)
	return o.world.Query(ctx, query, fresh)
}

func TestARunOutlastsNotesThatAreForgottenWhileItCompares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, newest)
		w.begin(newest, map[string]uint64{"payments": 128})
		w.must(pay(1, 2, 100))
		if s, err := through(outpaced{w}, w.job("may", strings.Repeat("2,3,1 ", 100))).Run(t.Context()); err != nil {
			knownbugs.Show(t, "it stops after %d lines: %v", s.Booked, err)
		}
	})
}

func TestAnyLaterWordStopsASenderThatWaitsForItsFirstBarrier(t *testing.T) {
	for word, say := range map[string]func(*world){
		"a corrected file":          func(w *world) { w.want(w.job("may", "1,2,1"), "ok, 1 booked") },
		"a close from a slow clock": func(w *world) { w.must(ledger.CloseBatch{Batch: "may"}) },
	} {
		w, now := newWorld(t, newest), time.Now()
		w.interrupt(w.job("may", "1,2,1 1,3,50"), 1)
		j := through(dated{w, now.Add(-time.Second), now.Add(time.Second)}, w.job("may", "1,2,1 1,3,50"))
		j.Started = now
		say(w)
		if _, err := j.Run(t.Context()); len(w.paid[3]) > 0 {
			knownbugs.Show(t, "after %s the earlier sender pays, and ends with %v", word, err)
		}
	}
}

func TestAnUnpaidLineDoesNotPassForAPaidOneAmidOtherEdits(t *testing.T) {
	w := newWorld(t, newest)
	w.must(pay(1, 2, 10))
	w.want(w.job("rent", "2,3,6,,,,,January 2,3,6,,,,,February"), "1 refused")
	w.must(pay(1, 2, 100))
	if _, err := w.job("rent", "2,3,6,,,,,February 2,4,1").Run(t.Context()); err == nil && len(w.paid[3]) < 2 {
		knownbugs.Show(t, "the batch is finished, and February is not paid")
	}
}
