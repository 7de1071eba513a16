package transport

// Brake slows the HTTP and Read connections of callers that are over their share. Its methods may wait.
type Brake interface {
	// BeforeRead reports whether the name is being slowed.
	BeforeRead(name string, bytes int) bool
	BeforeWrite(name string, bytes int)
	// NoteHandshake counts a client's handshake as work done. It does not wait.
	NoteHandshake()
}

// SetBrake gives the transport its brake. Call it before Serve, or while callers are held.
func (t *Transport) SetBrake(brake Brake) { t.brake.Store(&brake) }

func (l *link) brakeRead(bytes int) (braked bool) {
	return l.brakes.Load() && (*l.transport.brake.Load()).BeforeRead(l.peer.Name, bytes)
}

func (l *link) brakeWrite(bytes int) {
	if l.brakes.Load() {
		(*l.transport.brake.Load()).BeforeWrite(l.peer.Name, bytes)
	}
}
