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
