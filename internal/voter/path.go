package voter

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tally/internal/consensus"
	"tally/internal/frame"
	"tally/internal/transport"
	"tally/internal/wait"
	"tally/verify"
)

// path is one connection of a link, dialled again whenever it ends. It drops what it cannot send, which the protocol allows.
type path struct {
	cfg    Config
	seat   verify.Seat
	hello  []byte
	filled chan struct{}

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
	if len(p.queue) > 0 {
		wait.Nudge(p.filled)
	}
	return true
}

// exchange gives the queued messages for an emptied slice.
func (p *path) exchange(spare []consensus.Message) []consensus.Message {
	clear(spare)
	p.mu.Lock()
	defer p.mu.Unlock()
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
		conn, err := p.dial(ctx, limits[attempt%len(limits)])
		switch {
		case err == nil:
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
	go func() {
		defer hangUp()
		for acks := make([]byte, 64); conn.SetReadDeadline(time.Now().Add(linkSilence)) == nil; {
			if _, err := conn.Read(acks); err != nil {
				return
			}
		}
	}()
	p.setHangUp(hangUp)
	defer p.setHangUp(nil)
	return p.write(ctx, bufio.NewWriterSize(conn, linkBuffer))
}

func (p *path) write(ctx context.Context, w *bufio.Writer) error {
	err := errors.Join(frame.Write(w, p.hello), w.Flush())
	var queue []consensus.Message
	var head, payload []byte
	idle := time.NewTimer(keepAlive)
	defer idle.Stop()
	for ; err == nil; idle.Reset(keepAlive) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.filled:
		case <-idle.C:
			_ = frame.Write(w) // Flush reports the error
		}
		queue = p.exchange(queue)
		for _, m := range queue {
			head, payload = consensus.Encode(head[:0], m)
			if err := frame.Write(w, head, payload); err != nil {
				return err
			}
		}
		err = w.Flush()
	}
	return err
}
