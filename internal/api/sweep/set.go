// Package sweep reads many sockets from one goroutine, in sweeps with pauses between them.
//
// Go's own poller wakes a thread for each message that arrives, which costs several times what
// reading it does. A sweep takes whatever has arrived since the last one, on one wake-up. The first
// message after a quiet spell is read at once.
//
// It needs Linux. Elsewhere, and for a connection that is not a socket, Adopt gives [errors.ErrUnsupported].
package sweep

import (
	"sync"
	"time"
)

const (
	// readSize is the most that one socket gives in one sweep, so that none can starve the others.
	readSize = 64 << 10
	// linger is how long the goroutine outlives its last socket.
	linger = time.Second
)

// Set is the sockets that one goroutine reads. That goroutine runs only while there are any.
type Set struct {
	period time.Duration
	swept  func() time.Duration

	mu      sync.Mutex
	poller  *poller // nil while the goroutine is not running
	sockets map[int]*Socket
}

// NewSet returns an empty set. Each sweep ends with a call of swept, which says for how long another would be of no use.
// Sweeps start at least a period apart, unless they fall behind.
func NewSet(period time.Duration, swept func() time.Duration) *Set {
	return &Set{period: period, swept: swept, sockets: map[int]*Socket{}}
}

func (s *Set) add(socket *Socket) (*poller, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.poller == nil {
		p, err := newPoller()
		if err != nil {
			return nil, err
		}
		s.poller = p
		go s.run(p)
	}
	if err := s.poller.add(socket.fd); err != nil {
		return nil, err
	}
	s.sockets[socket.fd] = socket
	return s.poller, nil
}

func (s *Set) remove(fd int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sockets, fd)
}

func (s *Set) socket(fd int) *Socket {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sockets[fd]
}

func (s *Set) run(p *poller) {
	buffer := make([]byte, readSize)
	for {
		ready := p.wait(linger)
		start, found, behind := time.Now(), false, false
		for fd, readable := range ready {
			// The descriptor may have passed to a newer socket, which then finds nothing to read.
			if socket := s.socket(fd); socket != nil {
				found, behind = true, socket.serve(readable, buffer) || behind
			}
		}
		if !found {
			if s.retire() {
				return
			}
			continue
		}
		if pause := max(s.swept(), s.period-time.Since(start)); pause > 0 && !behind {
			sleep(pause)
		}
	}
}

func (s *Set) retire() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sockets) > 0 {
		return false
	}
	s.poller.close()
	s.poller = nil
	return true
}
