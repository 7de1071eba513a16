// Package framedrpc carries unary RPCs over one connection of plain frames, at a fraction of the
// cost of HTTP/2. It is a transport for the RPC library, so the same generated clients and
// handlers run over it.
//
// A request is a tag of eight bytes, the procedure behind its length, and the message. A response
// is that tag, a code of four bytes, and the message or the error's text. Responses come in any
// order. A request with no procedure is a ping, which also cancels the call of its tag, if that is in progress.
//
// Calls must be safe to repeat: one that meets a broken connection is sent once more.
package framedrpc

import (
	"encoding/binary"
	"net"
	"sync"

	"tally/internal/base/budget"
	"tally/internal/base/wire"
)

// keptBuffer is the most memory that an idle outbox holds on to.
const keptBuffer = 64 << 10

// outboxCopies allows for a buffer that has grown to twice its content.
const outboxCopies = 2

// outbox writes frames for many goroutines. Frames that come during a write share the next one.
type outbox struct {
	conn net.Conn
	tab  *budget.Tab // pays for a server's large answers until they are written

	mu      sync.Mutex
	drained sync.Cond
	long    [][]byte // to be written before waiting
	waiting wire.Writer
	paid    int // bytes of both that are on the tab
	unsent  int // bytes of both
	spare   []byte
	writing bool
}

func newOutbox(conn net.Conn) *outbox {
	o := &outbox{conn: conn}
	o.drained.L = &o.mu
	return o
}

// send writes a frame of a tag and what fill appends.
func (o *outbox) send(tag uint64, fill func(*wire.Writer)) {
	o.add(tag, 0, fill)
	o.flush()
}

// add is send that leaves the frame for the next flush. The caller has paid for so many of its bytes.
func (o *outbox) add(tag uint64, paid int, fill func(*wire.Writer)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	start := len(o.waiting)
	o.paid += paid
	o.waiting.U32(0)
	o.waiting.U64(tag)
	fill(&o.waiting)
	binary.BigEndian.PutUint32(o.waiting[start:], uint32(len(o.waiting)-start-4))
	o.unsent += len(o.waiting) - start
	// One buffer for all that a caller leaves unread would be copied as it grew, and nothing can preempt a copy.
	if len(o.waiting) > keptBuffer {
		o.long, o.waiting = append(o.long, o.waiting), nil
	}
}

// flush has the waiting frames written. A failed write closes the connection, which its reader then reports.
func (o *outbox) flush() {
	o.mu.Lock()
	first := !o.writing && o.unsent > 0
	o.writing = o.writing || first
	o.mu.Unlock()
	// The first write is this goroutine's, which saves a wake-up. It does not stay for other people's.
	if first && o.writeWaiting() {
		go func() {
			for more := true; more; {
				more = o.writeWaiting()
			}
		}()
	}
}

func (o *outbox) writeWaiting() (more bool) {
	o.mu.Lock()
	long, frames, paid := o.long, o.waiting, o.paid
	o.long, o.waiting, o.paid, o.unsent, o.spare = nil, o.spare, 0, 0, nil
	o.mu.Unlock()
	for _, part := range long {
		o.write(part)
	}
	if len(frames) > 0 {
		o.write(frames)
	}
	if paid > 0 {
		o.tab.Release(outboxCopies * int64(paid))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if cap(frames) <= keptBuffer {
		o.spare = frames[:0]
	}
	o.writing = o.unsent > 0
	o.drained.Broadcast()
	return o.writing
}

func (o *outbox) write(frames []byte) {
	if _, err := o.conn.Write(frames); err != nil {
		_ = o.conn.Close()
	}
}

// awaitRoom returns once no more than limit bytes that nobody has paid for wait to be written.
func (o *outbox) awaitRoom(limit int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.unsent-o.paid > limit {
		o.drained.Wait()
	}
}
