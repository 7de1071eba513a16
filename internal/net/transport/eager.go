package transport

import (
	"context"
	"net"
	"time"
)

type eagerKey struct{}

// Eagerly has the dials for a request try afresh at each interval while the first attempt is unanswered.
// The kernel repeats an attempt ever more rarely, and so is seconds late to find a host that has come back.
func Eagerly(ctx context.Context, interval time.Duration) context.Context {
	return context.WithValue(ctx, eagerKey{}, interval)
}

// connect opens a raw connection. The first attempt has all of the time, since the way may just be slow.
func (t *Transport) connect(ctx context.Context, address string) (net.Conn, error) {
	interval, eager := ctx.Value(eagerKey{}).(time.Duration)
	if !eager {
		return t.config.Dial(ctx, "tcp", address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	later := make(chan net.Conn, 1)
	go func() {
		defer close(later)
		tick := time.NewTicker(interval)
		defer tick.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-tick.C:
			}
			brief, stop := context.WithTimeout(ctx, interval)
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
