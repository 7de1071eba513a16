package voter

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tally/internal/consensus"
	"tally/internal/frame"
	"tally/internal/transport"
	"tally/internal/wait"
	"tally/verify"
)

// Each voter sends on a connection that it dialled itself. The first frame lists the addresses of its
// membership, and the others are messages. The receiver sends back only a byte now and then, to show that it reads.
const (
	ackEvery     = 200 * time.Millisecond
	linkSilence  = 2500 * time.Millisecond // a connection that is silent this long is given up
	maxQueued    = 32 << 20                // a peer that is this far behind is cut off, and catches up by the feed
	messageCost  = 512
	maxPeerFrame = 2 * maxBacklog
	linkBuffer   = 256 << 10
)

// links holds a link to each of the other seats.
type links struct {
	cfg     Config
	running sync.WaitGroup
	out     map[string]*link // by transport identity; only the session's step touches it

	mu    sync.Mutex
	hints map[string][]string // by transport identity
}

func newLinks(cfg Config) *links {
	return &links{cfg: cfg, out: map[string]*link{}, hints: map[string][]string{}}
}

// connect keeps links to just the membership's other seats.
func (ls *links) connect(members verify.Membership, self string) {
	for identity, l := range ls.out {
		if _, ok := members.SeatOf(identity); !ok {
			l.stop()
			delete(ls.out, identity)
		}
	}
	var addresses []string
	for _, seat := range members.Seats {
		addresses = append(addresses, seat.Address)
	}
	for _, seat := range members.Seats {
		if seat.Identity != self && ls.out[seat.Identity] == nil {
			ctx, stop := context.WithCancel(context.Background())
			l := &link{cfg: ls.cfg, seat: seat, hello: []byte(strings.Join(addresses, "\n")), stop: stop, filled: make(chan struct{}, 1)}
			ls.out[seat.Identity] = l
			ls.running.Go(func() { l.run(ctx) })
		}
	}
}

func (ls *links) close() {
	for _, l := range ls.out {
		l.stop()
	}
	ls.running.Wait()
}

func (ls *links) send(messages []consensus.Envelope) {
	if len(messages) == 0 {
		return
	}
	for identity, l := range ls.out {
		l.enqueue(identity, messages)
	}
}

func (ls *links) hint(identity string, hello []byte) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.hints[identity] = strings.SplitN(string(hello), "\n", verify.Seats)
}

func (ls *links) hinted() []string {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	addresses := slices.Concat(slices.Collect(maps.Values(ls.hints))...)
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// link sends to one peer. It drops what it cannot send, which the protocol allows.
type link struct {
	cfg    Config
	seat   verify.Seat
	hello  []byte
	stop   context.CancelFunc
	filled chan struct{}

	mu     sync.Mutex
	hangUp context.CancelFunc // nil while there is no connection
	queue  []consensus.Message
	bytes  int
}

func (l *link) enqueue(identity string, messages []consensus.Envelope) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangUp == nil {
		return
	}
	for _, e := range messages {
		if e.Peer == identity {
			l.queue, l.bytes = append(l.queue, e.Message), l.bytes+messageCost
			if b, ok := e.Message.(*consensus.Batch); ok {
				l.bytes += len(b.Run.Bytes())
			}
		}
	}
	if l.bytes > maxQueued {
		l.hangUp()
		l.hangUp = nil
	}
	if len(l.queue) > 0 {
		wait.Nudge(l.filled)
	}
}

// exchange gives the queued messages for an emptied slice.
func (l *link) exchange(spare []consensus.Message) []consensus.Message {
	clear(spare)
	l.mu.Lock()
	defer l.mu.Unlock()
	queue := l.queue
	l.queue, l.bytes = spare[:0], 0
	return queue
}

func (l *link) setHangUp(hangUp context.CancelFunc) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hangUp, l.queue, l.bytes = hangUp, nil, 0
}

func (l *link) run(ctx context.Context) {
	code := "peer_refuses_" + l.seat.Name
	defer l.cfg.Alarms.Clear(code)
	// A short limit soon finds a link that has healed, and a long one gets through a slow link.
	limits := []time.Duration{time.Second, time.Second, 5 * time.Second}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		conn, err := l.dial(ctx, limits[attempt%len(limits)])
		switch {
		case err == nil:
			l.cfg.Alarms.Clear(code)
			l.cfg.Logger.Debug("a voter link ended", "seat", l.seat.Name, "cause", l.serve(ctx, conn))
			attempt = -1
		case errors.Is(err, transport.ErrRefused):
			l.cfg.Alarms.Raise(code, fmt.Sprintf("seat %s at %s: %v", l.seat.Name, l.seat.Address, err), "Check that node's address, genesis file and credentials.")
			wait.Sleep(ctx, 10*retryEvery)
		}
		wait.Sleep(ctx, retryEvery)
	}
}

func (l *link) dial(ctx context.Context, limit time.Duration) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	conn, err := l.cfg.Transport.Dial(ctx, l.seat.Address, transport.Peer)
	if err == nil && conn.Peer.Name != l.seat.Identity {
		return nil, errors.Join(fmt.Errorf("%w: %q answers there, not %q", transport.ErrRefused, conn.Peer.Name, l.seat.Identity), conn.Close())
	}
	return conn, err
}

func (l *link) serve(ctx context.Context, conn *transport.Conn) error {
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
	l.setHangUp(hangUp)
	defer l.setHangUp(nil)
	return l.write(ctx, bufio.NewWriterSize(conn, linkBuffer))
}

func (l *link) write(ctx context.Context, w *bufio.Writer) error {
	err := frame.Write(w, l.hello)
	var queue []consensus.Message
	var head, payload []byte
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-l.filled:
		}
		queue = l.exchange(queue)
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
