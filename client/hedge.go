package client

import (
	"math"
	"time"
)

// The router judges a voter only against another voter, never against the clock alone. When the
// whole cluster or this process is slow, all voters look alike and nobody moves.
//
//   - A late command is hedged: a copy goes to the next voter, within a budget.
//   - A voter is benched if it ignores a ping that another answers, or takes over twice as long as
//     another with the same command. Its commands move at once, outside the budget.
//   - A benched voter that is nearer than the present one gets a copy of a command now and then.
//     It returns when it has kept up with the present voter several times in a row.
const (
	silenceMargin = 15 * time.Millisecond
	doubtInterval = 250 * time.Millisecond // between the extra pings to a voter whose commands are late
	rivalMargin   = 15 * time.Millisecond

	maxWakeGrace = 30 * time.Millisecond
	wakeInterval = 250 * time.Millisecond

	trialInterval = 200 * time.Millisecond
	trialMargin   = 5 * time.Millisecond
	trialsToPass  = 3
	benchTime     = 2 * time.Second // for a voter that is not worth a trial
)

// hedgeBudget lets hedges be a twentieth of the receipts plus one a second. Unspent budget
// fades, so that at most about a fifth of a second's traffic is hedged in one burst.
type hedgeBudget struct {
	tokens float64
	at     time.Time
}

const (
	hedgeShare      = 0.05
	hedgesPerSecond = 1
	hedgeFade       = 4.0 // seconds
)

func newHedgeBudget(now time.Time) hedgeBudget { return hedgeBudget{hedgesPerSecond * hedgeFade, now} }

func (b *hedgeBudget) earn() { b.tokens += hedgeShare }

func (b *hedgeBudget) age(now time.Time) {
	const resting = hedgesPerSecond * hedgeFade
	b.tokens = resting + (b.tokens-resting)*math.Exp(-now.Sub(b.at).Seconds()/hedgeFade)
	b.at = now
}

// better orders voters by how fit they are to take a command now.
func better(a, b *route, now time.Time) bool {
	switch {
	case a.up != b.up:
		return a.up
	case a.isBenched() != b.isBenched():
		return b.isBenched()
	case a.isBenched() && a.paused(now) != b.paused(now):
		return b.paused(now)
	case a.isBenched() && !a.benched.Equal(b.benched):
		return a.benched.Before(b.benched) // when all have failed, take them in turn
	default:
		return a.nearer(b)
	}
}

func (r *router) chooseHome(now time.Time) {
	for _, route := range r.routes {
		if route.untried && !route.isBenched() && r.home.up && !r.home.isBenched() && route.nearer(r.home) {
			route.benched, route.passes = now, 0 // its first pongs were slow; it is worth a trial after all
		}
		if better(route, r.home, now) {
			r.home = route
		}
	}
	r.chooseDetour()
	r.home.untried = false
}

// spare returns the best voter that has no copy of a command, or nil.
func (r *router) spare(k *call, now time.Time) (best *route) {
	for _, route := range r.routes {
		usable := route.up && !route.paused(now) && route.inFlight < r.maxPending
		if usable && k.copies[route.seat] == nil && (best == nil || better(route, best, now)) {
			best = route
		}
	}
	return best
}

// justWoke reports that this process has been standing still, as in a long garbage collection.
// Receipts are then waiting to be read, and every command only looks late. A process that is always
// behind must still leave a dead voter, so this excuse is rationed.
func (r *router) justWoke(now time.Time, lateBy time.Duration) bool {
	if lateBy > minHedgeMargin && now.Sub(r.awake) > wakeInterval {
		r.awake = now.Add(min(lateBy, maxWakeGrace))
	}
	return now.Before(r.awake)
}

// watch does what is due for one connected voter.
func (r *router) watch(route *route, now time.Time) {
	if !now.Before(route.nextPing) {
		route.ping(now)
	}
	r.hedge(route, now)
	if route.rival != nil && !now.Before(route.rivalDue) {
		route.rival = nil
		r.bench(route, now)
	}
	switch {
	case r.ignoresPing(route, now), route == r.home && len(r.queue) > 0 && route.stuck(now):
		r.bench(route, now)
	case route.isBenched() && route != r.home && !route.nearer(r.home) && now.Sub(route.benched) > benchTime &&
		route.ponged.After(route.benched) && route.silence(now) == 0:
		route.benched, route.untried = time.Time{}, true
	}
}

// hedge sends copies of a voter's late commands elsewhere, and asks it whether it is there.
func (r *router) hedge(late *route, now time.Time) {
	r.budget.age(now)
	for f := late.oldestUnhedged(); f != nil && now.Sub(f.sent) >= late.hedgeDelay(); f = late.oldestUnhedged() {
		if late == r.home && now.Sub(late.heard) >= silenceMargin && now.Sub(late.doubted) >= doubtInterval {
			late.doubted = now
			late.ping(now)
		}
		spare := r.spare(f.call, now)
		if spare == nil || r.budget.tokens < 1 {
			return
		}
		r.budget.tokens--
		r.hedged++
		spare.send(f.call, now)
		late.checked++
	}
}

// ignoresPing reports whether a voter owes a pong although another has answered a ping that was no
// earlier. The others are pinged only once the pong is overdue, which in a mere stall it never is.
func (r *router) ignoresPing(suspect *route, now time.Time) bool {
	if suspect.isBenched() && suspect != r.home || suspect.silence(now) <= suspect.patience() {
		return false
	}
	for _, other := range r.routes {
		switch {
		case !other.up || other == suspect:
		case other.ponged.Before(suspect.pinged):
			other.ping(now)
		case suspect.silence(now) > other.patience():
			return true
		}
	}
	return false
}

// bench stops using a voter while any other is in good standing, and moves its commands.
func (r *router) bench(route *route, now time.Time) {
	moved := route.isBenched() && route != r.home
	route.benched, route.passes = now, 0
	if moved {
		return
	}
	for _, f := range route.flights {
		if !f.answered {
			r.rescue(f.call, now)
		}
	}
}

// judge compares a voter that has just answered with the others that have the same command.
func (r *router) judge(from *route, f *flight, now time.Time) {
	from.problem = nil
	switch {
	case from == r.home && !f.call.finished:
		from.benched = time.Time{} // it was the last resort, and it works
	case from.trial == f:
		from.passes++
		if !f.lost.IsZero() && now.Sub(f.lost) > trialMargin {
			from.passes = 0
		}
		if from.passes >= trialsToPass {
			from.benched, from.untried = time.Time{}, false
		}
	}
	if f.call.finished {
		return
	}
	for seat, other := range f.call.copies {
		if other == nil {
			continue
		}
		other.lost = now
		// Losing to a head start says nothing: the cluster may have stalled in between.
		if loser := r.routes[seat]; loser.rival == nil && !loser.isBenched() && !other.sent.After(f.sent) {
			twiceAsLong := other.sent.Add(2 * now.Sub(f.sent))
			loser.rival, loser.rivalDue = other, now.Add(max(twiceAsLong.Sub(now), 0)+rivalMargin)
		}
	}
}

// tryAnother now and then races a new command at a voter that might serve better than home.
func (r *router) tryAnother(k *call, now time.Time) {
	if now.Before(r.nextTrial) {
		return
	}
	r.nextTrial = now.Add(trialInterval)
	for _, route := range r.routes {
		if !route.up || k.copies[route.seat] != nil || route.trial != nil && !route.trial.answered {
			continue
		}
		mayReturn := route.isBenched() && route.nearer(r.home)
		// A voter that slows down gradually is never late by its own measure.
		mayBeFaster := !route.isBenched() && r.home.latency > 3*route.distance()+2*rivalMargin && now.Sub(r.full) > fullMemory
		if mayReturn || mayBeFaster {
			route.trial = route.send(k, now)
			r.hedged++
		}
	}
}
