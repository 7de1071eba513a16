package framedrpc

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"tally/internal/base/wire"
	"tally/internal/net/frame"
	"tally/internal/net/frame/protoframe"
)

const (
	maxResponse = 16 << 20
	// A connection is pinged this often, and closed after silentPings that bring nothing.
	pingInterval = time.Second
	silentPings  = 3
	// A response that takes longer than slowFrame to arrive shows that the line is full, for the next slowSpell.
	slowFrame = 50 * time.Millisecond
	slowSpell = time.Second
	// A response of this size that nobody wants any more costs a full line more than a new connection does.
	worthHangingUp = 256 << 10
)

var (
	errSilent   = errors.New("the connection went silent")
	errUnwanted = errors.New("the connection was closed, to be rid of a long answer")
)

// Transport is a [connect.Transport] for unary calls to one server. It is safe for concurrent use.
type Transport struct {
	// OnAnswer, if it is set before the first call, is told the size of each answer that a caller gets.
	OnAnswer func(bytes int)

	dial    func(context.Context) (net.Conn, error)
	dialing singleflight.Group
	link    atomic.Pointer[link]
	ctx     context.Context
	close   context.CancelFunc
}

// NewTransport returns a transport that dials when it has a call and no connection.
// dial must give up by itself in bounded time.
func NewTransport(dial func(context.Context) (net.Conn, error)) *Transport {
	t := &Transport{dial: dial}
	t.ctx, t.close = context.WithCancel(context.Background())
	return t
}

// Close ends the connection, and fails every later call.
func (t *Transport) Close() { t.close() }

// Connected reports whether a connection is open.
func (t *Transport) Connected() bool {
	l := t.link.Load()
	return l != nil && l.ctx.Err() == nil
}

// Use has later calls go over another connection. The one before is closed once its calls have ended.
func (t *Transport) Use(conn net.Conn) {
	if old := t.link.Swap(newLink(t.ctx, conn)); old != nil {
		old.retired.Store(true)
	}
}

// Receiving reports whether the line from the server is full: responses are arriving, and each takes its time.
func (t *Transport) Receiving() bool {
	l := t.link.Load()
	return l != nil && l.ctx.Err() == nil && l.receiving()
}

func (l *link) receiving() bool { return time.Since(l.opened) < time.Duration(l.fullUntil.Load()) }

// Arriving is the size of the response that is on its way in, or was last.
func (t *Transport) Arriving() int {
	if l := t.link.Load(); l != nil {
		return int(l.arriving.Load())
	}
	return 0
}

// NewClientStream implements [connect.Transport].
func (t *Transport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	return &clientCall{ctx: ctx, transport: t, procedure: spec.Procedure}, nil
}

// connect returns a working link, and whether it is new.
func (t *Transport) connect(ctx context.Context) (_ *link, fresh bool, _ error) {
	if l := t.link.Load(); l != nil && l.ctx.Err() == nil {
		return l, false, nil
	}
	dialed := t.dialing.DoChan("", func() (any, error) {
		if l := t.link.Load(); l != nil && l.ctx.Err() == nil {
			return l, nil
		}
		conn, err := t.dial(t.ctx) // other calls share it, so it outlives this one
		if err != nil {
			return nil, err
		}
		t.Use(conn)
		return t.link.Load(), nil
	})
	select {
	case <-ctx.Done():
		return nil, true, ctx.Err()
	case result := <-dialed:
		l, _ := result.Val.(*link)
		return l, true, result.Err
	}
}

func (t *Transport) call(ctx context.Context, procedure string, request []byte) (response, error) {
	for repeated := false; ; repeated = true {
		l, fresh, err := t.connect(ctx)
		if err != nil {
			return response{}, err
		}
		r, err := l.call(ctx, procedure, request)
		if err == nil || fresh || repeated || ctx.Err() != nil || errors.Is(err, errSilent) {
			return r, err
		}
	}
}

// clientCall is the caller's view of one call.
type clientCall struct {
	ctx       context.Context
	transport *Transport
	procedure string
	request   []byte
}

func (c *clientCall) SendHeaders() error { return nil }
func (c *clientCall) CloseSend() error   { return nil }
func (c *clientCall) Close() error       { return nil }

func (c *clientCall) Send(message any) (err error) {
	const header = 12
	c.request, err = proto.Marshal(message.(proto.Message))
	if header+len(c.procedure)+len(c.request) > maxRequest {
		return connect.Errorf(connect.CodeInvalidArgument, "a request of %d bytes is over the limit of %d", len(c.request), maxRequest)
	}
	return err
}

func (c *clientCall) Receive(message any) error {
	r, err := c.transport.call(c.ctx, c.procedure, c.request)
	switch {
	case err != nil:
		return connect.NewError(connect.CodeUnavailable, err.Error()).WithCause(err)
	case r.code != 0:
		return connect.NewError(r.code, string(r.body)).WithRemote()
	}
	if report := c.transport.OnAnswer; report != nil {
		report(len(r.body))
	}
	if err := protoframe.CheckAnswer(r.body, message.(proto.Message)); err != nil {
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return proto.Unmarshal(r.body, message.(proto.Message))
}

type response struct {
	code connect.Code
	body []byte
}

// link is one connection.
type link struct {
	ctx   context.Context // ends with it
	end   context.CancelCauseFunc
	out   *outbox
	heard atomic.Bool

	retired atomic.Bool // it gets no more calls

	opened    time.Time
	fullUntil atomic.Int64 // as a time since opened
	arriving  atomic.Int64

	mu      sync.Mutex
	lastTag uint64
	calls   map[uint64]chan<- response
}

func newLink(ctx context.Context, conn net.Conn) *link {
	l := &link{out: newOutbox(conn), opened: time.Now(), calls: map[uint64]chan<- response{}}
	l.ctx, l.end = context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { _ = conn.Close() })
	go func() { l.end(l.read(conn)) }()
	go l.watch()
	return l
}

func (l *link) call(ctx context.Context, procedure string, request []byte) (response, error) {
	answered := make(chan response, 1)
	l.mu.Lock()
	l.lastTag++
	tag := l.lastTag
	l.calls[tag] = answered
	l.mu.Unlock()
	l.out.send(tag, func(w *wire.Writer) {
		w.Text(procedure)
		w.Raw(request)
	})
	select {
	case r := <-answered:
		return r, nil
	case <-l.ctx.Done():
		return response{}, context.Cause(l.ctx)
	case <-ctx.Done():
		switch {
		case l.forget(tag) == nil:
		case l.arriving.Load() >= worthHangingUp && l.receiving() && l.idle():
			l.end(errUnwanted)
		default:
			go l.ping(tag) // or the call would keep its place at the server
		}
		return response{}, ctx.Err()
	}
}

func (l *link) idle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.calls) == 0
}

// ping may block.
func (l *link) ping(tag uint64) { l.out.send(tag, func(w *wire.Writer) { w.Text("") }) }

func (l *link) forget(tag uint64) chan<- response {
	l.mu.Lock()
	defer l.mu.Unlock()
	answered := l.calls[tag]
	delete(l.calls, tag)
	return answered
}

// arrivals tells a link of each byte that comes, since a response may take long.
type arrivals struct {
	net.Conn
	link  *link
	began time.Time // of the response in hand, if any
}

func (a *arrivals) Read(p []byte) (int, error) {
	n, err := a.Conn.Read(p)
	a.link.heard.Store(true)
	if !a.began.IsZero() && time.Since(a.began) > slowFrame {
		a.link.fullUntil.Store(int64(time.Since(a.link.opened) + slowSpell))
	}
	return n, err
}

func (l *link) read(conn net.Conn) error {
	from := &arrivals{Conn: conn, link: l}
	for in := bufio.NewReader(from); ; from.began = (time.Time{}) {
		header, err := in.Peek(frame.HeaderSize)
		if err != nil {
			return err
		}
		size, _ := frame.Size(header, maxResponse) // Read finds any error.
		l.arriving.Store(int64(size))
		from.began = time.Now()
		raw, err := frame.Read(in, nil, maxResponse)
		if err != nil {
			return err
		}
		r := wire.NewReader(raw)
		tag, got := r.U64(), response{connect.Code(r.U32()), r.Rest()}
		if err := r.Err(); err != nil {
			return err
		}
		if answered := l.forget(tag); answered != nil {
			answered <- got
		}
	}
}

// watch closes a connection that goes silent without closing.
func (l *link) watch() {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for silent := 0; silent <= silentPings; {
		select {
		case <-l.ctx.Done():
			return
		case <-ticker.C:
		}
		if l.retired.Load() && l.idle() {
			l.end(net.ErrClosed)
			return
		}
		silent++
		if l.heard.Swap(false) {
			silent = 0
		}
		go l.ping(0)
	}
	l.end(errSilent)
}
