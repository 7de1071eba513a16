package transport

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"slices"

	"golang.org/x/time/rate"
)

const (
	// handshakesPerCore is how many one host gets each second, which takes about a fifth of each core.
	handshakesPerCore = 300
	// All learners together get sharedHandshakes a second, and so do all that join.
	sharedHandshakes, sharedBurst = 500, 32
)

// hellos is one host's turns for handshakes. A hello's protocol is only a claim, so each kind is limited for each host.
type hellos struct {
	voters, others    *rate.Limiter
	learners, joiners line
}

func newHellos() *hellos {
	cores := runtime.GOMAXPROCS(0)
	own := func() *rate.Limiter { return rate.NewLimiter(rate.Limit(handshakesPerCore*cores), 2*cores) }
	return &hellos{own(), own(), make(line, 1), make(line, 1)}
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
// Any other host's are spread out too.
func (t *Transport) noteHello(ctx context.Context) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	learners, joiners := rate.NewLimiter(sharedHandshakes, sharedBurst), rate.NewLimiter(sharedHandshakes, sharedBurst)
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
		err := host.others.Wait(ctx)
		if brake := t.brake.Load(); err == nil && brake != nil {
			(*brake).NoteHandshake()
		}
		return nil, err
	}
}
