package sweep

import (
	"sync"
	"sync/atomic"
)

const (
	// Readers is the most goroutines that share a sweep.
	Readers = 4
	// socketsPerReader take far longer to read than another thread takes to wake.
	socketsPerReader = 32
)

// buffers has one for each reader.
type buffers [Readers][readSize]byte

// ready is a socket that a sweep has to serve.
type ready struct {
	socket   *Socket
	readable bool
}

// round is one sweep. Its readers take the sockets one by one, so a helper that wakes late holds nothing up.
type round struct {
	sockets []ready
	buffers *buffers
	taken   atomic.Int64
	behind  atomic.Bool
	over    sync.RWMutex // helpers share it while they work; it is then locked for good
}

// serveAll serves each socket once, and reports whether any may have more to read.
func serveAll(sockets []ready, buffers *buffers) (behind bool) {
	r := &round{sockets: sockets, buffers: buffers}
	for reader := 1; reader < min(len(sockets)/socketsPerReader, Readers); reader++ {
		go r.help(reader)
	}
	r.work(0)
	r.over.Lock()
	return r.behind.Load()
}

func (r *round) help(reader int) {
	if r.over.TryRLock() {
		defer r.over.RUnlock()
		r.work(reader)
	}
}

func (r *round) work(reader int) {
	for i := int(r.taken.Add(1)) - 1; i < len(r.sockets); i = int(r.taken.Add(1)) - 1 {
		if next := r.sockets[i]; next.socket.serve(next.readable, reader, r.buffers[reader][:]) {
			r.behind.Store(true)
		}
	}
}
