package bulk

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/client"
	"tally/ledger"
)

// paced takes a second to send each command.
type paced struct{ *world }

func (p paced) SubmitAsync(ctx context.Context, c client.Command, done func(client.Receipt, error)) error {
	time.Sleep(time.Second)
	return p.world.SubmitAsync(ctx, c, done)
}

// amongRivals runs a test under each version that has batches. Its start begins a sender that must be stopped, and lets it run for a while.
func amongRivals(t *testing.T, test func(w *world, start func(rows string))) {
	t.Parallel()
	for _, version := range []uint64{4, newest} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, version)
			var senders sync.WaitGroup
			defer senders.Wait()
			test(w, func(rows string) {
				j := through(paced{w}, w.job("may", rows))
				senders.Go(func() {
					if s, err := j.Run(t.Context()); !errors.Is(err, ErrTakenOver) || s.Done == s.Commands {
						t.Errorf("under version %d a sender ends with %+v, %v", version, s, err)
					}
				})
				time.Sleep(10*time.Second + time.Millisecond)
			})
		})
	}
}

var long = strings.Repeat("1,2,1 ", 100)

func TestACloseStopsASenderThatWasWaiting(t *testing.T) {
	amongRivals(t, func(w *world, start func(string)) {
		start(long)
		start(long)
		w.must(ledger.CloseBatch{Batch: "may"})
	})
}

func TestACorrectedFileTakesOverFromSendersThatAreMoving(t *testing.T) {
	amongRivals(t, func(w *world, start func(string)) {
		start(long + "1,5,50")
		start(long + "1,5,50")
		w.want(through(paced{w}, w.job("may", long+"1,3,50")), "ok, 101 booked")
		w.wantPaid(5, 0)
	})
}

func TestAStopOrCorrectionWinsOverARunThatIsAboutToBegin(t *testing.T) {
	t.Parallel()
	for _, decide := range []func(*world){
		func(w *world) { w.must(ledger.CloseBatch{Batch: "may"}) },
		func(w *world) { w.want(w.job("may", "1,2,1 1,999,2"), "1 refused") },
	} {
		w := newWorld(t, newest)
		w.interrupt(w.job("may", "1,2,1 1,2,2"), 1)
		w.want(through(&beside{w, 1, func() { decide(w) }}, w.job("may", "1,2,1 1,2,2")), "taken over")
		w.wantPaid(2, 1)
		w.want(w.job("may", "1,2,1 1,2,2"), "ok, 2 booked")
	}
}

func TestARefusedFileLeavesAnInterruptedBatchOpen(t *testing.T) {
	amongRivals(t, func(w *world, _ func(string)) {
		w.interrupt(w.job("may", "1,3,5 "+long), 9)
		w.refuseAndFinish()
	})
}

func TestARefusedFileStopsTheSendersAndLeavesTheirBatchOpen(t *testing.T) {
	amongRivals(t, func(w *world, start func(string)) {
		start("1,3,5 " + long)
		start("1,3,5 " + long)
		w.refuseAndFinish()
	})
}

// refuseAndFinish sends a file whose paid first line has changed, and much later the right one.
func (w *world) refuseAndFinish() {
	j := w.job("may", "1,3,6 "+long)
	w.want(j, ErrChanged.Error())
	time.Sleep(time.Hour)
	if open, err := j.listBatches(w.t.Context(), ledger.OpenBatchesQuery(0)); len(open) != 1 {
		w.t.Errorf("under version %d the open batches are %v, %v", w.terms.Version, open, err)
	}
	w.want(w.job("may", "1,3,5 "+long), "ok, 101 booked")
	w.wantPaid(2, 100)
}
