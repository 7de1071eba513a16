//go:build knownbugs

package bulk

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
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

// killedAtClose sends nothing after it has closed the batch.
type killedAtClose struct {
	*world
	kill   context.CancelFunc
	closed bool
}

func (k *killedAtClose) SubmitAsync(ctx context.Context, c client.Command, done func(client.Receipt, error)) error {
	if k.closed {
		k.kill()
		return context.Canceled
	}
	k.closed = bytes.Equal(c.Data, ledger.CloseBatch{Batch: "may"}.Encode())
	return k.world.SubmitAsync(ctx, c, done)
}

func TestASenderThatIsKilledAsItTakesOverLeavesTheBatchOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 4)
		first := through(paced{w}, w.job("may", "1,3,5 "+long))
		go func() { _, _ = first.Run(t.Context()) }() // It is taken over.
		time.Sleep(10*time.Second + time.Millisecond)
		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		_, ended := through(&killedAtClose{world: w, kill: kill}, w.job("may", "1,3,6 "+long)).Run(ctx)
		time.Sleep(time.Hour)
		open := logtest.Must(w.job("may", long).listBatches(t.Context(), ledger.OpenBatchesQuery(0)))
		if paid := len(w.paid[2]); len(open) == 0 && paid < 100 {
			knownbugs.Show(t, "%d of 100 lines are paid, and no batch is listed after a sender ended with %v", paid, ended)
		}
	})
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
