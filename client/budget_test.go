package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/wait"
)

// keepUnderWay has so many commands of a size wait for their receipts, until the total have been submitted.
func (w *world) keepUnderWay(commands, total, size int) {
	data := make([]byte, size)
	var submit func()
	submit = func() {
		if total--; total < 0 {
			return
		}
		began := w.now
		k := &call{ctx: context.Background(), done: func(Receipt, error) {
			w.latencies = append(w.latencies, w.now.Sub(began))
			w.after(0, submit)
		}}
		k.message.Data = data
		if err := w.router.submit(k, w.now); err != nil {
			w.t.Fatal(err)
		}
	}
	for range commands {
		w.after(0, submit)
	}
}

// A real voter does that to a caller who has used up its share.
func TestAVoterThatRefusesWithoutCuttingItsCreditGetsFewCopies(t *testing.T) {
	const commands = 3000
	w := newWorld(t)
	for _, v := range w.voters {
		v.perCommand, v.longestQueue = ms, 100*ms
	}
	w.keepUnderWay(commands, commands, 1000)
	w.run(commands * ms * 5 / 4)
	if len(w.latencies) < commands || w.received() > 4*commands {
		t.Errorf("%d of %d commands were saved, with %d copies", len(w.latencies), commands, w.received())
	}
}

func TestVotersThatWithdrawTheirCreditInTurnGetFewCopiesOfLargeCommands(t *testing.T) {
	const commands = 200
	w := newWorld(t)
	for _, v := range w.voters {
		v.perCommand, v.longestQueue = 80*ms, time.Hour
	}
	for i := range 100 {
		w.after(time.Duration(i)*300*ms, func() {
			seat := w.router.home.seat
			w.grant(seat, 0)
			w.after(50*ms, func() { w.grant(seat, unrationed) })
		})
	}
	w.keepUnderWay(32, commands, 1e6)
	w.run(30 * time.Second)
	if len(w.latencies) < commands || w.received() > commands*12/10 {
		t.Errorf("%d of %d commands were saved, with %d copies", len(w.latencies), commands, w.received())
	}
}

func TestAFailoverMovesAWholeBacklogAtOnce(t *testing.T) {
	for name, perSecond := range map[string]int{"a client that was quiet": 10, "a busy client": 20_000} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.load(perSecond, time.Second)
			w.run(100 * ms)
			w.latencies = nil
			backlog := max(perSecond/4, 900)
			w.keepUnderWay(backlog, backlog, 0)
			w.kill(near, time.Hour)
			w.run(time.Second)
			if w.wantWorstUnder(27 * ms); len(w.latencies) < backlog {
				t.Errorf("%d of %d commands were saved", len(w.latencies), backlog)
			}
		})
	}
}

func TestALargeCommandOutlastsASpentBudget(t *testing.T) {
	w := newWorld(t)
	w.router.budget.needless(1 << 30)
	w.keepUnderWay(8, 8, 1e6)
	w.kill(near, time.Hour)
	w.run(time.Second)
	if w.wantWorstUnder(150 * ms); len(w.latencies) < 8 {
		t.Errorf("%d of 8 commands were saved", len(w.latencies))
	}
}

// raceMany runs reads of three nodes, so many at once, and returns how many each node was asked. A node takes its delay to answer.
func raceMany(t *testing.T, atOnce, each int, delays [3]time.Duration) (asked [3]int64, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		r, began := &Reader{life: t.Context(), trust: new(Trust)}, time.Now()
		var counts [3]atomic.Int64
		read := func(ctx context.Context, n *node) (none struct{}, _ error) {
			place := len(n.address)
			if counts[place].Add(1); !wait.Sleep(ctx, delays[place]) {
				return none, ctx.Err()
			}
			r.noteAnswer(20 << 10)
			return none, nil
		}
		var readers sync.WaitGroup
		for range atOnce {
			readers.Go(func() {
				for range each {
					if _, _, err := race(t.Context(), r, course{targets: []target{{}, {address: "b"}, {address: "cc"}}}, read); err != nil {
						t.Error(err)
					}
				}
			})
		}
		readers.Wait()
		asked, took = [3]int64{counts[0].Load(), counts[1].Load(), counts[2].Load()}, time.Since(began)
	})
	return asked, took
}

func TestReadsOfNodesThatAreAllBusyAreSeldomHedged(t *testing.T) {
	if asked, _ := raceMany(t, 50, 100, [3]time.Duration{time.Second, time.Second, time.Second}); asked[1]+asked[2] > asked[0]/4 {
		t.Errorf("the nodes were asked %v times", asked)
	}
}

func TestEveryReadOfASilentNodeIsHedgedAtOnce(t *testing.T) {
	if _, took := raceMany(t, 500, 1, [3]time.Duration{time.Hour, ms, ms}); took > readHedgeDelay+ms {
		t.Errorf("the reads took %v", took)
	}
}
