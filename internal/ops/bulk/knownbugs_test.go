//go:build knownbugs

package bulk

import (
	"context"
	"testing"
	"testing/synctest"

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
