package bulk

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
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

func TestAFileThatIsWhollyPaidStopsAnEarlierSenderOfALongerOne(t *testing.T) {
	w := start(t)
	w.want(w.job("may", "1,2,1"), "ok, 1 booked")
	later := func() { w.want(w.job("may", "1,2,1"), ErrSentBefore.Error()) }
	w.want(through(&beside{w, 1, later}, w.job("may", "1,2,1 1,3,50")), "taken over")
	w.wantPaid(3, 0)
	w.want(w.job("may", "1,2,1 1,3,50"), "ok, 2 booked")
}

// dated gives every entry the times of one close. Log time is an hour ahead of the sender's clock.
type dated struct {
	*world
	id, logged time.Time
}

func (d dated) Entry(ctx context.Context, index uint64, fresh client.Freshness) (client.Found, error) {
	found, err := d.world.Entry(ctx, index, fresh)
	found.Entry.ID, found.Verified.LogTime = verify.NewID(d.id.UnixMilli(), [10]byte{}), time.Now().Add(time.Hour)
	return found, err
}

func (d dated) AwaitResult(context.Context, uint64) (found client.Found, _ error) {
	found.Stamp = &verify.Stamp{Time: d.logged.Add(time.Hour).UnixMilli()}
	return found, nil
}

func TestACloseStopsASenderThatWaitsForItsFirstBarrierAndNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		id, logged time.Duration // after the sender's start
		want       string
	}{
		{2 * time.Second, 2 * time.Second, "taken over"},
		{time.Millisecond, -200 * time.Millisecond, "taken over"}, // Log time lags.
		{0, 0, "ok, 2 booked"},                                    // A script sends it again at once.
		{-time.Millisecond, 4 * time.Second, "ok, 2 booked"},      // The same while log time stands still.
		{30 * time.Second, -2 * time.Second, "ok, 2 booked"},      // The closer's clock is ahead.
	} {
		synctest.Test(t, func(t *testing.T) {
			w, now := newWorld(t, newest), time.Now()
			w.interrupt(w.job("may", "1,2,1 1,2,2"), 1)
			j := through(dated{w, now.Add(c.id), now.Add(c.logged)}, w.job("may", "1,2,1 1,2,2"))
			j.Started = now
			w.must(ledger.CloseBatch{Batch: "may"})
			time.Sleep(4 * time.Second)
			w.want(j, c.want)
		})
	}
}

func TestAFileThatIsWhollyPaidLeavesACloseForAStalledSenderToFind(t *testing.T) {
	w, now := newWorld(t, newest), time.Now()
	w.interrupt(w.job("may", "1,2,1 1,2,2"), 1)
	stalled := through(dated{w, now.Add(time.Hour), now.Add(time.Hour)}, w.job("may", "1,2,1 1,2,2"))
	stalled.Started = now
	w.must(ledger.CloseBatch{Batch: "may"})
	w.want(w.job("may", "1,2,1"), ErrSentBefore.Error())
	w.want(stalled, "taken over")
}

func TestAFileThatIsWhollyPaidStopsAnEarlierSenderAfterACloseToo(t *testing.T) {
	w := start(t)
	w.interrupt(w.job("may", "1,2,1 1,3,50"), 1)
	w.must(ledger.CloseBatch{Batch: "may"})
	later := func() { w.want(w.job("may", "1,2,1"), ErrSentBefore.Error()) }
	w.want(through(&beside{w, 1, later}, w.job("may", "1,2,1 1,3,50")), "taken over")
	w.wantPaid(3, 0)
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
			t.Errorf("%d of 100 lines are paid, and no batch is listed after a sender ended with %v", paid, ended)
		}
		w.want(w.job("may", "1,3,5 "+long), "ok, 101 booked")
		if open := logtest.Must(w.job("may", long).listBatches(t.Context(), ledger.OpenBatchesQuery(0))); len(open) > 0 {
			t.Errorf("once it is finished, %v are listed", open)
		}
	})
}
