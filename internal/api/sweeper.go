package api

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tally/internal/api/admission"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/sweep"
)

const (
	// sweepPeriod is the least time between sweeps. They usually wait for the voter's next batch, as their commands would.
	sweepPeriod = 250 * time.Microsecond
	// sweepBytes is how much of the commands is held before the voter gets them, if a sweep brings more.
	sweepBytes = 1 << 20
	// recordBytes is the most that one read from TLS gives.
	recordBytes = 16 << 10

	// Two bytes make an invalid command, so one socket's part of a sweep may hold 32,000. A stream may send a few for nothing.
	// Beyond that all streams share floodRate a second, and each is not read until its turn.
	strayRate, strayBurst = 100, 1000
	floodRate             = 100_000
	// A client is told that a request is arriving once it has taken slowRequest, and then every receivingEvery.
	slowRequest, receivingEvery = 10 * time.Millisecond, 100 * time.Millisecond
)

// swept is a framed stream that the sweeper reads.
type swept struct {
	framed
	socket  *sweep.Socket
	session *session
	partial []byte        // the start of a frame; its capacity is charged to the sender
	strays  *rate.Limiter // nil until it has sent an invalid command
	floods  bool
	owed    atomic.Int64 // the cost of its last flood but the first, as a duration

	requests uint64
	inHand   time.Time // since when a part of a request has been, or zero
	toldSlow time.Time
}

// sweeper reads the commands of all framed streams, and gives the voter those of one sweep together.
type sweeper struct {
	*Server
	set      *sweep.Set
	flooders flooders
	readers  [sweep.Readers]*sweepReader
}

// sweepReader is what one goroutine gathers in a sweep.
type sweepReader struct {
	*sweeper
	received  []byte   // what the entries of gathered point into,
	assembled [][]byte // and the frames that came in pieces
	request   tallyv1.SubmitStreamRequest
	gathered  admission.Batch
}

func newSweeper(s *Server) *sweeper {
	p := &sweeper{Server: s, flooders: flooders{until: map[string]time.Time{}}}
	for i := range p.readers {
		p.readers[i] = &sweepReader{sweeper: p}
	}
	p.set = sweep.NewSet(sweepPeriod, p.finish)
	return p
}

// finish ends a sweep, and returns the time until the voter can use another.
func (p *sweeper) finish() time.Duration {
	// The voter seals a batch that is due with the first commands that it gets, and the rest would wait for the next.
	all := &p.readers[0].gathered
	for _, r := range p.readers[1:] {
		if all.Full() {
			p.admission.Pass(all)
		}
		all.Take(&r.gathered)
	}
	for _, r := range p.readers {
		r.forward()
	}
	if p.Voter == nil {
		return 0
	}
	return p.Voter.UntilBatch()
}

func (p *sweepReader) forward() {
	p.admission.Pass(&p.gathered)
	for _, buffer := range p.assembled {
		freeFrameBuffer(buffer)
	}
	clear(p.assembled)
	p.received, p.assembled = p.received[:0], p.assembled[:0]
}

// read takes all that a stream has sent.
func (p *sweepReader) read(w *swept) {
	if p.received == nil {
		p.received = make([]byte, 0, sweepBytes)
	}
	defer w.watchLine(w.requests)
	for {
		if cap(p.received)-len(p.received) < recordBytes {
			p.forward()
		}
		room := p.received[len(p.received):cap(p.received)]
		n, err := w.Conn.Read(room)
		p.received = p.received[:len(p.received)+n]
		if errors.Is(err, sweep.ErrDry) && n == 0 {
			p.restAfterFlood(w)
			return
		}
		if err != nil && !errors.Is(err, sweep.ErrDry) || p.take(w, room[:n]) != nil {
			_ = w.socket.Close()
			return
		}
	}
}

// watchLine follows a read, before which so many requests had come. One that ended none has left bytes in TLS, or in partial.
func (w *swept) watchLine(before uint64) {
	unfinished := w.requests == before || len(w.partial) > 0
	if !unfinished && w.inHand.IsZero() {
		return
	}
	now := time.Now()
	if !w.inHand.IsZero() && now.Sub(w.inHand) >= slowRequest && now.Sub(w.toldSlow) >= receivingEvery {
		w.toldSlow = now
		w.session.sayReceiving()
	}
	if !unfinished {
		w.inHand = time.Time{}
	} else if w.requests != before || w.inHand.IsZero() {
		w.inHand = now
	}
}

// restAfterFlood has a stream pay for the invalid commands that it has sent in this sweep.
func (p *sweepReader) restAfterFlood(w *swept) {
	count := w.session.invalid
	if count == 0 {
		return
	}
	now := time.Now()
	if w.session.invalid = 0; w.strays == nil {
		w.strays = rate.NewLimiter(strayRate, strayBurst)
	}
	if !w.strays.AllowN(now, count) {
		cost := time.Duration(count) * time.Second / floodRate
		rest := p.flooders.spend(cost)
		if w.floods {
			w.owed.Store(int64(cost))
		} else {
			w.floods = true
			p.flooders.charge(w.session.submitter, cost)
		}
		w.socket.Pause(rest)
	}
}

// take gathers the commands of the requests that these bytes complete.
func (p *sweepReader) take(w *swept, received []byte) error {
	for len(received) > 0 {
		var raw []byte
		var err error
		raw, received, err = p.cut(w, received)
		if raw == nil || err != nil {
			return err
		}
		if err := p.gather(w, raw); err != nil {
			return err
		}
	}
	return nil
}

// gather takes one request. All streams share its memory, so nothing may stay there, least of all from one that is malformed.
func (p *sweepReader) gather(w *swept, raw []byte) error {
	defer resetRequest(&p.request)
	if err := decodeRequest(&p.request, raw); err != nil {
		return err
	}
	w.requests, w.socket.Wait = w.requests+1, nil
	w.notePing(&p.request)
	return w.session.gather(&p.gathered, &p.request)
}
