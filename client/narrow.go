package client

import (
	"slices"
	"time"
)

// A voter that says that requests are arriving slowly is not judged, since the client's own line may be the cause.
// But it may be the path to that voter alone. So now and then a request's worth of a long backlog is copied to
// another voter. If those get through many times faster, the line has room, and the first voter is benched.
// So many copies would double a request's time on a full line, so a small sample has to get through quickly first.
const (
	// slowPathAfter is how long a voter that is receiving may give no receipt before its path is tested.
	slowPathAfter = 250 * time.Millisecond
	// pathTestEvery keeps the copies a small part of what a full line carries.
	pathTestEvery = time.Minute
	// pathTestBacklog is the least backlog, in requests, that is worth the copies.
	pathTestBacklog = 4
	// pathGain is more than a line that two connections share could give to one of them.
	pathGain = 4
	// A line that carries pathSample bytes within pathSampleTime carries a request and its copy in 8 s.
	pathSample     = maxRequest / 16
	pathSampleTime = 250 * time.Millisecond
)

// pathTest is a race of home's oldest commands at another voter.
type pathTest struct {
	of      *route
	sample  bool
	calls   []*call   // those that have no receipt yet
	since   time.Time // home's silence began
	started time.Time
	took    time.Duration // zero until all have their receipts
}

// receiving notes a voter's word that a request is arriving slowly.
func (r *router) receiving(from *route, now time.Time) {
	if from.narrow = from.narrow && from != r.home; !from.narrow {
		r.lineFull = now.Add(lineFullFor)
	}
}

// testPath starts, or judges, a test of the path to home.
func (r *router) testPath(now time.Time) {
	t, home := &r.path, r.home
	if t.of != home || home.served.After(t.started) {
		if t.took > 0 { // The copies won, if not by enough, so the line has room for more.
			t.started = now.Add(pingInterval - pathTestEvery)
		}
		t.of, t.calls, t.took = nil, nil, 0
		if now.Sub(t.started) >= pathTestEvery {
			r.startPathTest(pathSample, now)
		}
		return
	}
	t.calls = slices.DeleteFunc(t.calls, func(k *call) bool { return k.saved })
	if len(t.calls) == 0 && t.sample {
		t.of = nil
		if now.Sub(t.started) <= pathSampleTime {
			t.started = now.Add(pingInterval - pathTestEvery)
			r.startPathTest(maxRequest, now)
		}
		return
	}
	if len(t.calls) == 0 && t.took == 0 {
		t.took = now.Sub(t.started)
	}
	if t.took > 0 && now.Sub(t.since) > pathGain*t.took {
		r.path, r.lineFull, home.narrow = pathTest{}, time.Time{}, true
		r.bench(home, now)
	}
}

func (r *router) startPathTest(bytes int, now time.Time) {
	oldest := r.home.oldestWanted()
	if oldest == nil || r.bytes < pathTestBacklog*maxRequest {
		return
	}
	since, spare := latest(oldest.sent, r.home.served), r.spare(oldest.call, now)
	if now.Sub(since) < slowPathAfter || spare == nil || spare.isBenched() {
		return
	}
	var calls []*call
	size := 0
	for _, f := range r.home.flights {
		if size >= bytes {
			break
		}
		if !f.answered && !f.call.finished && f.call.copies[spare.seat] == nil {
			calls, size = append(calls, f.call), size+f.call.size()+commandOverhead
		}
	}
	if size < bytes || r.bytes < pathTestBacklog*size || spare.inFlight+len(calls) > spare.credit ||
		!r.budget.spare(size+(len(calls)-1)*copyOverhead, r.backlog(), now) {
		r.path.started = now.Add(slowPathAfter - pathTestEvery) // so as not to walk them on every tick
		return
	}
	for _, k := range calls {
		r.hedged++
		spare.send(k, now)
	}
	r.path = pathTest{of: r.home, sample: bytes == pathSample, calls: calls, since: since, started: now}
}
