package transport

import (
	"context"
	"net"
	"net/http"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/net/tcp"
)

const (
	// drainLimit is how long the calls in hand may hold up a stop.
	drainLimit = 3 * time.Second
	// HTTP/1.1 cannot tell a caller that a request was not read. So a stop waits this long for one that may be on its way.
	firstRequestWithin = 2 * time.Second
	nextRequestWithin  = time.Second
)

// Drain has Serve accept no more connections, and returns once the HTTP calls in hand are answered, or after drainLimit.
// The other protocols go on until Serve ends, and their clients repeat what that breaks.
func (t *Transport) Drain(ctx context.Context) {
	s := t.serving.Load()
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, drainLimit)
	defer cancel()
	t.draining.Store(true)
	_ = tcp.CloseGently(ctx, s.listener) // The accepting ends either way.
	select {
	case <-s.accepted:
	case <-ctx.Done():
	}
	for ctx.Err() == nil && slices.ContainsFunc(t.openLinks(), (*link).expectsRequest) {
		wait.Sleep(ctx, 5*time.Millisecond)
	}
	_ = s.http.Shutdown(ctx) // Serve closes what is left.
}

func (l *link) expectRequest(within time.Duration) { l.requestBy.Store(new(time.Now().Add(within))) }

func (l *link) expectsRequest() bool {
	by := l.requestBy.Load()
	return by != nil && time.Until(*by) > 0
}

func noteWebState(conn net.Conn, state http.ConnState) {
	switch c, ok := conn.(*webConn); {
	case !ok || state == http.StateNew:
	case c.batcher == nil && state == http.StateActive:
		c.link.expectRequest(time.Hour)
	case c.batcher == nil && state == http.StateIdle:
		c.link.expectRequest(nextRequestWithin)
	default:
		c.link.requestBy.Store(nil)
	}
}
