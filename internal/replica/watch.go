package replica

import (
	"cmp"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/machine"
)

const (
	alarmStuck      = "machine_stuck"
	alarmQueryPanic = "query_panicked"
	alarmOverlong   = "result_too_long"
)

const (
	defaultPatience = 5 * time.Second
	// The alarm of a single mishap lasts this many times the patience, which makes ten minutes.
	mishapLasts = 120
)

// watch notices a state machine that does not return, and a dispute that does not end.
type watch struct {
	// busy is one more than the index that is being applied, or zero.
	busy  atomic.Uint64
	stuck atomic.Pointer[error]

	mu      sync.Mutex
	mishaps map[string]time.Time // when each alarm was last raised
}

func (w *watch) run(r *Replica) {
	patience := cmp.Or(r.cfg.Patience, defaultPatience)
	var seen uint64
	var since time.Time
	for wait.Tick(r.life, patience/5) {
		busy := w.busy.Load()
		switch {
		case busy == 0 || busy != seen:
			seen, since = busy, time.Now()
			if w.stuck.Swap(nil) != nil {
				r.cfg.Alarms.Clear(alarmStuck)
			}
		case time.Since(since) >= patience && w.stuck.Load() == nil:
			w.reportStuck(r, busy-1)
		}
		w.clearMishaps(r, mishapLasts*patience)
		if s := r.state.Load(); s != nil {
			s.judgeDispute(patience / 2)
		}
	}
}

func (w *watch) reportStuck(r *Replica, index uint64) {
	detail := fmt.Sprintf("the state machine does not return, at entry %d", index)
	w.stuck.Store(new(fmt.Errorf("%w: %s", ErrNotReady, detail)))
	stacks := make([]byte, 256<<10)
	r.cfg.Logger.Error("the state machine is stuck", "index", index, "stacks", string(stacks[:runtime.Stack(stacks, true)]))
	r.cfg.Alarms.Raise(alarmStuck, detail, "The node's log shows whether Apply, Snapshot or a Query hangs. If it is Apply, every node stops at this entry: mend the state machine, and restart with that build.")
}

// mishap raises an alarm that clears by itself, and reports whether it was clear before.
func (w *watch) mishap(r *Replica, code, detail, action string) (first bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mishaps == nil {
		w.mishaps = map[string]time.Time{}
	}
	_, raised := w.mishaps[code]
	w.mishaps[code] = time.Now()
	r.cfg.Alarms.Raise(code, detail, action)
	return !raised
}

func (w *watch) clearMishaps(r *Replica, after time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for code, at := range w.mishaps {
		if time.Since(at) > after {
			delete(w.mishaps, code)
			r.cfg.Alarms.Clear(code)
		}
	}
}

func (r *Replica) reportOverlong(index uint64, length int) {
	r.watch.mishap(r, alarmOverlong, fmt.Sprintf("the result of entry %d has %d bytes, and the limit is %d", index, length, machine.MaxResult),
		"The command took effect, but its result is lost. Have the state machine give shorter results, and the rest through a query.")
}

// timer sums up one kind of work.
type timer struct{ count, nanos atomic.Int64 }

func (t *timer) add(started time.Time) {
	t.count.Add(1)
	t.nanos.Add(int64(time.Since(started)))
}

// Time is the sum of one kind of work.
type Time struct {
	Work  string
	Count int64
	Total time.Duration
}

// times are where the state machine's time goes. Commands wait for apply, which includes freeze.
type times struct{ apply, query, freeze, hash, snapshot timer }

func (t *times) list() []Time {
	read := func(work string, t *timer) Time { return Time{work, t.count.Load(), time.Duration(t.nanos.Load())} }
	return []Time{read("apply", &t.apply), read("query", &t.query), read("freeze", &t.freeze), read("hash", &t.hash), read("snapshot", &t.snapshot)}
}
