package api

import (
	"errors"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/sweep"
	"tally/internal/net/frame"
)

const (
	// sweepPeriod is the least time between sweeps. They usually wait for the voter's next batch, as their commands would.
	sweepPeriod = 250 * time.Microsecond
	// sweepBytes is how much of the commands is held before the voter gets them, if a sweep brings more.
	sweepBytes = 1 << 20
	// recordBytes is the most that one read from TLS gives.
	recordBytes = 16 << 10
)

// swept is a framed stream that the sweeper reads.
type swept struct {
	*framed
	socket  *sweep.Socket
	session *session
	partial []byte // the start of a frame
}

func (w *swept) Send(response *tallyv1.SubmitStreamResponse) error {
	if err := w.framed.Send(response); err != nil {
		return err
	}
	return w.socket.Drain()
}

// sweeper reads the commands of all framed streams, and gives the voter those of one sweep together.
type sweeper struct {
	set *sweep.Set

	// These belong to the set's goroutine.
	received []byte // what the entries of gathered point into
	parser   requestParser
	gathered gathering
}

func newSweeper(s *Server) *sweeper {
	p := &sweeper{gathered: gathering{Server: s}}
	p.set = sweep.NewSet(sweepPeriod, p.finish)
	return p
}

// finish ends a sweep, and returns the time until the voter can use another.
func (p *sweeper) finish() time.Duration {
	if p.forward(); p.gathered.Voter == nil {
		return 0
	}
	return p.gathered.Voter.UntilBatch()
}

func (p *sweeper) forward() {
	p.gathered.forward()
	p.received = p.received[:0]
}

// read takes all that a stream has sent.
func (p *sweeper) read(w *swept) {
	if p.received == nil {
		p.received = make([]byte, 0, sweepBytes)
	}
	for {
		if cap(p.received)-len(p.received) < recordBytes {
			p.forward()
		}
		room := p.received[len(p.received):cap(p.received)]
		n, err := w.Conn.Read(room)
		p.received = p.received[:len(p.received)+n]
		if errors.Is(err, sweep.ErrDry) && n == 0 {
			return
		}
		if err != nil && !errors.Is(err, sweep.ErrDry) || p.take(w, room[:n]) != nil {
			_ = w.socket.Close()
			return
		}
	}
}

// take gathers the commands of the requests that these bytes complete.
func (p *sweeper) take(w *swept, received []byte) error {
	joined := len(w.partial) > 0
	if joined {
		received = append(w.partial, received...)
	}
	for {
		raw, rest, whole, err := frame.Cut(received, maxRequest)
		if err != nil {
			return err
		}
		if !whole {
			break
		}
		request, err := p.parser.parse(raw)
		if err != nil {
			return err
		}
		w.notePing(request)
		if err := p.gathered.add(w.session, request); err != nil {
			return err
		}
		received, joined = rest, false
	}
	// Gathered entries may point into the old partial, so a new frame gets new memory.
	if w.partial = received; !joined {
		w.partial = append([]byte(nil), received...)
	}
	return nil
}
