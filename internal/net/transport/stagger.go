package transport

import (
	"context"
	"crypto/tls"
	"time"
)

// firstStagger is how long a reader's handshake may take before it dials again. It doubles with each dial.
const firstStagger = time.Second

// dialStaggered is dialTLS for a reader, whose address may be a balancer's. That may hand the connection to a node which hangs,
// and only another connection reaches another node. The first dial to end settles it, and the others are dropped.
func (t *Transport) dialStaggered(ctx context.Context, address, protocol string) (*tls.Conn, *link, error) {
	type outcome struct {
		secure *tls.Conn
		link   *link
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, settled := make(chan outcome), make(chan struct{})
	defer close(settled)
	for delay := firstStagger; ; delay *= 2 {
		again := time.NewTimer(delay)
		connected := func() {}
		if ctx.Value(eagerKey{}) != nil { // Such a dial repeats itself until it is connected, and each further one would too.
			again.Stop()
			connected = func() { again.Reset(delay) }
		}
		go func() {
			secure, l, err := t.dialNoting(ctx, address, protocol, connected)
			select {
			case ended <- outcome{secure, l, err}:
			case <-settled:
				if err == nil {
					_ = l.Close() // Nothing was sent on it.
				}
			}
		}()
		select {
		case first := <-ended:
			return first.secure, first.link, first.err
		case <-again.C:
		}
	}
}
