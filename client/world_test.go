package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

const ms = time.Millisecond

// world drives a router against modelled voters, on a clock of its own.
type world struct {
	t      *testing.T
	start  time.Time
	now    time.Time
	events []event
	router *router
	voters [verify.Seats]*modelVoter
	due    time.Time
	leader int // a seat, or -1 if the voters name none

	latencies []time.Duration
	rejected  int // by the router, as ErrFull
	homes     []int
	ticks     int
	writes    int
	logged    func(*tallyv1.Command) // if set, it is told of each copy as a voter commits it
	tickLag   func() time.Duration   // if set, each tick comes that late
	serial    uint64
	process   *process // if set, it has the clock
}

type event struct {
	at time.Time
	do func()
}

// modelVoter answers after its commit time, unless a fault says otherwise.
type modelVoter struct {
	roundTrip, commit time.Duration
	stalledUntil      time.Time // it commits nothing before this
	pausedUntil       time.Time // it sends nothing before this
	unavailable       bool
	perCommand        time.Duration // if set, it works through a queue, and is full when that reaches longestQueue
	longestQueue      time.Duration
	busyUntil         time.Time
	falters           bool
	expectsNothing    bool
	credit            *int // nil for plenty
	creditOnceFull    *int // if set, its credit from its first refusal on

	loggedAt   time.Time // of its newest copy
	connection int
	sequence   uint64
	expected   uint64
	series     uint64
	broken     bool // it has refused a command of that series
	received   int
	pings      int
}

// newWorld is a client in region a of the reference triangle.
func newWorld(t *testing.T) *world {
	start := time.Unix(1_800_000_000, 0)
	w := &world{t: t, start: start, now: start, router: newRouter(defaultMaxPending), due: start.Add(time.Hour), leader: -1}
	w.voters = [verify.Seats]*modelVoter{{roundTrip: 22 * ms, commit: 24 * ms}, {roundTrip: ms / 4, commit: 14 * ms}, {roundTrip: 12 * ms, commit: 14 * ms}}
	for seat, v := range w.voters {
		w.after(2*v.roundTrip, func() { w.router.connected(w.router.routes[seat], w.now) })
	}
	w.run(time.Second)
	return w
}

const far, near, second = 0, 1, 2 // the seats

func (w *world) at(at time.Time, do func()) {
	if w.process != nil {
		w.process.at(at, func() { w.process.enter(w, do) })
		return
	}
	i := sort.Search(len(w.events), func(i int) bool { return w.events[i].at.After(at) })
	w.events = slices.Insert(w.events, i, event{at, do})
}

// wake is at for the client's own work, which in a crowd waits for a processor.
func (w *world) wake(at time.Time, do func()) {
	if w.process == nil {
		w.at(at, do)
	} else {
		w.process.at(at, func() { w.process.schedule(w, do) })
	}
}

func (w *world) after(d time.Duration, do func()) { w.at(w.now.Add(d), do) }

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for len(w.events) > 0 && !w.events[0].at.After(end) {
		e := w.events[0]
		w.events, w.now = w.events[1:], e.at
		e.do()
		w.carryOut()
	}
	w.now = end
}

// carryOut does what Client.update does.
func (w *world) carryOut() {
	for seat, route := range w.router.routes {
		for route.hasOutput() {
			request := new(tallyv1.SubmitStreamRequest)
			route.takeOutput(request)
			w.deliver(seat, request)
			w.writes++
		}
	}
	if home := w.router.home.seat; len(w.homes) == 0 || w.homes[len(w.homes)-1] != home {
		w.homes = append(w.homes, home)
	}
	if due := w.router.moveTick(w.due, w.now); !due.Equal(w.due) {
		w.due = due
		at := due
		if w.tickLag != nil {
			at = due.Add(w.tickLag())
		}
		tick := func() {
			if w.due.Equal(due) {
				w.due = due.Add(time.Hour)
				w.ticks++
				report(w.router.tick(w.now, w.now.Sub(due)))
			}
		}
		w.at(at, func() {
			if w.process == nil {
				tick()
			} else if w.due.Equal(due) { // A timer that was moved costs nothing.
				w.wake(at, tick)
			}
		})
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (w *world) deliver(seat int, request *tallyv1.SubmitStreamRequest) {
	v, route := w.voters[seat], w.router.routes[seat]
	connection, arrival := v.connection, later(w.now.Add(v.roundTrip/2), v.pausedUntil)
	reply := func(at time.Time, do func()) {
		arrive := func() {
			if v.connection == connection {
				route.heard, route.leader, route.falters = w.now, uint32(w.leader+1), v.falters
				w.router.granted(route, *cmp.Or(v.credit, new(unrationed)), w.now)
				do()
				w.router.drain(w.now)
			}
		}
		w.at(at, func() { w.wake(later(w.now, v.pausedUntil).Add(v.roundTrip/2), arrive) })
	}
	if request.GetPing() {
		v.pings++
		reply(arrival, func() { route.pong(w.now) })
	}
	for range request.GetExpect() {
		sequence := v.expected
		if v.expected++; v.expectsNothing {
			continue
		}
		// The follower has the certificate half way through the leader's commit.
		leader := w.voters[w.leader]
		reply(w.now.Add((leader.roundTrip+leader.commit)/2), func() {
			if k := route.expected.call(sequence); k != nil && w.router.collected(k, w.now) {
				k.done(Receipt{}, nil)
			}
		})
	}
	if request.GetSeries() != v.series {
		v.series, v.broken = request.GetSeries(), false
	}
	for _, command := range request.GetCommands() {
		sequence := v.sequence
		v.sequence++
		v.received++
		switch {
		case v.unavailable:
			v.broken = v.series != 0
			reply(arrival, func() { w.router.refused(route, route.flight(sequence), ErrUnavailable, w.now) })
		case v.broken, v.perCommand > 0 && v.busyUntil.Sub(arrival) > v.longestQueue:
			v.broken, v.credit = v.series != 0, cmp.Or(v.creditOnceFull, v.credit)
			reply(arrival, func() { w.router.refusedFull(route, route.flight(sequence), ErrFull, w.now) })
		default:
			v.busyUntil = later(v.busyUntil, arrival).Add(v.perCommand)
			if w.logged != nil {
				v.loggedAt = later(v.loggedAt, later(v.busyUntil, v.stalledUntil).Add(v.commit))
				w.at(v.loggedAt, func() { w.logged(command) })
			}
			reply(later(v.busyUntil, v.stalledUntil).Add(v.commit), func() {
				if f := route.flight(sequence); w.router.saved(route, f, w.now) {
					f.call.done(Receipt{}, nil)
				}
			})
		}
	}
}

func (w *world) kill(seat int, downtime time.Duration) {
	v, route := w.voters[seat], w.router.routes[seat]
	w.after(0, func() {
		v.connection, v.sequence, v.expected, v.series, v.broken = v.connection+1, 0, 0, 0, false
		w.router.disconnected(route, errSilent, w.now)
	})
	w.after(downtime, func() { w.router.connected(route, w.now) })
}

// freeze stops the client's process. On waking, its timer runs before it reads its connections.
func (w *world) freeze(d time.Duration) {
	w.now = w.now.Add(d)
	overdue := w.events
	w.events = nil
	for _, e := range overdue {
		w.at(later(e.at, w.now.Add(5*ms)), e.do)
	}
	report(w.router.tick(w.now, w.now.Sub(w.due)))
	w.due = w.now.Add(time.Hour)
	w.carryOut()
}

// stall stops every voter's commits, as the loss of a leader does.
func (w *world) stall(d time.Duration) {
	for _, v := range w.voters {
		v.stalledUntil = w.now.Add(d)
	}
}

// load submits evenly for a while. It starts the counts afresh.
func (w *world) load(perSecond int, d time.Duration) {
	w.latencies, w.rejected, w.homes, w.ticks = nil, 0, nil, 0
	w.router.hedged, w.router.resent = 0, 0
	for _, v := range w.voters {
		v.received, v.pings = 0, 0
	}
	gap := time.Second / time.Duration(perSecond)
	for end := w.now.Add(d); w.now.Before(end); w.run(gap) {
		began := w.now
		k := &call{ctx: context.Background(), done: func(_ Receipt, err error) {
			if err != nil {
				w.t.Errorf("a command failed: %v", err)
			}
			w.latencies = append(w.latencies, w.now.Sub(began))
		}}
		w.serial++
		k.message.Checksum = w.serial
		if err := w.router.submit(k, w.now); errors.Is(err, ErrFull) {
			w.rejected++
		}
		w.carryOut()
	}
}

func (w *world) wantHomes(want ...int) {
	w.t.Helper()
	if !slices.Equal(w.homes, want) {
		w.t.Errorf("new commands went to seats %v in turn, want %v", w.homes, want)
	}
}

func (w *world) wantWorstUnder(limit time.Duration) {
	w.t.Helper()
	if worst := slices.Max(w.latencies); worst > limit || w.rejected > 0 {
		w.t.Errorf("the slowest command took %v and %d were rejected, want %v at most and none", worst, w.rejected, limit)
	}
}
