package voter

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/verify"
)

// path is one connection of a link, dialled again whenever it ends. It drops what it cannot send, which the protocol allows.
type path struct {
	cfg    Config
	seat   verify.Seat
	hello  []byte
	filled chan struct{}

	summed   atomic.Bool  // the peer has said on this connection that it reads batches with checksums
	distance atomic.Int64 // how long the last dial took

	writing sync.Mutex      // taken before mu
	idle    *transport.Conn // nil unless it has sent all that it was given
	spare   []consensus.Message
	head    []byte
	pushed  bytes.Buffer

	mu     sync.Mutex
	hangUp context.CancelFunc // nil while there is no connection
	queue  []consensus.Message
	bytes  int
}

// enqueue takes the messages that are for its peer, unless it has no connection.
func (p *path) enqueue(messages []consensus.Envelope) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hangUp == nil {
		return false
	}
	for _, e := range messages {
		if e.Peer == p.seat.Identity {
			p.queue, p.bytes = append(p.queue, e.Message), p.bytes+messageCost
			if b, ok := e.Message.(*consensus.Batch); ok {
				p.bytes += len(b.Run.Bytes())
			}
		}
	}
	if p.bytes > maxQueued {
		p.hangUp()
		p.hangUp = nil
	}
	return true
}

// push gets the queue on its way, and never waits. Writing a little takes no longer than waking another thread to do it.
func (p *path) push() {
	if p.queued() > 0 {
		if sent := p.offer(); !sent || p.queued() > maxPushed {
			wait.Nudge(p.filled)
		}
	}
}

func (p *path) queued() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytes
}

// offer sends the queue unless that is long. It reports whether the connection took all that it was given.
func (p *path) offer() bool {
	if !p.writing.TryLock() {
		return false
	}
	defer p.writing.Unlock()
	if p.idle != nil {
		p.pushed.Reset()
		if p.drain(&p.pushed, maxPushed) != nil || p.pushed.Len() > 0 && !p.idle.Offer(p.pushed.Bytes()) {
			p.idle = nil
		}
	}
	return p.idle != nil
}

// drain frames the queued messages, unless they are over a limit. The caller holds writing.
func (p *path) drain(w io.Writer, limit int) error {
	p.spare = p.exchange(p.spare, limit)
	encode := consensus.Encode
	if p.summed.Load() {
		encode = consensus.EncodeSummed
	}
	for _, m := range p.spare {
		var payload []byte
		p.head, payload = encode(p.head[:0], m)
		if err := frame.Write(w, p.head, payload); err != nil {
			return err
		}
	}
	return nil
}

// exchange gives the queued messages for an emptied slice, or none if they are over a limit.
func (p *path) exchange(spare []consensus.Message, limit int) []consensus.Message {
	clear(spare)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytes > limit {
		return spare[:0]
	}
	queue := p.queue
	p.queue, p.bytes = spare[:0], 0
	return queue
}

func (p *path) setHangUp(hangUp context.CancelFunc) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hangUp, p.queue, p.bytes = hangUp, nil, 0
}

func (p *path) run(ctx context.Context) {
	code := "peer_refuses_" + p.seat.Name
	defer p.cfg.Alarms.Clear(code)
	// A short limit soon finds a link that has healed, and a long one gets through a slow link.
	limits := []time.Duration{time.Second, time.Second, 5 * time.Second}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		start := time.Now()
		conn, err := p.dial(ctx, limits[attempt%len(limits)])
		switch {
		case err == nil:
			p.distance.Store(int64(time.Since(start)))
			p.cfg.Alarms.Clear(code)
			p.cfg.Logger.Debug("a voter link ended", "seat", p.seat.Name, "cause", p.serve(ctx, conn))
			attempt = -1
		case errors.Is(err, transport.ErrRefused):
			p.cfg.Alarms.Raise(code, fmt.Sprintf("seat %s at %s: %v", p.seat.Name, p.seat.Address, err), "Check that node's address, genesis file and credentials.")
			wait.Sleep(ctx, 10*retryEvery)
		}
		wait.Sleep(ctx, retryEvery)
	}
}

func (p *path) dial(ctx context.Context, limit time.Duration) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	conn, err := p.cfg.Transport.Dial(ctx, p.seat.Address, transport.Peer)
	if err == nil && conn.Peer.Name != p.seat.Identity {
		return nil, errors.Join(fmt.Errorf("%w: %q answers there, not %q", transport.ErrRefused, conn.Peer.Name, p.seat.Identity), conn.Close())
	}
	return conn, err
}

func (p *path) serve(ctx context.Context, conn *transport.Conn) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() {
		_ = conn.SetDeadline(time.Now()) // the connection is being thrown away
		_ = conn.Close()
	})
	p.summed.Store(false)
	go func() {
		defer hangUp()
		for acks := make([]byte, 64); conn.SetReadDeadline(time.Now().Add(linkSilence)) == nil; {
			if _, err := conn.Read(acks); err != nil {
				return
			}
			p.summed.Store(acks[0] == ackSummed)
		}
	}()
	p.setHangUp(hangUp)
	defer p.setHangUp(nil)
	return p.keepWriting(ctx, conn)
}

// keepWriting sends what push leaves.
func (p *path) keepWriting(ctx context.Context, conn *transport.Conn) error {
	defer func() {
		p.writing.Lock()
		defer p.writing.Unlock()
		p.idle = nil
	}()
	w := bufio.NewWriterSize(conn, linkBuffer)
	_ = frame.Write(w, p.hello) // Flush reports the error
	ticker := time.NewTicker(keepAlive)
	defer ticker.Stop()
	for {
		if err := p.write(conn, w); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.filled:
		case <-ticker.C:
			_ = frame.Write(w)
		}
	}
}

func (p *path) write(conn *transport.Conn, w *bufio.Writer) error {
	p.writing.Lock()
	defer p.writing.Unlock()
	_, err := conn.Write(nil) // the rest of an Offer
	if err = cmp.Or(err, p.drain(w, math.MaxInt), w.Flush()); err == nil {
		p.idle = conn
	}
	return err
}
