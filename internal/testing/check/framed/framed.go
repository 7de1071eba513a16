// Package framed speaks the Go client's two protocols, as docs/api.md describes them, with none of its code.
// A node serves them by other paths than JSON. It turns their answers into the same records, and verifies nothing.
package framed

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"tally/internal/testing/check/record"
)

const (
	maxFrame = 64 << 20
	// streams is how many connections a user has to each voter, so that one sweep finds several.
	streams = 3
	// expected is added to the numbers of expected leaves, which a stream counts apart from its commands.
	expected = 1 << 63
)

var be = binary.BigEndian

// Client is one user. It keeps a connection until that breaks, so one that hangs fails every later call.
type Client struct {
	Name    string
	TLS     *tls.Config
	Dial    record.Dial
	Cluster string      // its id in hex
	Breach  func(error) // is told of an answer that the protocol does not allow

	mu    sync.Mutex
	conns map[route]*conn
}

type route struct {
	address, protocol string
	number            int
}

// protocol numbers the calls of one connection, and matches answers to them.
type protocol interface {
	// encode gives the frames of calls, the first of which has this number.
	encode(first uint64, calls []*record.Call) []byte
	// decode fills in each call that a frame answers. claim gives that call, or nil if none is waiting.
	decode(frame []byte, claim func(number uint64) *record.Call) error
}

// pending is a call that the node has not answered, even if its caller has given up.
type pending struct {
	call     record.Call
	answered chan struct{}
}

type conn struct {
	ctx   context.Context
	close context.CancelCauseFunc
	queue chan *pending

	mu      sync.Mutex
	waiting map[uint64]*pending
}

// Call is record.Client's, for Submit, Expect and the unary reads.
func (c *Client) Call(ctx context.Context, wait time.Duration, node record.Target, method string, request record.Request) *record.Call {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	call := record.Call{Node: node, Caller: c.Name, Method: method, Request: request, Framed: true, Start: record.Now()}
	k, p := c.connTo(node.Address, method), &pending{call, make(chan struct{})}
	defer context.AfterFunc(k.ctx, cancel)()
	select {
	case k.queue <- p:
	case <-ctx.Done():
	}
	select {
	case <-p.answered:
		call = p.call
	case <-ctx.Done():
		call.Code, call.Message = record.NoAnswer, errors.Join(context.Cause(k.ctx), ctx.Err()).Error()
	}
	call.End = record.Now()
	return &call
}

// Unanswered is nil if no open connection owes an answer.
func (c *Client) Unanswered() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for to, k := range c.conns {
		if owed := k.owed(); owed > 0 && k.ctx.Err() == nil {
			err = errors.Join(err, fmt.Errorf("%s owes %s %d answers by %s", to.address, c.Name, owed, to.protocol))
		}
	}
	return err
}

func (k *conn) owed() (count int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for number := range k.waiting {
		if number < expected {
			count++
		}
	}
	return count
}

// Close drops the client's connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.conns {
		k.close(nil)
	}
}

func (c *Client) connTo(address, method string) *conn {
	to, speak := route{address, "tally-read/1", 0}, protocol(reads{})
	if method == record.Submit || method == record.Expect {
		to, speak = route{address, "tally-submit/1", rand.IntN(streams)}, &submits{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if k := c.conns[to]; k != nil && k.ctx.Err() == nil {
		return k
	}
	if c.conns == nil {
		c.conns = map[route]*conn{}
	}
	k := &conn{queue: make(chan *pending, 1024), waiting: map[uint64]*pending{}}
	k.ctx, k.close = context.WithCancelCause(context.Background())
	c.conns[to] = k
	go func() { k.close(c.serve(k, to, speak)) }()
	return k
}

// Open connects to a node under one of the two protocols, until ctx ends.
func (c *Client) Open(ctx context.Context, address, protocol string) (io.Writer, *bufio.Reader, error) {
	plain, err := c.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { plain.Close() })
	config := c.TLS.Clone()
	config.NextProtos = []string{protocol}
	config.ServerName, _, _ = net.SplitHostPort(address)
	socket := tls.Client(plain, config)
	in := bufio.NewReader(socket)
	return socket, in, greet(socket, in, c.Cluster)
}

func (c *Client) serve(k *conn, to route, speak protocol) error {
	socket, in, err := c.Open(k.ctx, to.address, to.protocol)
	if err != nil {
		return err
	}
	go func() { k.close(k.write(socket, speak)) }()
	for {
		var length [4]byte
		if _, err := io.ReadFull(in, length[:]); err != nil {
			return err
		}
		frame := make([]byte, min(be.Uint32(length[:]), maxFrame))
		if _, err := io.ReadFull(in, frame); err != nil {
			return err
		}
		if err := k.take(frame, speak); err != nil {
			c.Breach(fmt.Errorf("%s broke %s: %w", to.address, to.protocol, err))
			return err
		}
	}
}

// greet sends the cluster id. The node answers with its reason to refuse, or with none.
func greet(out io.Writer, in io.Reader, cluster string) error {
	if _, err := out.Write(append(be.AppendUint16(nil, uint16(len(cluster))), cluster...)); err != nil {
		return err
	}
	var length [2]byte
	if _, err := io.ReadFull(in, length[:]); err != nil || be.Uint16(length[:]) == 0 {
		return err
	}
	reason, err := io.ReadAll(io.LimitReader(in, int64(be.Uint16(length[:]))))
	return errors.Join(fmt.Errorf("refused: %s", reason), err)
}

// write sends the calls that have gathered. It often cuts them at a random byte, so that the node must join the pieces.
func (k *conn) write(out io.Writer, speak protocol) error {
	next, nextExpected := uint64(0), uint64(expected)
	for {
		var gathered []*pending
		select {
		case p := <-k.queue:
			gathered = append(gathered, p)
		case <-k.ctx.Done():
			return nil
		}
		for len(k.queue) > 0 && len(gathered) < 32 {
			gathered = append(gathered, <-k.queue)
		}
		var calls []*record.Call
		first := next
		k.mu.Lock()
		for _, p := range gathered {
			number := &next
			if p.call.Method == record.Expect {
				number = &nextExpected
			}
			k.waiting[*number], calls = p, append(calls, &p.call)
			*number++
		}
		frames := speak.encode(first, calls)
		k.mu.Unlock()
		for len(frames) > 0 {
			n, err := out.Write(frames[:min(len(frames), 1+rand.IntN(2*len(frames)))])
			if err != nil {
				return err
			}
			frames = frames[n:]
			time.Sleep(rand.N(300 * time.Microsecond))
		}
	}
}

func (k *conn) take(frame []byte, speak protocol) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	var answered []*pending
	err := speak.decode(frame, func(number uint64) *record.Call {
		p := k.waiting[number]
		if p == nil {
			return nil
		}
		delete(k.waiting, number)
		answered = append(answered, p)
		return &p.call
	})
	if err != nil {
		return err
	}
	for _, p := range answered {
		close(p.answered)
	}
	return nil
}

func appendFrame(to, body []byte) []byte {
	return append(be.AppendUint32(to, uint32(len(body))), body...)
}
