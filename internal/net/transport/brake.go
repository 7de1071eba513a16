package transport

import "context"

// Brake slows the HTTP and Read connections of callers that are over their share, and the clients of a starved node. Its methods may wait.
type Brake interface {
	// BeforeRead reports whether the name is being slowed.
	BeforeRead(name string, bytes int) bool
	BeforeWrite(name string, bytes int)
	// NoteHandshake counts a client's handshake as work done. It does not wait.
	NoteHandshake()

	// Starved reports that the node lacks the processor time for all its clients. The next two wait only then, for its own work to go first.
	Starved() bool
	// BeforeHandshake comes before the costly part of a Submit or Read handshake.
	BeforeHandshake(ctx context.Context)
	// BeforeCalls comes once a Read connection has brought something.
	BeforeCalls()
}

// SetBrake gives the transport its brake. Call it before Serve, or while callers are held.
func (t *Transport) SetBrake(brake Brake) { t.brake.Store(&brake) }

func (l *link) brakeRead(bytes int) (braked bool) {
	return l.brakes.Load() && (*l.transport.brake.Load()).BeforeRead(l.peer.Name, bytes)
}

func (l *link) brakeCalls() {
	if l.bringsCalls.Load() {
		(*l.transport.brake.Load()).BeforeCalls()
	}
}

func (l *link) brakeWrite(bytes int) {
	if l.brakes.Load() {
		(*l.transport.brake.Load()).BeforeWrite(l.peer.Name, bytes)
	}
}
