package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// handshakesPerCore is how many each crowd gets in a second, and each host's voters, which takes about a fifth of each core.
	handshakesPerCore = 300
	// All learners together get sharedHandshakes a second, and so do all that join.
	sharedHandshakes, sharedBurst = 500, 32
)

// hellos is one host's turns for handshakes. A hello's protocol is only a claim, so each kind is limited for each host.
type hellos struct {
	voters                                *rate.Limiter
	learners, joiners, submitters, others line
}

func newHellos() *hellos {
	return &hellos{byCores(), make(line, 1), make(line, 1), make(line, 1), make(line, 1)}
}

func byCores() *rate.Limiter {
	cores := runtime.GOMAXPROCS(0)
	return rate.NewLimiter(rate.Limit(handshakesPerCore*cores), 2*cores)
}

// ErrBusy marks a dial that a node turned away before the costly part of its handshake, since too many callers wait for theirs.
var ErrBusy = errors.New("too many callers wait for their handshakes")

// crowd is the hellos of one kind of client that wait. It turns away at once those that it could not serve in time. Otherwise
// each newcomer would displace from the lobby the one whose turn was next, or that one would have given up, and nobody would get in.
type crowd struct {
	turns   *rate.Limiter
	room    int64
	waiting atomic.Int64
	slow    atomic.Bool // the last one waited much longer than crowdWait, as on a host that lacks time
}

const crowdWait = time.Second

func newCrowd(lobby int) *crowd {
	turns := byCores()
	return &crowd{turns: turns, room: min(int64(lobby)*7/16, int64(float64(turns.Limit())*crowdWait.Seconds()))}
}

// wait calls last, if that is not nil, once the hello has had its turn. It still counts as waiting meanwhile.
func (c *crowd) wait(ctx context.Context, host line, last func(context.Context)) error {
	room := c.room
	if c.slow.Load() {
		room /= 8
	}
	if len(host) > 0 {
		room -= room / 8 // is kept for hosts that have none waiting
	}
	defer c.waiting.Add(-1)
	if c.waiting.Add(1) > max(room, 1) {
		return ErrBusy
	}
	came := time.Now()
	defer func() { c.slow.Store(time.Since(came) > crowdWait*3/2) }()
	if err := host.wait(ctx, c.turns); err != nil || last == nil {
		return err
	}
	last(ctx)
	return ctx.Err()
}

// line lets one of a host's hellos at a time wait at a limiter that all hosts share, so that the hosts take turns.
type line chan struct{}

func (l line) wait(ctx context.Context, shared *rate.Limiter) error {
	select {
	case l <- struct{}{}:
		defer func() { <-l }()
		return shared.Wait(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// noteHello is called as each handshake begins. It delays learners' handshakes before their costly part,
// so that a herd takes a fraction of one core and never stands in the way of a voter or a client.
// Clients' are spread out too.
func (t *Transport) noteHello(ctx context.Context) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	learners, joiners := rate.NewLimiter(sharedHandshakes, sharedBurst), rate.NewLimiter(sharedHandshakes, sharedBurst)
	// Streams of commands come back all at once after a restart. Probes and operators must not wait behind them.
	submitters, others := newCrowd(t.lobby.capacity), newCrowd(t.lobby.capacity)
	open := t.config.Credentials.OpenConfig(Join)
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		host := t.lobby.spoke(hello.Conn.(*link))
		// A longer queue would hold memory for callers that have given up.
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout/2)
		defer cancel()
		switch offered := hello.SupportedProtos; {
		case host == nil:
			return nil, net.ErrClosed
		case slices.Equal(offered, []string{Join}):
			return open, host.joiners.wait(ctx, joiners)
		case slices.Contains(offered, fromVoter):
			return nil, host.voters.Wait(ctx)
		case slices.Contains(offered, Feed) || slices.Contains(offered, Mesh):
			return nil, host.learners.wait(ctx, learners)
		}
		among, own := others, host.others
		brake := t.brake.Load()
		// Witnesses and operators call by HTTP. On a starved node no reader that waits may take their room.
		starved := brake != nil && (*brake).Starved()
		var last func(context.Context)
		if slices.Contains(hello.SupportedProtos, Submit) || starved && slices.Contains(hello.SupportedProtos, Read) {
			among, own = submitters, host.submitters
			if starved {
				last = (*brake).BeforeHandshake
			}
		}
		err := among.wait(ctx, own, last)
		if err == nil && brake != nil {
			(*brake).NoteHandshake()
		}
		return nil, err
	}
}
