package feed

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/base/wait"
	"tally/internal/net/pki"
	"tally/internal/net/pki/pkitest"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// memLog is a Log in memory that verifies what it is given.
type memLog struct {
	mu      sync.Mutex
	trust   verify.Trust
	blocks  []verify.Block
	next    chan struct{}
	oldest  uint64
	refused []error

	served atomic.Int64                 // entries read for others
	spoil  atomic.Pointer[func(*Chunk)] // changes or delays what is read
}

func newMemLog(g verify.Genesis) *memLog {
	return &memLog{trust: verify.NewTrust(logtest.Must(verify.NewHistory(g))), next: make(chan struct{})}
}

func (m *memLog) Head() Head {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := Head{Size: m.trust.Size(), Trust: m.trust, Next: m.next}
	if len(m.blocks) > 0 {
		last := m.blocks[len(m.blocks)-1]
		h.Certificate, h.Order = last.Certificate, last.Order
	}
	return h
}

func (m *memLog) Oldest() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.oldest
}

func (m *memLog) Read(from uint64, maxBytes int) (Chunk, error) {
	m.mu.Lock()
	blocks, oldest := m.blocks, m.oldest
	m.mu.Unlock()
	i := slices.IndexFunc(blocks, func(b verify.Block) bool { return b.Certificate.Size > from })
	if i < 0 || from < oldest {
		return Chunk{}, errors.New("not held")
	}
	c := Chunk{First: from, Certificate: blocks[i].Certificate}
	for ; i < len(blocks) && c.bytes() < maxBytes && mergeable(c.Certificate, blocks[i].Certificate); i++ {
		for _, run := range blocks[i].From(from).Runs {
			c.Entries = append(c.Entries, run.Bytes())
		}
		c.Certificate, c.Order = blocks[i].Certificate, blocks[i].Order
	}
	m.served.Add(int64(c.Certificate.Size - from))
	if spoil := m.spoil.Load(); spoil != nil {
		(*spoil)(&c)
	}
	return c, nil
}

func (m *memLog) Accept(b verify.Block) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	trust, verified, err := m.trust.Extend(b.From(m.trust.Size()))
	if err != nil {
		if !errors.Is(err, verify.ErrStale) {
			m.refused = append(m.refused, err)
		}
		return err
	}
	m.trust, m.blocks = trust, append(m.blocks, verified.Block())
	close(m.next)
	m.next = make(chan struct{})
	return nil
}

func (m *memLog) refusals() []error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.refused)
}

func (m *memLog) entry(index uint64) verify.Entry {
	chunk := logtest.Must(m.Read(index, 1))
	return logtest.Must(verify.ParseRun(slices.Concat(chunk.Entries...))).Entry(0)
}

// flipBit spoils the last attachment of a chunk.
func flipBit(c *Chunk) {
	raw := slices.Concat(c.Entries...)
	raw[len(raw)-1] ^= 1
	c.Entries = [][]byte{raw}
}

// cluster is feed nodes on real connections. In place of consensus, the test certifies blocks.
type cluster struct {
	*testing.T
	network *pkitest.Network
	ports   sync.Map // from the address that a node goes by to the one it listens on
	far     sync.Map // addresses that are slow to connect to

	mu     sync.Mutex
	log    *logtest.Log
	voters []*testNode
	nonces []byte
}

type testNode struct {
	*Node
	log  *memLog
	stop func()
	// tamper, once set, sends something else in place of each block.
	tamper atomic.Pointer[func(out *conn, pieces [][]byte, s seal) error]
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	return newLoneCluster(t)
}

// newLoneCluster is for tests with long logs. Side by side on two cores they would starve each
// other, and the feed would rightly give up sources that the test expects it to keep.
func newLoneCluster(t *testing.T) *cluster {
	log := logtest.New("feed")
	return &cluster{T: t, log: log, network: pkitest.New(t, log.Genesis.ID().String())}
}

// withVoters starts the genesis voters, and has them certify idle tails as real ones do.
func (c *cluster) withVoters() *cluster {
	for _, seat := range c.log.Membership.Seats {
		c.voter(seat)
	}
	return c.ticking()
}

func (c *cluster) ticking() *cluster {
	var done sync.WaitGroup
	done.Go(func() {
		for wait.Sleep(c.Context(), 40*time.Millisecond) {
			c.certify(func(l *logtest.Log) { l.Tail.Time += 40; l.Append() })
		}
	})
	c.Cleanup(done.Wait)
	return c
}

// certify lets grow extend the log, and gives the voters the new blocks. It returns the size.
func (c *cluster) certify(grow func(*logtest.Log)) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := len(c.log.Blocks)
	grow(c.log)
	for _, v := range c.voters {
		c.copyInto(v.log, c.log.Blocks[before:])
	}
	return c.log.Tail.Size
}

func (c *cluster) fill(n int) uint64 { return c.certify(func(l *logtest.Log) { l.Fill(n) }) }

func (c *cluster) copyInto(log *memLog, blocks []verify.Block) {
	for _, b := range blocks {
		if err := log.Accept(b); err != nil && !errors.Is(err, verify.ErrStale) {
			c.Errorf("the test's own block was refused: %v", err)
		}
	}
}

func (c *cluster) voter(seat verify.Seat) *testNode {
	v := c.emptyVoter(seat)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.copyInto(v.log, c.log.Blocks)
	c.voters = append(c.voters, v)
	return v
}

func (c *cluster) learner(name string) *testNode { return c.start(Config{Name: name}) }

func (c *cluster) start(cfg Config) *testNode {
	role := pki.Learner
	if cfg.Voter {
		role = pki.Voter
	}
	if cfg.Address == "" {
		cfg.Address = cfg.Name + ".example:7400"
	}
	if cfg.Log == nil {
		cfg.Log = newMemLog(c.log.Genesis)
	}
	t := c.network.Transport(cfg.Name, role)
	cfg.Dial, cfg.FanOut, cfg.Logger = c.dialer(t), 2, slog.New(slog.DiscardHandler)
	cfg.Alarms = alarm.NewBoard(cfg.Logger)
	cfg.Barrier = func(nonces []byte) error {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.nonces = append(c.nonces, nonces...)
		return nil
	}
	n := &testNode{Node: New(cfg), log: cfg.Log.(*memLog)}
	t.Handle(transport.Feed, n.serve)
	c.ports.Store(cfg.Address, pkitest.Serve(c, t, nil))
	ctx, cancel := context.WithCancel(c.Context())
	var done sync.WaitGroup
	done.Go(func() { _ = n.Run(ctx) })
	n.stop = func() { cancel(); done.Wait() }
	c.Cleanup(n.stop)
	return n
}

// tapped is a connection whose writes go elsewhere.
type tapped struct {
	net.Conn
	tap net.Conn
}

func (t tapped) Write(p []byte) (int, error) { return t.tap.Write(p) }

// serve is Serve, with the node's answers passing through tamper.
func (n *testNode) serve(tc *transport.Conn) {
	near, far := net.Pipe()
	defer far.Close()
	go func() {
		defer near.Close()
		n.Serve(&transport.Conn{Conn: tapped{tc, near}, Peer: tc.Peer})
	}()
	in, out := newConn(n.ctx, &transport.Conn{Conn: far}), newConn(n.ctx, tc)
	for err := error(nil); err == nil; {
		var pieces [][]byte
		var m any
		for m, err = in.read(); err == nil; m, err = in.read() {
			piece, more := m.(entries)
			if !more {
				break
			}
			pieces = append(pieces, piece)
		}
		s, sealed := m.(seal)
		if tamper := n.tamper.Load(); sealed && tamper != nil && len(pieces) > 0 {
			err = (*tamper)(out, pieces, s)
		} else if err == nil {
			err = out.write(pieces, m)
		}
	}
}

func (c *cluster) dialer(t *transport.Transport) Dialer {
	return func(ctx context.Context, address, protocol string) (*transport.Conn, error) {
		port, ok := c.ports.Load(address)
		if !ok {
			return nil, errors.New("nobody listens there")
		}
		if delay, far := c.far.Load(address); far {
			wait.Sleep(ctx, delay.(time.Duration))
		}
		return t.Dial(ctx, port.(string), protocol)
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

// awaitSize waits until the nodes hold exactly the certified log of that size.
func (c *cluster) awaitSize(size uint64, nodes ...*testNode) {
	c.Helper()
	c.mu.Lock()
	root := c.log.Tree.Frontier(size).Root()
	c.mu.Unlock()
	for _, n := range nodes {
		c.await(n.cfg.Name+" has caught up", func() bool {
			head := n.log.Head()
			return head.Size == size && head.Certificate.Root == root
		})
	}
}

// emptyVoter starts a voter that is given no blocks, and follows nobody by itself.
func (c *cluster) emptyVoter(seat verify.Seat) *testNode {
	return c.start(Config{Name: seat.Identity, Address: seat.Address, Voter: true})
}
