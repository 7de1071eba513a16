package feed

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/feed/feedtest"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// cluster is feed nodes on real connections. In place of consensus, the test certifies blocks.
type cluster struct {
	*testing.T
	network *pkitest.Network
	pipes   *pipes   // if set, they take the place of sockets
	ports   sync.Map // from the address that a node goes by to the one it listens on
	far     sync.Map // addresses that are slow to connect to
	// recommended is the learners that every node names when it is asked.
	recommended atomic.Pointer[[]string]

	mu     sync.Mutex
	log    *logtest.Log
	voters []*testNode
}

type testNode struct {
	*Node
	log  *feedtest.Log
	stop func()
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

func (c *cluster) copyInto(log *feedtest.Log, blocks []verify.Block) {
	if err := log.Copy(blocks); err != nil {
		c.Errorf("the test's own block was refused: %v", err)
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
		cfg.Log = feedtest.NewLog(c.log.Genesis)
	}
	settings := transport.Config{Credentials: c.network.Credentials(cfg.Name, role), Cluster: c.network.Cluster}
	if c.pipes != nil {
		settings.Dial = c.pipes.dial
	}
	t := transport.New(settings)
	cfg.Dial, cfg.Logger = c.dialer(t), slog.New(slog.DiscardHandler)
	cfg.Alarms = alarm.NewBoard(cfg.Logger)
	cfg.Learners = func() []string { return *cmp.Or(c.recommended.Load(), new([]string)) }
	n := &testNode{Node: New(cfg), log: cfg.Log.(*feedtest.Log)}
	t.Handle(transport.Feed, n.Serve)
	if c.pipes != nil {
		c.ports.Store(cfg.Address, c.pipes.serve(c.T, t, cfg.Address))
	} else {
		c.ports.Store(cfg.Address, pkitest.Serve(c, t, nil))
	}
	ctx, cancel := context.WithCancel(c.Context())
	var done sync.WaitGroup
	done.Go(func() { _ = n.Run(ctx) })
	n.stop = func() { cancel(); done.Wait() }
	c.Cleanup(n.stop)
	return n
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

// open is for tests that only need a source, however long a starved host takes to connect.
func (c *cluster) open(dial Dialer, address string) *source {
	return logtest.Must(openWithin(c.Context(), dial, address, 2*time.Minute, false))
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
