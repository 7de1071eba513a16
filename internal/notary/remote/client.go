package remote

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/notary"
)

const (
	// probeEvery is how stale the knowledge of a notary may get while its voter has nothing to record.
	probeEvery = 500 * time.Millisecond
	// probeTime bounds a probe, and so how long one can keep a call from a notary that has come back.
	probeTime = 2 * time.Second
	// redialEvery finds a host that has come back sooner than the kernel's own attempts would.
	redialEvery = 200 * time.Millisecond
)

// Client is a voter's way to the notary at one address. It implements [notary.Caller], and is safe for concurrent use.
type Client struct {
	via     *transport.Transport
	address string
	life    context.Context // ends with Close
	end     context.CancelFunc

	turn chan struct{} // holds a token while a reply is awaited. Only its holder reads, connects or hangs up.
	in   *bufio.Reader

	sending sync.Mutex // taken after turn
	conn    *transport.Conn
	owed    []sent // what conn has yet to answer, in order

	mu     sync.Mutex
	status Status
	heard  time.Time
}

// sent is a request, or nil for a probe.
type sent struct {
	request *notary.Request
	at      time.Time
}

func (s sent) is(r *notary.Request) bool { return s.request != nil && s.request.Equal(*r) }

// Status is what a client last knew of its notary.
type Status struct {
	Address, Name string
	ID            notary.ID
	Problem       error // of the last exchange
	Requests      uint64
	RequestTime   time.Duration
}

var errNotAsked = errors.New("it has not answered yet")

// NewClient starts nothing. The first exchange connects.
func NewClient(via *transport.Transport, address string) *Client {
	c := &Client{via: via, address: address, turn: make(chan struct{}, 1), status: Status{Address: address, Problem: errNotAsked}}
	c.life, c.end = context.WithCancel(context.Background())
	return c
}

// Send implements [notary.Caller]. So few requests are ever owed that the write finds room at once.
func (c *Client) Send(request notary.Request) {
	c.sending.Lock()
	defer c.sending.Unlock()
	if c.conn != nil && len(c.owed) < 2*notary.MaxCalls && (len(c.owed) == 0 || !c.owed[len(c.owed)-1].is(&request)) {
		c.send(&request)
	}
}

// send leaves an error to the next read.
func (c *Client) send(request *notary.Request) {
	var raw []byte
	if request != nil {
		raw = request.Append(nil)
	}
	c.owed = append(c.owed, sent{request, time.Now()})
	if send(c.conn, 1, raw) != nil {
		_ = c.conn.SetDeadline(time.Now())
	}
}

// Await implements [notary.Caller].
func (c *Client) Await(ctx context.Context, newest notary.Request) (request notary.Request, answer notary.Answer, err error) {
	var first sent
	err = c.exchange(ctx, &newest, func(of sent, reply []byte) (_ notary.ID, err error) {
		answer, err = notary.ParseAnswer(reply)
		first = of
		return answer.Notary, err
	})
	if err != nil {
		return request, answer, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.status.Requests++
	c.status.RequestTime += time.Since(first.at)
	return *first.request, answer, nil
}

// Probe asks the notary for a sign of life, unless it has just given one. That also keeps an idle connection open.
func (c *Client) Probe(ctx context.Context) error {
	c.mu.Lock()
	fresh := c.status.Problem == nil && time.Since(c.heard) < probeEvery
	c.mu.Unlock()
	if fresh {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	return c.exchange(ctx, nil, func(_ sent, reply []byte) (id notary.ID, _ error) {
		if len(reply) != len(id) {
			return id, errors.New("its answer is no id")
		}
		return notary.ID(reply), nil
	})
}

func (c *Client) exchange(ctx context.Context, request *notary.Request, parse func(sent, []byte) (notary.ID, error)) error {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return fmt.Errorf("%s gives no answer", c.address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	var id notary.ID
	of, reply, err := c.ask(ctx, request)
	if err == nil {
		id, err = parse(of, reply)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.status.Problem = err; err == nil {
		c.status.Name, c.status.ID, c.heard = c.conn.Peer.Name, id, time.Now()
	}
	return err
}

func (c *Client) ask(ctx context.Context, request *notary.Request) (of sent, reply []byte, err error) {
	if c.life.Err() != nil {
		return of, nil, net.ErrClosed
	}
	if c.conn == nil {
		conn, err := c.via.Dial(transport.Eagerly(ctx, redialEvery), c.address, transport.Notary)
		if err != nil {
			return of, nil, err
		}
		c.replaceConn(conn)
		c.in = bufio.NewReader(conn)
	}
	conn := c.conn
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	// A probe passes over the answers before its own. Whoever wants them asks again.
	for c.sendUnlessOwed(request); err == nil; {
		if reply, err = frame.Read(c.in, nil, maxFrame); err == nil {
			if of = c.takeOwed(); (of.request == nil) == (request == nil) {
				break
			}
		}
	}
	if !stop() {
		err = errors.New("it gives no answer")
	}
	switch {
	case err != nil:
		c.replaceConn(nil) // A late answer would pass for that of the next request.
		return of, nil, fmt.Errorf("%s at %s: %w", conn.Peer.Name, c.address, err)
	case len(reply) == 0 || reply[0] != answered:
		return of, nil, fmt.Errorf("%s at %s refuses: %.300q", conn.Peer.Name, c.address, reply[min(1, len(reply)):])
	}
	return of, reply[1:], nil
}

func (c *Client) sendUnlessOwed(request *notary.Request) {
	c.sending.Lock()
	defer c.sending.Unlock()
	if request == nil || len(c.owed) == 0 {
		c.send(request)
	}
}

func (c *Client) takeOwed() sent {
	c.sending.Lock()
	defer c.sending.Unlock()
	first := c.owed[0]
	c.owed = slices.Delete(c.owed, 0, 1)
	return first
}

func (c *Client) replaceConn(conn *transport.Conn) {
	if c.conn != nil {
		_ = c.conn.Close()
	}
	c.sending.Lock()
	defer c.sending.Unlock()
	c.conn, c.owed = conn, nil
}

// Status waits for no exchange.
func (c *Client) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status
}

// Close ends the exchange in hand, and fails all later ones.
func (c *Client) Close() {
	c.end()
	c.turn <- struct{}{}
	c.replaceConn(nil)
	<-c.turn
}
