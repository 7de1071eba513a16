package replica

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/machine"
)

// AlarmStuck stands while a call into the state machine has taken too long. Close waits for that call.
const AlarmStuck = "machine_stuck"

const (
	alarmQueryPanic = "query_panicked"
	alarmFaulty     = "machine_faulty"
	alarmOverlong   = "result_too_long"
)

const (
	defaultPatience = 5 * time.Second
	// The alarm of a single mishap lasts this many times the patience, which makes ten minutes.
	mishapLasts = 120
)

// watch notices a state machine that does not return, and a dispute that does not end.
type watch struct {
	// busy is one more than the index that is being applied, or zero. It is all that an entry pays for being watched.
	busy atomic.Uint64
	// stuck refuses all reads, and stuckQuery only queries.
	stuck, stuckQuery atomic.Pointer[error]

	mu      sync.Mutex
	calls   map[*call]struct{}   // any other calls into the machine that have yet to return
	mishaps map[string]time.Time // when each alarm was last raised
}

// callKind is what a call holds up.
type callKind bool

const (
	stateCall callKind = false
	queryCall callKind = true
)

type call struct {
	kind  callKind
	what  string
	slack int64
	looks int64 // that have found it under way
}

// looksPerPatience counts time in the watch's own looks, so that a pause of the whole process is not held against the machine.
const looksPerPatience = 5

// slackFor is how many times the patience a call may take that reads a whole state of this size.
func slackFor(bytes int64) int64 { return 6 + bytes/(16<<20) }

// call watches a call into the machine, which may take slack times the patience, until the caller says that it has returned.
func (w *watch) call(kind callKind, what string, slack int64) (returned func()) {
	c := &call{kind: kind, what: what, slack: slack}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.calls == nil {
		w.calls = map[*call]struct{}{}
	}
	w.calls[c] = struct{}{}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.calls, c)
	}
}

// newMachine makes a state machine in its first state.
func (r *Replica) newMachine(kind callKind) machine.Machine {
	defer r.watch.call(kind, "the function that makes it", slackFor(0))()
	return r.cfg.Machine(r.cfg.Genesis.Issuer)
}

// watchSnapshot is a state.Applier's Watch.
func (r *Replica) watchSnapshot(kind callKind) func(method string, bytes int64) func() {
	return func(method string, bytes int64) func() { return r.watch.call(kind, method, slackFor(bytes)) }
}

// overdue names a call of each kind that has taken too long.
func (w *watch) overdue() map[callKind]string {
	w.mu.Lock()
	defer w.mu.Unlock()
	found := map[callKind]string{}
	for c := range w.calls {
		if c.looks++; c.looks > c.slack*looksPerPatience {
			found[c.kind] = "in " + c.what
		}
	}
	return found
}

func (r *Replica) patience() time.Duration { return cmp.Or(r.cfg.Patience, defaultPatience) }

func (w *watch) run(ctx context.Context, r *Replica) {
	var seen uint64
	var looks int
	for wait.Tick(ctx, r.patience()/looksPerPatience) {
		overdue := w.overdue()
		if busy := w.busy.Load(); busy == 0 || busy != seen {
			seen, looks = busy, 0
		} else if looks++; looks >= looksPerPatience {
			overdue[stateCall] = fmt.Sprintf("at entry %d", busy-1)
		}
		w.noteStuck(r, overdue)
		w.clearMishaps(r, mishapLasts*r.patience())
		if s := r.state.Load(); s != nil {
			s.judgeDispute(r.patience() / 2)
		}
	}
}

func (w *watch) noteStuck(r *Replica, overdue map[callKind]string) {
	const lead = "the state machine does not return, "
	was := w.stuck.Load() != nil || w.stuckQuery.Load() != nil
	for kind, stuck := range map[callKind]*atomic.Pointer[error]{stateCall: &w.stuck, queryCall: &w.stuckQuery} {
		if where, found := overdue[kind]; found {
			stuck.Store(new(fmt.Errorf("%w: %s%s", ErrNotReady, lead, where)))
		} else {
			stuck.Store(nil)
		}
	}
	switch where := cmp.Or(overdue[stateCall], overdue[queryCall]); {
	case where == "" && was:
		r.cfg.Alarms.Clear(AlarmStuck)
	case where != "" && !was:
		stacks := make([]byte, 256<<10)
		r.cfg.Logger.Error("the state machine is stuck", "where", where, "stacks", string(stacks[:runtime.Stack(stacks, true)]))
		r.cfg.Alarms.Raise(AlarmStuck, lead+where, "The node's log shows which of its methods hangs. If it is Apply, every node stops at this entry: mend the state machine, and restart with that build.")
	}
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

func (r *Replica) reportPrefetch(value any) {
	r.cfg.Logger.Error("the state machine panicked in Prefetch", "panic", value, "stack", string(debug.Stack()))
	r.watch.mishap(r, alarmFaulty, fmt.Sprintf("the state machine panicked in Prefetch: %v", value),
		"The node goes on without Prefetch, and so perhaps more slowly. Mend the state machine; the node's log has the stack.")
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
