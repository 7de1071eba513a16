package gate

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/base/budget"
	"tally/internal/net/webreply"
)

// MaxRequest holds the largest command in base64, with room to spare.
const MaxRequest = 4 << 20

const (
	// A request is in memory as read, in a buffer that may have grown to twice its content, and again decoded.
	requestCopies = 3
	// gzip makes at most so many bytes of one.
	maxInflation = 1032
	// A request that comes slower than slowestUpload bytes a second counts as stalled.
	slowestUpload = 4 << 10
	// An answer is written in pieces, so that a slow reader can be told from one that has stopped.
	writePiece   = 64 << 10
	bytesPerTurn = 256 << 10
)

// Guard is the gate's part of an HTTP server. It needs the caller in each request's context.
func (g *Gate) Guard(next http.Handler) http.Handler {
	refusals := connecthttp.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, ctx := g.newCall(r.Context())
		defer c.close()
		x := newExchange(c, w, r)
		defer x.end()
		c.web, c.json = x, strings.HasSuffix(mediaType(r), "json")
		release, err := c.take(ctx, g.budget.Bytes, callBytes)
		if err != nil {
			c.slowDown(ctx, err)
			webreply.Refuse(w, r, g.budget.Refusals, c.name, exhausted(err))
			return
		}
		defer func() { webreply.End(w, r, x.writeDeadline(), release) }()
		if err := x.admit(r); err != nil {
			c.slowDown(ctx, err)
			_ = refusals.Write(w, r, err) // a caller that is gone needs no reason
			return
		}
		guarded := r.WithContext(ctx)
		guarded.Body = body{x, r.Body}
		next.ServeHTTP(writer{w, x}, guarded)
	})
}

func mediaType(r *http.Request) string {
	kind, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(kind))
}

// exchange is one HTTP request and its response.
type exchange struct {
	ctx        context.Context
	call       *call
	control    *http.ResponseController
	compressed bool
	enveloped  bool
	unread     bool // the server will read the rest of this HTTP/1.1 request
	kind       connect.StreamType
	mayPause   bool // its reader may, for as long as it likes

	upload   *budget.Tab // holds the present message until it is whole
	received int64       // bytes of the present message
	paid     int64       // of those, or of those announced
	inflated int64       // charged for what they may inflate to
	began    time.Time

	mu                sync.Mutex
	watchdog          *time.Timer
	readDue, writeDue time.Time // zero while nothing is owed
	stalled, ended    bool
}

func newExchange(c *call, w http.ResponseWriter, r *http.Request) *exchange {
	x := &exchange{ctx: r.Context(), call: c, control: http.NewResponseController(w), began: time.Now()}
	x.upload = c.gate.budget.Uploads.Open(c.name)
	x.enveloped = strings.HasPrefix(mediaType(r), "application/grpc") || strings.HasPrefix(mediaType(r), "application/connect+")
	x.unread = r.ProtoMajor == 1 && r.ContentLength != 0
	for _, header := range []string{"Content-Encoding", "Grpc-Encoding", "Connect-Content-Encoding"} {
		encoding := r.Header.Get(header)
		x.compressed = x.compressed || encoding != "" && encoding != connect.CompressionNameIdentity
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.watchdog = time.AfterFunc(c.gate.patience/4, x.watch)
	return x
}

// admit charges the body if its length is announced.
func (x *exchange) admit(r *http.Request) error {
	if r.ContentLength > x.call.gate.maxRequest {
		// An HTTP/2 stream that is answered in mid-upload is reset, and curl then shows a broken transfer and not the reason.
		x.expect(&x.readDue, time.Now().Add(x.call.gate.patience/4))
		_, _ = io.CopyN(io.Discard, r.Body, 16*MaxRequest)
		return x.tooLarge(r.ContentLength)
	}
	return x.pay(r.ContentLength)
}

func (x *exchange) tooLarge(bytes int64) error {
	return connect.Errorf(connect.CodeResourceExhausted, "a request of %d bytes is larger than the limit of %d", bytes, x.call.gate.maxRequest)
}

// exceeds reports whether a message is over a limit that is lower than the handlers' own.
func (x *exchange) exceeds(bytes int64) bool {
	return x.call.gate.maxRequest < min(bytes, MaxRequest)
}

// pay charges for the present message, up to so many bytes of it.
func (x *exchange) pay(bytes int64) error {
	if bytes <= x.paid {
		return nil
	}
	if x.exceeds(bytes) {
		return x.tooLarge(bytes)
	}
	owed := requestCopies * (bytes - x.paid)
	if err := x.upload.Charge(owed); err != nil {
		return exhausted(err)
	}
	if err := x.call.in.Charge(owed); err != nil {
		x.upload.Release(owed)
		return exhausted(err)
	}
	x.paid = bytes
	return nil
}

// payInflation charges for the most that the bytes received can inflate to, until they are decoded.
func (x *exchange) payInflation() error {
	if x.exceeds(x.received * maxInflation) {
		return connect.NewError(connect.CodeResourceExhausted, "this request could inflate to more than the limit; send it uncompressed")
	}
	most := 2 * min(x.received*maxInflation, MaxRequest)
	if err := x.call.in.Charge(most - x.inflated); err != nil {
		return exhausted(err)
	}
	x.inflated = most
	return nil
}

func (x *exchange) streamsRequests() bool { return x.kind&connect.StreamTypeClient != 0 }

// beginMessage forgets the message before. The handler of a stream has by now charged what it keeps of that.
func (x *exchange) beginMessage() {
	if x.streamsRequests() {
		x.call.in.Release(1 << 62)
		x.received, x.paid = 0, 0
	}
}

func (x *exchange) endMessage() {
	x.upload.Release(1 << 62)
	x.call.in.Release(x.inflated)
	x.inflated = 0
}

func (x *exchange) expect(due *time.Time, by time.Time) (stalled bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	*due = by
	return x.stalled
}

// watch breaks off a read or write that is overdue. A deadline for each would cost HTTP/2 far more.
func (x *exchange) watch() {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.ended {
		return
	}
	now := time.Now()
	past := now.Add(-time.Nanosecond) // also under a clock that stands still, where net/http would start a timer of no length
	if !x.readDue.IsZero() && now.After(x.readDue) {
		x.stalled = true
		_ = x.control.SetReadDeadline(past) // it fails only on a connection that has ended
	}
	if !x.writeDue.IsZero() && now.After(x.writeDue) {
		_ = x.control.SetWriteDeadline(past)
		_ = x.control.SetReadDeadline(past) // HTTP/1.1 reads the rest of a request before it answers
	}
	x.watchdog.Reset(x.call.gate.patience / 4)
}

// writeDeadline is for a write that begins now. It is zero if there is none.
func (x *exchange) writeDeadline() time.Time {
	if x.mayPause {
		return time.Time{}
	}
	return time.Now().Add(x.call.gate.patience)
}

func (x *exchange) end() {
	x.upload.Close()
	x.mu.Lock()
	defer x.mu.Unlock()
	x.ended = true
	x.watchdog.Stop()
	if x.unread {
		_ = x.control.SetReadDeadline(time.Now().Add(x.call.gate.patience / 4))
	}
}

// body charges a request's bytes before the handler gets them, and gives them a deadline.
type body struct {
	*exchange
	io.ReadCloser
}

func (b body) Read(p []byte) (int, error) {
	// A stream may rest between two messages for as long as it likes.
	resting, patience := b.streamsRequests() && b.received == 0, b.call.gate.patience
	if !resting {
		allowed := time.Until(b.began.Add(patience + time.Duration(b.received)*time.Second/slowestUpload))
		b.expect(&b.readDue, time.Now().Add(min(patience, allowed)))
	}
	n, err := b.ReadCloser.Read(p)
	stalled := b.expect(&b.readDue, time.Time{})
	if stalled && err != nil && !errors.Is(err, io.EOF) {
		return 0, connect.Errorf(connect.CodeDeadlineExceeded, "the request stalled after %d bytes; send it whole", b.received)
	}
	b.unread = b.unread && err == nil
	if resting {
		b.began = time.Now()
	}
	announced := b.announced(p[:n])
	b.received += int64(n)
	if err := b.pay(max(b.received, announced)); err != nil {
		return 0, err
	}
	// A long request is read by turns, as a long answer is built.
	if b.received/bytesPerTurn != (b.received-int64(n))/bytesPerTurn {
		if err := b.call.workAside(b.ctx, slice); err != nil {
			return 0, err
		}
	}
	if b.compressed && n > 0 {
		if err := b.payInflation(); err != nil {
			return 0, err
		}
	}
	return n, err
}

// announced is the length that the first bytes of a gRPC or streamed Connect message give it, or zero.
func (b body) announced(read []byte) int64 {
	const prefix = 5
	if !b.enveloped || b.received != 0 || len(read) != prefix {
		return 0
	}
	return min(int64(binary.BigEndian.Uint32(read[1:])), MaxRequest)
}

// Close leaves the rest to the server. Over HTTP/1.1 it would read on, for as long as the caller stalls.
func (body) Close() error { return nil }

// writer gives a single answer or an export a deadline. Another stream's reader may pause, and its share bounds what that holds.
type writer struct {
	http.ResponseWriter
	*exchange
}

func (w writer) Write(p []byte) (written int, err error) {
	if w.mayPause || len(p) == 0 {
		return w.ResponseWriter.Write(p)
	}
	defer w.expect(&w.writeDue, time.Time{})
	for written < len(p) && err == nil {
		w.expect(&w.writeDue, w.writeDeadline())
		var n int
		n, err = w.ResponseWriter.Write(p[written:min(len(p), written+writePiece)])
		written += n
	}
	return written, err
}

func (w writer) Flush() {
	if !w.mayPause {
		w.expect(&w.writeDue, w.writeDeadline())
		defer w.expect(&w.writeDue, time.Time{})
	}
	_ = w.control.Flush() // the next write reports it
}

func (w writer) Unwrap() http.ResponseWriter { return w.ResponseWriter }
