package mesh

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/credentials/pki"
	"tally/internal/feed/route"
	"tally/internal/feed/stripe"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/verify"
)

const (
	helloTime = 10 * time.Second
	// maxQueue messages are far more than a peer that reads ever leaves waiting.
	maxQueue = 16384
	// stuckTime is how long one write may take. It outlasts the outages that TCP itself survives well.
	stuckTime = time.Minute
	// batchBytes go out in one write. A range waits behind chunks that come meanwhile.
	batchBytes = 256 << 10
)

// errForged marks what no honest peer sends.
var errForged = errors.New("it sent something false")

func forged(cause error) error { return fmt.Errorf("%w: %w", errForged, cause) }

func unexpected(m message) error { return forged(fmt.Errorf("an unexpected %T", m)) }

// link is one connection. One goroutine reads it, and one writes what any other has queued.
type link struct {
	node   *Node
	conn   *transport.Conn
	reader *bufio.Reader
	socket transport.PatientReader // under reader
	ctx    context.Context
	end    context.CancelCauseFunc
	hello         // the peer's
	called string // the address that this end dialled; empty if the peer did

	openedAt   time.Duration
	readAt     atomic.Int64 // when its last bytes came
	partAt     atomic.Int64 // when the last bytes of a range came
	attestee   atomic.Bool  // the peer asks for attestations
	lent       *[]byte      // holds the chunk that is being handled; the reader's own
	inPart     bool         // the frame that is being read is one; the reader's own
	pacing     pacing       // the writer's own
	auditReply auditReply   // the last that came; the reader's own

	wake chan struct{}
	mu   sync.Mutex
	fast []queued
	slow []queued // the parts of ranges

	sent   float64 // the bytes of those, of late; mu guards it
	sentAt time.Duration

	// Guarded by Node.mu.
	holding     route.Holding
	heardAt     time.Duration // when that came
	nearedAt    time.Duration // when it last grew towards the newest epoch
	busyAt      time.Duration // when it last had no room for a range
	subscribed  route.Subscription
	admitted    stripe.Set
	queued      int // bytes that it had yet to send
	queuedAt    time.Duration
	requests    map[uint32]*request // that this end has made
	long        *request            // the one of those that may hold more than longRange
	laidOut     bool                // the layout gives it some of the admitted stripes
	silentLooks int                 // since it was pinged
	audits      int                 // audit replies that may still come
	auditedAt   time.Duration
	attestor    bool   // this end has asked for attestations
	hinted      uint64 // the version of the last roster sent, or heard
}

type queued struct {
	message
	ahead message       // goes just before it, unless nil
	at    time.Duration // when a chunk was queued; zero for what is never dropped
	sent  chan struct{} // closed once it is written, unless nil
}

func (l *link) close() { l.end(nil) }

func (l *link) name() string { return l.conn.Peer.Name }

func (l *link) voter() bool { return l.conn.Peer.Roles.Has(pki.Voter) }

// open exchanges hellos. The link lasts until its close, or the end of ctx.
func (n *Node) open(ctx context.Context, conn *transport.Conn, called string) (*link, error) {
	l := &link{node: n, conn: conn, called: called, wake: make(chan struct{}, 1), requests: map[uint32]*request{}}
	l.socket.Conn, l.reader = conn, bufio.NewReader(arrivals{l})
	conn.Paced()
	l.ctx, l.end = context.WithCancelCause(ctx)
	l.openedAt = n.now()
	context.AfterFunc(l.ctx, func() { _ = conn.Close() })
	defer time.AfterFunc(helloTime, l.close).Stop()
	_, err := conn.Write(appendFrame(nil, hello{n.cfg.Address, n.cfg.Thin, n.history().Membership().Epoch}))
	var m message
	if err == nil {
		m, err = l.read()
	}
	var ok bool
	l.hello, ok = m.(hello)
	if err == nil && !ok {
		err = unexpected(m)
	}
	if err != nil {
		l.close()
		return nil, err
	}
	wait.Nudge(l.wake)
	go l.write()
	return l, nil
}

// readFrame has a caller pay for what it sends. The links that this end opens are few.
func (l *link) readFrame() ([]byte, error) {
	if l.called == "" {
		return l.conn.ReadCharged(l.reader, &l.socket, maxFrame)
	}
	l.inPart = false
	start, err := l.reader.Peek(5) // the length and the tag
	if err != nil {
		return nil, err
	}
	if l.inPart = start[4] == tagPart; l.inPart {
		l.partAt.Store(l.readAt.Load())
	}
	if start[4] != tagChunk {
		return frame.Read(l.reader, nil, maxFrame)
	}
	l.lent = buffers.Get().(*[]byte)
	raw, err := frame.Read(l.reader, *l.lent, maxFrame)
	if cap(raw) <= 2*batchBytes {
		*l.lent = raw
	}
	return raw, err
}

func (l *link) read() (message, error) {
	raw, err := l.readFrame()
	if err != nil {
		return nil, err
	}
	m, err := decode(raw)
	if err != nil {
		return nil, forged(err)
	}
	return m, nil
}

// listen hands each message to handle, until either fails. A chunk's memory lasts only until handle returns.
func (l *link) listen(handle func(*link, message) error) error {
	defer l.close()
	for {
		m, err := l.read()
		if err == nil {
			err = handle(l, m)
		}
		if l.lent != nil {
			buffers.Put(l.lent)
			l.lent = nil
		}
		if err != nil {
			return err
		}
	}
}

// send queues a message. It never waits.
func (l *link) send(m message) { l.enqueue(queued{message: m}) }

// push queues a chunk, in place of any that have gone stale.
func (l *link) push(now time.Duration, m chunk) { l.enqueue(queued{message: m, at: now}) }

func (l *link) enqueue(q queued) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if q.at != 0 {
		stale := func(old queued) bool { return old.at != 0 && q.at-old.at > route.StaleAfter }
		if oldest := slices.IndexFunc(l.fast, func(old queued) bool { return old.at != 0 }); oldest >= 0 && stale(l.fast[oldest]) {
			l.fast = slices.DeleteFunc(l.fast, stale)
		}
	}
	l.fast = append(l.fast, q)
	if len(l.fast) > maxQueue {
		l.close()
	}
	wait.Nudge(l.wake)
}

// sendSlowly sends a message when no other is waiting, and reports whether that happened in time.
func (l *link) sendSlowly(ahead, m message, limit time.Duration) bool {
	sent := make(chan struct{})
	l.mu.Lock()
	l.slow = append(l.slow, queued{message: m, ahead: ahead, sent: sent})
	l.mu.Unlock()
	wait.Nudge(l.wake)
	ctx, cancel := context.WithTimeout(l.ctx, limit)
	defer cancel()
	return wait.For(ctx, sent)
}

func (l *link) next() (q queued, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, queue := range []*[]queued{&l.fast, &l.slow} {
		if len(*queue) > 0 {
			q = (*queue)[0]
			(*queue)[0], *queue = queued{}, (*queue)[1:]
			return q, true
		}
	}
	return queued{}, false
}

// buffers lends out memory for one write or one chunk, so that a link at rest holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// write sends what is queued. Handovers go first, so that the peer can check every seal that follows,
// and the end that serves adds what it holds.
func (l *link) write() {
	defer l.close()
	n, epoch := l.node, l.Epoch
	var told route.Holding
	var attested *attestation
	toldDelay := noDelay
	for first := true; wait.For(l.ctx, l.wake); first = false {
		batch := l.batch()
		buffer := buffers.Get().(*[]byte)
		out := (*buffer)[:0]
		if l.called == "" {
			newest := n.attestation.Load() // before the handovers, which must reach its epoch
			out, epoch = appendHandovers(out, n.history(), epoch)
			if held := n.holding(n.cfg.Log.Head()); first || held != told {
				out, told = appendFrame(out, holding(held)), held
			}
			if d := n.delay.Load(); d != toldDelay {
				out, toldDelay = appendFrame(out, delay(d)), d
			}
			if newest != attested && l.attestee.Load() {
				out, attested = appendFrame(out, *newest), newest
			}
		}
		for _, q := range batch {
			if q.ahead != nil {
				out = appendFrame(out, q.ahead)
			}
			out = l.appendOutgoing(out, q.message)
		}
		err := l.flush(out)
		*buffer = out
		buffers.Put(buffer)
		if err != nil {
			return
		}
		for _, q := range batch {
			if q.sent != nil {
				close(q.sent)
			}
		}
	}
}

// batch takes about batchBytes from the queues, and wakes the writer again if that leaves any.
func (l *link) batch() (batch []queued) {
	for bytes := 0; bytes < batchBytes; {
		q, ok := l.next()
		if !ok {
			return batch
		}
		switch m := q.message.(type) {
		case chunk:
			bytes += len(m.Bytes)
		case part:
			bytes += len(m.Entries)
		}
		batch = append(batch, q)
	}
	wait.Nudge(l.wake)
	return batch
}

func (l *link) flush(out []byte) error {
	if len(out) == 0 {
		return nil
	}
	if err := l.conn.SetWriteDeadline(time.Now().Add(stuckTime)); err != nil {
		return err
	}
	if l.called == "" && !l.voter() {
		l.pace(len(out))
	}
	_, err := l.conn.Write(out)
	return err
}

func appendHandovers(out []byte, history *verify.History, after verify.Epoch) ([]byte, verify.Epoch) {
	newest := history.Membership().Epoch
	if newest <= after {
		return out, after
	}
	for _, h := range history.Handovers() {
		if h.Membership.Epoch > after {
			out = appendFrame(out, handover(h))
		}
	}
	return out, newest
}

func appendFrame(out []byte, m message) []byte {
	w := wire.Writer(append(out, 0, 0, 0, 0))
	m.encode(&w)
	binary.BigEndian.PutUint32(w[len(out):], uint32(len(w)-len(out)-4))
	return w
}
