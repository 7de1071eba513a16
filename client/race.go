package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

const (
	// readHedgeDelay is how long a node may take before the next one is asked too.
	readHedgeDelay = 250 * time.Millisecond
	// slowLineDelay takes its place while a long answer is coming down the line, which a copy would only slow. It doubles with each copy.
	slowLineDelay = 5 * time.Second
	// Once that has grown to longestSlowLine, the answer may be a learner's endless trickle.
	longestSlowLine = 8 * slowLineDelay
	// lineFiller is an answer that takes over readHedgeDelay at 8 Mbit/s.
	lineFiller = 256 << 10
	// handoverGrace is how long the nodes have to reach a membership that this process has heard of first. The feed takes some milliseconds.
	handoverGrace = time.Second
)

// reading is one node's part in a read.
type reading[T any] = func(context.Context, *node) (T, error)

// ask runs a read against the reader's nodes, and returns the first settled answer.
func ask[T any](ctx context.Context, r *Reader, read reading[T]) (T, error) {
	for began, moves := time.Now(), 0; ; {
		own, start, asked := r.candidates(), int(r.favourite.Load()), time.Now()
		value, place, err := race(ctx, r, course{own, start, r.otherVoters, r.onTrial(start)}, read)
		if place != start && place < len(own) && answered(err) {
			r.favourite.Store(int32(place))
		}
		if passing(err) {
			r.seekVoters(ctx)
		}
		if settled(err) {
			return value, err
		}
		if moves < movesPerRead && r.triesAnother(ctx, r.node(own[start%len(own)]), asked, err) {
			moves++
			continue
		}
		catchingUp := errors.Is(err, errBehind) && time.Since(began) < handoverGrace
		if slices.Equal(own, r.candidates()) && (!catchingUp || !wait.Sleep(ctx, handoverGrace/20)) {
			return value, err
		}
	}
}

// stay is the time that a walk of many reads has spent with one node, which may answer each at once and yet make no headway.
type stay struct {
	place int32
	began time.Time
}

func (r *Reader) arrive() stay { return stay{r.favourite.Load(), time.Now()} }

// moveOn has reads start at the next node, unless they have left this one already.
// Hedges then wait longer for a while, or the node that was left would win the reads back with its short answers.
func (r *Reader) moveOn(from stay) stay {
	if r.favourite.CompareAndSwap(from.place, int32((int(from.place)+1)%len(r.candidates()))) { //nolint:gosec // a place in a short list
		r.movedOn.Store(new(r.arrive()))
	}
	return r.arrive()
}

// onTrial reports that reads have only just moved on to this place.
func (r *Reader) onTrial(place int) bool {
	moved := r.movedOn.Load()
	return moved != nil && int(moved.place) == place && time.Since(moved.began) < tailPatience
}

// paging is a stay, and by how many its short pages outnumber its whole ones.
type paging struct {
	stay
	short int
}

// notePage leaves a node that has long given mostly short pages. A learner could cut each to one movement.
func (r *Reader) notePage(short bool) {
	p := paging{stay: r.arrive()}
	if before := r.shortPages.Load(); before != nil && before.place == p.place && before.short > 0 {
		p = *before
	}
	if short {
		p.short++
	} else {
		p.short--
	}
	if p.short > 0 && time.Since(p.began) > tailPatience {
		p = paging{stay: r.moveOn(p.stay)}
	}
	r.shortPages.Store(&p)
}

// seekVoters follows a failure of the reader's nodes. A voter that has left may know who has its seat, and its peers do.
func (r *Reader) seekVoters(ctx context.Context) {
	if r.alone || ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pingInterval)
	defer cancel()
	own := r.candidates()
	var asking sync.WaitGroup
	defer asking.Wait()
	if peers := without(r.voters(), own); len(peers) > 0 && len(peers) < verify.Seats {
		asking.Go(func() { _, _ = r.askHandovers(ctx, peers, 0) })
	}
	_, _ = r.askHandovers(ctx, own, 0)
}

// askHandovers learns what the first node to answer knows of the memberships, and returns that node's place.
func (r *Reader) askHandovers(ctx context.Context, targets []target, start int) (int, error) {
	_, place, err := race(ctx, r, course{targets: targets, start: start}, func(ctx context.Context, n *node) (none struct{}, _ error) {
		return none, r.learnHandovers(ctx, n.log)
	})
	return place, err
}

// answered reports whether a node has done what it was asked to.
func answered(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrForgotten)
}

// refusal is true of the errors that blame the caller. Nothing proves them.
func refusal(err error) bool { return errors.Is(err, ErrDenied) || errors.Is(err, ErrInvalid) }

// settlesRefusal says whether a node's refusal ends a read. Any number of learners may lie, so that takes a voter,
// or a second node if the reader may ask only those that it lists.
func (r *Reader) settlesRefusal(n *node, second bool) bool { return r.seated(n) || r.alone && second }

// unsettled is a refusal that is not settled.
func unsettled(refused error) error {
	return fmt.Errorf("%w: no voter confirms this: %s", ErrUnavailable, refused.Error())
}

// settled reports whether asking again would give the same outcome of a race, or an equally good one.
func settled(err error) bool {
	return answered(err) || refusal(err) || errors.Is(err, ErrConflict) || errors.Is(err, ErrClosed)
}

// passing reports whether the same node may well answer in a moment.
func passing(err error) bool {
	return (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrFull)) && !errors.Is(err, ErrUnverified) && !allLack(err)
}

// allLack reports whether every node that was asked lacks the call.
func allLack(err error) bool {
	if joined, several := err.(interface{ Unwrap() []error }); several {
		return !slices.ContainsFunc(joined.Unwrap(), func(err error) bool { return !allLack(err) })
	}
	return errors.Is(err, errOlderNode) || errors.Is(err, errAtBranch)
}

// course is whom a race asks.
type course struct {
	targets []target
	start   int
	reserve func() []target // if set, who joins at the end once a node lacks old entries or refuses
	onTrial bool            // the first node has as long as one whose answer is already coming
}

// race asks the nodes in turn, each when the one before has failed or is slow. It returns the first settled answer and its node's place.
// A refusal is settled as [Reader.settlesRefusal] says. While the last nodes keep it waiting, it asks the others again.
func race[T any](ctx context.Context, r *Reader, c course, read reading[T]) (none T, place int, _ error) {
	if err := r.usable(); err != nil {
		return none, 0, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.racing.Add(1)
	defer r.racing.Add(-1)
	type outcome struct {
		value T
		err   error
		runner
	}
	outcomes, over := make(chan outcome), make(chan struct{})
	defer close(over)
	f := field{course: c, own: len(c.targets), began: time.Now(), patience: slowLineDelay}
	slow := time.NewTimer(readHedgeDelay)
	defer slow.Stop()
	for due := true; ; {
		if next, ok := f.next(r, due); ok {
			go func() {
				value, err := read(ctx, next.node)
				if !answered(err) {
					err = explain(ctx, next.node.address, err)
				}
				select {
				case outcomes <- outcome{value, err, next}:
				case <-over:
				}
			}()
			slow.Reset(f.headStart())
		}
		if len(f.running) == 0 {
			return none, 0, f.failure()
		}
		select {
		case <-slow.C:
			due = f.mayHedge(r)
			slow.Reset(readHedgeDelay)
		case got := <-outcomes:
			if err := r.usable(); err != nil {
				return none, 0, err
			}
			if f.settles(r, got.runner, got.err) {
				if got.hedge {
					r.budget.won(r.readCosts())
				}
				return got.value, got.place, got.err
			}
			due = f.started < len(f.targets)
		}
	}
}

// runner is one attempt of a race.
type runner struct {
	node    *node
	place   int
	again   bool
	hedge   bool // the budget has paid for it,
	weighed bool // and for its answer's true size
}

// field keeps the books of a race.
type field struct {
	course
	own, started int
	running      []runner // first attempts
	resting      []runner // those that are worth another
	failures     []error
	refused      error
	voterPruned  bool
	paid         bool // for the next attempt

	began    time.Time
	patience time.Duration
}

func (f *field) next(r *Reader, due bool) (next runner, ok bool) {
	next.hedge, f.paid = f.paid, false
	switch {
	case !due:
		return next, false
	case f.started < len(f.targets):
		if next.place = f.started; f.started < f.own {
			next.place = (f.start + f.started) % f.own
		}
		next.node = r.node(f.targets[next.place])
		f.started, f.running = f.started+1, append(f.running, next)
		return next, true
	case len(f.resting) > 0 && len(f.running) > 0:
		next, f.resting = f.resting[0], f.resting[1:]
		next.again, next.hedge = true, false
		return next, true
	}
	return next, false
}

// headStart is how long the node just asked has to itself. What one voter has pruned, the other two most likely have too,
// so they are asked together: a silent one would hold up each of many such reads.
func (f *field) headStart() time.Duration {
	if f.voterPruned && f.started == len(f.targets)-1 {
		return 0
	}
	return readHedgeDelay
}

// mayHedge reports whether a race that is slow may ask another node now. One that has failed is asked again for nothing,
// since no answer of its is on the way.
func (f *field) mayHedge(r *Reader) bool {
	for i, a := range f.running {
		if a.hedge && !a.weighed && a.node.frames.Receiving() {
			f.running[i].weighed = true
			r.budget.charge(a.node.frames.Arriving())
		}
	}
	arriving := r.arriving(f.running)
	if arriving || f.onTrial && f.started == 1 {
		if time.Since(f.began) < f.patience {
			return false
		}
		f.began, f.patience = time.Now(), 2*f.patience
	}
	switch size, backlog := r.readCosts(); {
	case f.started == len(f.targets):
		return true
	case arriving && f.patience < longestSlowLine: // The answer is coming, so a copy only serves speed.
		f.paid = r.budget.spare(size, backlog, time.Now())
	default:
		f.paid = r.budget.take(size, backlog, hedgeTrickle, time.Now())
	}
	return f.paid
}

// arriving reports that a long answer is coming down a slow line. One that fills the line holds up the reads of other nodes too.
func (r *Reader) arriving(running []runner) bool {
	for _, value := range r.nodes.Range {
		n := value.(*node)
		asked := slices.ContainsFunc(running, func(a runner) bool { return a.node == n })
		if n.frames.Receiving() && (asked || n.frames.Arriving() >= lineFiller) {
			return true
		}
	}
	return false
}

// noteAnswer learns what a read costs, which is mostly its answer.
func (r *Reader) noteAnswer(bytes int) {
	r.budget.earn(bytes, time.Now())
	r.answerSize.Add((int64(bytes) - r.answerSize.Load()) / 8)
}

// readCosts is the likely size of an answer, and the cost of all that are awaited.
func (r *Reader) readCosts() (size, backlog int) {
	size = int(max(r.answerSize.Load(), 0))
	return size, int(r.racing.Load()) * (size + copyOverhead)
}

// settles notes an attempt's end, and reports whether that is the race's answer.
func (f *field) settles(r *Reader, a runner, err error) bool {
	switch {
	case refusal(err) && !r.settlesRefusal(a.node, f.refused != nil):
		f.refused = err
	case settled(err):
		return true
	case !a.again:
		f.failures = append(f.failures, err)
	}
	f.running = slices.DeleteFunc(f.running, func(other runner) bool { return other.place == a.place && other.again == a.again })
	pruned := errors.Is(err, ErrPruned)
	f.voterPruned = f.voterPruned || pruned && r.seated(a.node)
	if !pruned && passing(err) || errors.Is(err, ErrUnproved) {
		f.resting = append(f.resting, a)
	} else if f.reserve != nil && (pruned || refusal(err)) {
		more := f.reserve()
		if pruned { // That needs no seat, so nobody is asked twice.
			more = without(more, f.targets)
		}
		f.targets, f.reserve = slices.Concat(f.targets, more), nil
	}
	return false
}

// failure is the error of a race that nobody has settled. The refusal of the only node listed stands.
func (f *field) failure() error {
	switch {
	case f.refused == nil:
		return errors.Join(f.failures...)
	case f.own == 1:
		return f.refused
	}
	return errors.Join(append(f.failures, unsettled(f.refused))...)
}
