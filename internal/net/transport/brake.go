package transport

import "context"

// Brake slows the HTTP and Read connections of callers that are over their share, and a flood of handshakes. Its methods may wait.
type Brake interface {
	// BeforeRead reports whether the name is being slowed.
	BeforeRead(name string, bytes int) bool
	BeforeWrite(name string, bytes int)
	// BeforeHandshake comes before the costly part of a client's handshake, for one of each host at a time.
	BeforeHandshake()
}

// SetBrake gives the transport its brake. Call it before Serve.
func (t *Transport) SetBrake(brake Brake) { t.brake = brake }

// brakeHandshake waits in a host's line, and then for the brake.
func (t *Transport) brakeHandshake(ctx context.Context, line chan struct{}) error {
	select {
	case line <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if t.brake != nil {
		t.brake.BeforeHandshake()
	}
	<-line
	return nil
}

func (l *link) brakeRead(bytes int) (braked bool) {
	return l.brakes.Load() && l.transport.brake.BeforeRead(l.peer.Name, bytes)
}

func (l *link) brakeWrite(bytes int) {
	if l.brakes.Load() {
		l.transport.brake.BeforeWrite(l.peer.Name, bytes)
	}
}
