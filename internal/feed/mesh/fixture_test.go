package mesh

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/feed"
	"tally/internal/feed/feedtest"
	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// cluster is mesh nodes on real connections. In place of consensus the test certifies blocks, and in place of facts it holds the roster.
type cluster struct {
	*testing.T
	network    *pkitest.Network
	ports      sync.Map // from the address that a node goes by to the one it listens on
	roster     atomic.Pointer[roster.Roster]
	unswitched bool

	mu     sync.Mutex
	log    *logtest.Log
	voters []*testNode
	nonces []byte
}

type testNode struct {
	attester
	*Node
	*feedtest.Log
	cluster  *cluster
	tree     *logtest.Tree // if its log is not the cluster's; the cluster's mu guards it
	stop     func()
	conflict atomic.Pointer[verify.Conflict]
	// tamper, once set, gives the bytes that are sent in place of each message to a caller.
	tamper atomic.Pointer[func(message) []byte]
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{T: t, log: logtest.New("mesh")}
	c.network = pkitest.New(t, c.log.Genesis.ID().String())
	c.roster.Store(new(roster.Roster))
	return c
}

// running starts the voters, and has them certify idle tails as real ones do.
func (c *cluster) running() *cluster {
	for _, seat := range c.log.Membership.Seats {
		c.voter(seat)
	}
	var ticking sync.WaitGroup
	c.Cleanup(ticking.Wait)
	ticking.Go(func() {
		for wait.Sleep(c.Context(), 100*time.Millisecond) {
			c.certify(func(l *logtest.Log) { l.Tail.Time += 100; l.Append() })
		}
	})
	return c
}

// certify gives the voters the blocks that grow adds, and returns the log's size.
func (c *cluster) certify(grow func(*logtest.Log)) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	had := len(c.log.Blocks)
	grow(c.log)
	for _, v := range c.voters {
		c.check(v.Copy(c.log.Blocks[had:]))
	}
	return c.log.Tail.Size
}

func (c *cluster) check(err error) {
	if c.Helper(); err != nil {
		c.Error(err)
	}
}

func (c *cluster) fill(n int) uint64 { return c.certify(func(l *logtest.Log) { l.Fill(n) }) }

// fillLarge certifies one block of entries with attachments of a size.
func (c *cluster) fillLarge(count, attachment int) uint64 {
	return c.certify(func(l *logtest.Log) {
		entries := make([]verify.Entry, count)
		for i := range entries {
			entries[i] = logtest.Entry(len(l.Entries) + i)
			entries[i].Attachment = slices.Repeat([]byte{byte(i)}, attachment)
		}
		l.Append(entries...)
	})
}

func (c *cluster) voter(seat verify.Seat) *testNode {
	v := c.start(Config{Name: seat.Identity, Address: seat.Address, Voter: &Voter{
		Sealer: sealerOf, Barrier: c.logNonces, Amend: c.amend, Switched: func() bool { return !c.unswitched },
	}})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.check(v.Copy(c.log.Blocks))
	c.voters = append(c.voters, v)
	return v
}

// sealerOf has every key that a test's log uses.
func sealerOf(public verify.PublicKey) func(*stripe.Seal, verify.ClusterID) {
	for i := range 4 * verify.Seats {
		if key := testKeys()[i]; verify.PublicKeyOf(key) == public {
			return func(s *stripe.Seal, cluster verify.ClusterID) {
				copy(s.Signature[:], ed25519.Sign(key, s.Text(cluster)))
			}
		}
	}
	return nil
}

var testKeys = sync.OnceValue(func() (keys []ed25519.PrivateKey) {
	for i := range 4 * verify.Seats {
		keys = append(keys, logtest.Key(i%verify.Seats, verify.Generation(i/verify.Seats)))
	}
	return keys
})

func (c *cluster) logNonces(nonces []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nonces = append(c.nonces, nonces...)
	return nil
}

func (c *cluster) amend(_ context.Context, version uint64, set []roster.Member, _ []string) error {
	old := c.roster.Load()
	members := slices.SortedStableFunc(slices.Values(slices.Concat(set, old.Members)), func(a, b roster.Member) int { return cmp.Compare(a.Name, b.Name) })
	next := roster.Roster{Version: version + 1, Members: slices.CompactFunc(members, func(a, b roster.Member) bool { return a.Name == b.Name })}
	if old.Version != version || !c.roster.CompareAndSwap(old, &next) {
		return errors.New("the roster has changed")
	}
	return nil
}

func (c *cluster) learner(name string) *testNode { return c.start(Config{Name: name}) }

// listed starts learners, and waits until each has its place and has been fed there.
func (c *cluster) listed(count int, thin bool) (nodes []*testNode) {
	for i := range count {
		nodes = append(nodes, c.start(Config{Name: fmt.Sprint("learner-", thin, "-", i), Thin: thin}))
	}
	for _, n := range nodes {
		c.await(n.cfg.Name+" is listed", func() bool { return n.Status().Listed })
	}
	c.awaitSize(c.fill(1), nodes...)
	return nodes
}

func (c *cluster) start(cfg Config) *testNode {
	role := pki.Learner
	if cfg.Voter != nil {
		role = pki.Voter
	}
	n, t := &testNode{Log: feedtest.NewLog(c.log.Genesis), cluster: c}, c.network.Transport(cfg.Name, role)
	cfg.Address, cfg.Log, cfg.Dial = cmp.Or(cfg.Address, cfg.Name+".example:7400"), n, c.dialer(t)
	cfg.Logger = slog.New(slog.DiscardHandler)
	cfg.Alarms, cfg.Keys = alarm.NewBoard(cfg.Logger), nameKeys(cfg.Name)
	if cfg.Skip == nil {
		cfg.Skip = func(context.Context, []feed.Holder) {}
	}
	n.Node = New(cfg)
	t.Handle(transport.Mesh, func(conn *transport.Conn) {
		outside := *conn
		outside.Conn = tapped{conn, n}
		n.Serve(&outside)
	})
	c.ports.Store(cfg.Address, pkitest.Serve(c, t, nil))
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	n.stop = func() { cancel(); running.Wait() }
	c.Cleanup(n.stop)
	return n
}

func (c *cluster) dialer(t *transport.Transport) feed.Dialer {
	return func(ctx context.Context, address, protocol string) (*transport.Conn, error) {
		if port, ok := c.ports.Load(address); ok {
			return t.Dial(ctx, port.(string), protocol)
		}
		return nil, errors.New("nobody listens there")
	}
}

func (n *testNode) Roster() roster.Roster { return *n.cluster.roster.Load() }

func (n *testNode) Rules() uint64 { return verify.SixthRules }

func (n *testNode) Prove(old, size uint64) (verify.Hash, []verify.Hash, error) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	tree := cmp.Or(n.tree, &n.cluster.log.Tree)
	return tree.Frontier(old).Root(), tree.Consistency(old, size), nil
}

// Confront keeps evidence that a third party would accept. It hashes its whole log for that, so only the witness does.
func (n *testNode) Confront(c verify.Certificate, root verify.Hash, proof []verify.Hash) {
	if n.cfg.Name != "witness" {
		return
	}
	evidence := verify.Conflict{Version: verify.ConflictVersion, Shorter: n.Head().Certificate, Longer: c, Root: root, Proof: proof}
	if c.Size <= evidence.Shorter.Size {
		var tree logtest.Tree
		for i := range evidence.Shorter.Size {
			tree.Push(n.Entry(i).AppendLeaf(nil))
		}
		evidence.Shorter, evidence.Longer = c, evidence.Shorter
		evidence.Root, evidence.Proof = tree.Frontier(c.Size).Root(), tree.Consistency(c.Size, tree.Size())
	}
	if evidence.Check(n.Head().Trust.History().Genesis()) == nil {
		n.conflict.Store(&evidence)
	}
}

// tapped passes a node's answers through its tamper. Each write is whole frames.
type tapped struct {
	net.Conn
	node *testNode
}

func (t tapped) Write(p []byte) (int, error) {
	tamper := t.node.tamper.Load()
	if tamper == nil {
		return t.Conn.Write(p)
	}
	for rest := p; len(rest) > 0; {
		var raw []byte
		raw, rest, _, _ = frame.Cut(rest, maxFrame)
		if _, err := t.Conn.Write((*tamper)(logtest.Must(decode(slices.Clone(raw))))); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), 2*time.Minute)
	defer cancel()
	for !done() {
		if !wait.Sleep(ctx, 5*time.Millisecond) {
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

// awaitSize waits until the nodes hold at least that much of the certified log. Their logs verify what they take.
func (c *cluster) awaitSize(size uint64, nodes ...*testNode) {
	c.Helper()
	for _, n := range nodes {
		c.await(fmt.Sprint(n.cfg.Name, " has ", size, " entries"), func() bool { return n.Head().Size >= size })
	}
}

func (c *cluster) sealer() (sealer *testNode) {
	c.Helper()
	c.await("one voter seals", func() bool {
		sealers := slices.DeleteFunc(slices.Clone(c.voters), func(v *testNode) bool { return !v.Status().Sealing })
		sealer = append(sealers, nil)[0]
		return len(sealers) == 1
	})
	return sealer
}

// row is what a voter says of a learner.
func (n *testNode) row(name string) Learner {
	for _, l := range n.Status().Learners {
		if l.Name == name {
			return l
		}
	}
	return Learner{}
}
