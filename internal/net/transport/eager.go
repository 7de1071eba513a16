package transport

import (
	"context"
	"net"
	"time"
)

type eagerKey struct{}

// eagerness outlives its request's context, as a dial of net/http does.
type eagerness struct {
	interval time.Duration
	request  context.Context
}

// Eagerly has the dials for a request try afresh at each interval while the first attempt is unanswered, until ctx ends.
// The kernel repeats an attempt ever more rarely, and so is seconds late to find a host that has come back.
func Eagerly(ctx context.Context, interval time.Duration) context.Context {
	return context.WithValue(ctx, eagerKey{}, eagerness{interval, ctx})
}

// connect opens a raw connection. The first attempt has all of the time, since the way may just be slow.
func (t *Transport) connect(ctx context.Context, address string) (net.Conn, error) {
	e, eager := ctx.Value(eagerKey{}).(eagerness)
	if !eager {
		return t.config.Dial(ctx, "tcp", address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.request, cancel)()
	later := make(chan net.Conn, 1)
	go func() {
		defer close(later)
		tick := time.NewTicker(e.interval)
		defer tick.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-tick.C:
			}
			brief, stop := context.WithTimeout(ctx, e.interval)
			conn, err := t.config.Dial(brief, "tcp", address)
			stop()
			if err == nil {
				later <- conn
				cancel()
				return
			}
		}
	}()
	first, err := t.config.Dial(ctx, "tcp", address)
	cancel()
	if conn := <-later; conn != nil {
		if err != nil {
			return conn, nil
		}
		_ = conn.Close()
	}
	return first, err
}
