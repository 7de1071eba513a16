package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/base/wait"
	"tally/verify"
)

const (
	// A stream gives up when every node has failed for this long, by default.
	tailPatience = 10 * time.Second
	// A node sends something every second, even on an idle log. In this time it must end a message, or send tailLeastBytes of it.
	tailSilence    = 10 * time.Second
	tailLeastBytes = 40 << 10
	// The voters certify five times a second, even on an idle log. A node that shows nothing new for this long is cut off.
	tailCutOff = 2 * time.Second
	// A state hash comes within about ten seconds. A node that holds entries back for longer has none, or hides it.
	tailHeldBack = 15 * time.Second
	// A stream gives up when nodes answer, and yet none has moved on for this long.
	tailStandstill = time.Minute
)

var errStandstill = fmt.Errorf("%w: its log, or the state hashes that prove the results, stand still", ErrUnavailable)

// streaming carries a long read, such as a tail, from node to node.
type streaming struct {
	*Reader
	answered, moved, liedAt time.Time
	stopped                 bool // the caller wants no more
	whole                   bool // a follower of accounts lacks no row
	goTo                    *int // the place of the node to follow next, if that is not the next in turn
}

func newStreaming(r *Reader) streaming {
	return streaming{Reader: r, answered: time.Now(), moved: time.Now()}
}

// run follows one node after another, until the stream is finished or hopeless.
func (s *streaming) run(ctx context.Context, follow func(context.Context, *node) error) error {
	var voters []target
	var lie, refused error
	var refuser *node
	failed, stood, older := 0, 0, 0 // nodes in a row that have given no answer, that have not moved on, and that lack the call
	for place := int(s.favourite.Load()); !s.stopped; place++ {
		if err := s.usable(); err != nil {
			return err
		}
		targets, before, moved := slices.Concat(s.candidates(), voters), s.answered, s.moved
		if s.goTo != nil {
			place, s.goTo = *s.goTo, nil
		}
		place %= len(targets)
		if left := len(targets) - failed; failed > 0 && left > 1 {
			skipped := s.skipSilent(ctx, slices.Concat(targets[place:], targets[:place])[:left])
			place, failed, stood = (place+skipped)%len(targets), failed+skipped, stood+skipped
		}
		n := s.node(targets[place])
		var err error
		if n.branch {
			err = s.branchKeepsNoProofs()
		} else {
			err = follow(ctx, n)
		}
		if s.stopped {
			break
		}
		if failed++; s.answered.After(before) {
			failed, refuser = 0, nil
		}
		if stood++; s.moved.After(moved) {
			stood = 0
		}
		if older++; connect.CodeOf(err) != connect.CodeUnimplemented {
			older = 0
		}
		err = explain(ctx, n.address, n.orLacking(err))
		needsVoter := errors.Is(err, ErrPruned) || refusal(err)
		if needsVoter || passing(err) && !errors.Is(err, ErrFull) { // It may be a voter that has retired.
			s.seekVoters(ctx)
		}
		if needsVoter || voters != nil {
			voters = s.otherVoters()
		}
		count := len(s.candidates()) + len(voters)
		if refusal(err) && count > 1 && !s.settlesRefusal(n, refuser != nil && refuser != n) {
			refuser, refused, err = n, err, unsettled(err)
		}
		if errors.Is(err, ErrUnverified) {
			lie, s.liedAt = err, time.Now()
		} else if s.liedAt.After(s.answered) {
			err = errors.Join(lie, err)
		}
		lied := errors.Is(err, ErrUnverified) && count == 1 // and there is nobody else to ask
		// The time may have passed while this process was suspended, so every node has its turn first.
		hopeless := older >= count || failed >= count && time.Since(s.answered) > cmp.Or(s.patience, tailPatience) ||
			stood >= count && time.Since(s.moved) > max(s.patience, tailStandstill)
		if hopeless && refuser != nil && len(s.listed) == 1 {
			return refused
		}
		// Thousands of branches may all be refused for the same reason, so each further round of the nodes is slower.
		pause := min(5*minRedial<<min(failed/count, 8), time.Second)
		if settled(err) || lied || hopeless || !wait.Sleep(ctx, pause) {
			return err
		}
		if !hasAddress(s.voters(), n.address) && !errors.Is(err, ErrFull) {
			s.leaveAfterStream(ctx, n, err)
		}
	}
	return nil
}

// skipSilent returns the place of the first of some nodes that answers at all, so that each silent one does not cost tailSilence.
func (s *streaming) skipSilent(ctx context.Context, targets []target) int {
	ctx, cancel := context.WithTimeout(ctx, tailSilence)
	defer cancel()
	place, _ := s.askHandovers(ctx, targets, 0)
	return place
}

// silence ends a call whose node keeps it waiting. The time between two receives is the caller's, and does not count.
type silence struct {
	ctx    context.Context //nolint:containedctx // for the call
	cancel context.CancelFunc
	timer  *time.Timer
}

func newSilence(ctx context.Context) silence {
	ctx, cancel := context.WithCancel(ctx)
	timer, pending := time.AfterFunc(tailSilence, cancel), 0
	return silence{cancel: cancel, timer: timer, ctx: onBytes(ctx, func(n int) {
		if pending += n; pending >= tailLeastBytes {
			pending = 0
			timer.Reset(tailSilence)
		}
	})}
}

func (s silence) end() {
	s.timer.Stop()
	s.cancel()
}

func receive[M any](watch silence, next func() (M, error)) (M, error) {
	watch.timer.Reset(tailSilence)
	defer watch.timer.Stop()
	m, err := next()
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return m, err
}

// pace tells whether one node still moves on.
type pace struct {
	*streaming
	newest               verify.Tail
	certified, delivered time.Time
}

func (s *streaming) newPace() *pace {
	return &pace{streaming: s, certified: time.Now(), delivered: time.Now()}
}

// note takes a message's certificate, whether the message got the caller further, and whether the node owes it nothing.
func (p *pace) note(certificate *verify.Certificate, further, caughtUp bool) error {
	p.answered = time.Now()
	progress := further || p.newest != (verify.Tail{}) && follows(certificate.Tail, p.newest)
	if further {
		p.moved, p.delivered = p.answered, p.answered
	} else if progress && caughtUp {
		// It proves the log idle only for the time that it adds, and only until its own time, or old ones could be replayed.
		// A wrong clock here costs no more than a change of node.
		idle := time.Duration(certificate.Time-max(p.newest.Time, p.delivered.UnixMilli())) * time.Millisecond
		p.moved, p.delivered = p.answered, p.delivered.Add(min(max(idle, 0), p.answered.Sub(p.delivered)))
	}
	if progress || p.newest == (verify.Tail{}) {
		p.newest, p.certified = certificate.Tail, p.answered
	}
	if time.Since(p.certified) > tailCutOff || time.Since(p.delivered) > tailHeldBack {
		return errStandstill
	}
	return nil
}

// follows reports whether a tail was decided after another. Log time alone would not tell, since it can stand still.
func follows(a, b verify.Tail) bool {
	return slices.Compare([]uint64{uint64(a.Epoch), uint64(a.Term), uint64(a.Slot)}, []uint64{uint64(b.Epoch), uint64(b.Term), uint64(b.Slot)}) > 0
}
