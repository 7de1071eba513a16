// Package feed copies the certified log from node to node. Every node runs one feed Node.
//
// A voter feeds one full learner, a few thin ones and the other voters. Learners feed each other
// along the graph that package relay builds. Certificates and entries flow down that graph;
// barrier nonces and reports on lag flow up.
//
// No source is trusted. A block is passed on only once it is verified against the local Log,
// and a source that sends a bad one is dropped. Each child is served by its own goroutine from
// its own place in the log, so a slow one delays nobody and costs one block of memory.
package feed

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tally/internal/base/alarm"
	"tally/internal/feed/relay"
	"tally/internal/net/transport"
	"tally/verify"
)

// Log is the node's own verified copy of the log.
type Log interface {
	Head() Head
	// Oldest is the first index that Read can start at.
	Oldest() uint64
	// Read returns the entries from an index below the head's size to some later certificate,
	// about maxBytes of them.
	Read(from uint64, maxBytes int) (Chunk, error)
	// Accept verifies, stores and applies a block. Only an error of package verify's is held
	// against the source.
	Accept(verify.Block) error
}

// Head is the end of a Log at one moment.
type Head struct {
	Size        uint64
	Certificate verify.Certificate // zero until a block has ended at Size
	Order       []byte
	Trust       verify.Trust
	Next        <-chan struct{} // closed when there is a newer head
}

// seats are those of the newest membership known.
func (h Head) seats() [verify.Seats]verify.Seat { return h.Trust.History().Membership().Seats }

// inherited is the size of a successor cluster's base, which perhaps only a learner holds.
func (h Head) inherited() uint64 { return h.Trust.History().Genesis().Inherited() }

func (h Head) position() relay.Position {
	return relay.Position{Size: h.Size, Time: h.Certificate.Time}
}

// Chunk is a block as it is stored and sent, not parsed or hashed.
type Chunk struct {
	First       uint64
	Entries     [][]byte // each holds whole encoded entries
	Certificate verify.Certificate
	Order       []byte
}

func chunkOf(b verify.Block) Chunk {
	c := Chunk{First: b.First, Certificate: b.Certificate, Order: b.Order}
	for _, run := range b.Runs {
		c.Entries = append(c.Entries, run.Bytes())
	}
	return c
}

func (c Chunk) bytes() (n int) {
	for _, e := range c.Entries {
		n += len(e)
	}
	return n
}

// Dialer opens a connection to another node, as transport.Transport.Dial does.
type Dialer func(ctx context.Context, address, protocol string) (*transport.Conn, error)

// Config describes one node's feed.
type Config struct {
	Log     Log
	Dial    Dialer
	Name    string   // the name in this node's certificate
	Address string   // where other nodes reach it; with no host, they use the one it calls from
	Seeds   []string // nodes to ask besides the voters that the log names
	Voter   bool
	Thin    bool
	// FanOut is the most full learners that this learner feeds. Zero chooses by the number of cores.
	FanOut int

	// Barrier puts nonces into the log. Only a voter needs it.
	Barrier func(nonces []byte) error
	// Latency is how long a voter's commands have taken to be saved of late. Serving old entries
	// slows down when it rises. It may be nil.
	Latency func() time.Duration
	// Hints names more voters for Follow to try. It may be nil.
	Hints func() []string
	// Snapshot replaces the node's state with a later one from sources, when none of them holds
	// the entries that it needs next. It may be nil.
	Snapshot func(ctx context.Context, sources []string) error
	// SkipBeyond, unless zero, has a node that is more entries behind than this try a snapshot even
	// though its sources hold them. Set it only if something else serves the entries that are skipped.
	SkipBeyond uint64

	Alarms *alarm.Board
	Logger *slog.Logger
}

// Node is one node's end of the feed.
type Node struct {
	cfg     Config
	started time.Time
	ctx     context.Context // ends with Run, and takes every link with it
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	ticker  *time.Timer // set to the graph's next tick

	tip          *tip
	budgets      budgets
	rangeSlots   *semaphore.Weighted
	catchingUp   *semaphore.Weighted
	nonces       nonceQueue
	work         workMeter
	skippedAt    atomic.Int64 // when SkipBeyond was last acted on, in Unix seconds
	accepting    sync.Mutex
	snapshotting sync.Mutex

	mu       sync.Mutex
	graph    *relay.Node
	links    map[relay.Link]*link
	parent   *link
	noted    verify.Tail
	voters   []string // as the log names them
	hearsay  []string // voters' addresses as other nodes name them
	rootedAt time.Time
	tickedAt time.Duration

	searches atomic.Uint32 // for a source, since one was last found
}

// New returns a node that serves at once, and follows the log once Run is called.
func New(cfg Config) *Node {
	n := &Node{cfg: cfg, started: time.Now(), rootedAt: time.Now(), links: map[relay.Link]*link{}}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.ticker = time.NewTimer(0)
	n.tip = newTip(cfg.Log)
	n.nonces.ready = make(chan struct{}, 1)
	n.rangeSlots, n.catchingUp = semaphore.NewWeighted(rangeStreams), semaphore.NewWeighted(1)
	if cfg.Voter {
		n.budgets = newBudgets()
	}
	graph := relay.Config{
		ID: rand.Uint64(), Address: cfg.Address, Root: cfg.Voter, Slots: cfg.slots(), Seeds: cfg.Seeds,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	if cfg.Thin {
		graph.Class = relay.Thin
	}
	n.graph = relay.New(graph, 0, cfg.Log.Head().position())
	n.noteHead()
	return n
}

// slots is how many full and thin learners the node feeds. A thin stream has an eighth of the bytes.
func (c Config) slots() [2]int {
	switch {
	case c.Voter:
		return [2]int{1, 4}
	case c.Thin:
		return [2]int{0, 2}
	case c.FanOut > 0:
		return [2]int{c.FanOut, 4}
	case runtime.GOMAXPROCS(0) == 1:
		return [2]int{2, 4}
	}
	return [2]int{3, 4}
}

// Run keeps the node in the relay graph until ctx ends. When it returns, the feed no longer
// calls Log.Accept.
func (n *Node) Run(ctx context.Context) error {
	if n.cfg.Voter {
		n.tasks.Go(func() { n.tip.pump(n.ctx, n.learnersBelow) })
	}
	n.tasks.Go(n.passNonces)
	for ctx.Err() == nil {
		select {
		case <-n.ticker.C:
			n.tick()
		case <-ctx.Done():
		}
	}
	n.mu.Lock()
	n.stop() // under the lock, so that no effect starts a task from here on
	n.mu.Unlock()
	n.tasks.Wait()
	return nil
}

// tick lets time pass. The timer calls it, and so does each block that a learner accepts.
func (n *Node) tick() {
	n.noteHead()
	var census bool
	n.step(func(now time.Duration) {
		if now-n.tickedAt < relay.TickInterval && now < n.graph.NextTick() {
			return
		}
		census, n.tickedAt = now/censusInterval != n.tickedAt/censusInterval, now
		n.graph.Tick(now, n.work.busy())
	})
	if census {
		n.sendCensus()
		n.checkSource()
	}
	if n.cfg.Voter {
		var latency time.Duration
		if n.cfg.Latency != nil {
			latency = n.cfg.Latency()
		}
		n.budgets.adjust(latency, n.cfg.Log.Head().Size)
	}
}

// noteHead tells the graph how far the log has come, and who the voters are.
func (n *Node) noteHead() {
	n.step(func(now time.Duration) {
		head := n.cfg.Log.Head()
		if head.Certificate.Tail != n.noted {
			n.noted = head.Certificate.Tail
			n.graph.Progress(now, head.position())
		}
		var voters []string
		for _, seat := range head.seats() {
			if seat.Identity != n.cfg.Name {
				voters = append(voters, seat.Address)
			}
		}
		if !slices.Equal(voters, n.voters) {
			n.changeVoters(now, voters)
		}
	})
}

func (n *Node) changeVoters(now time.Duration, voters []string) {
	old := n.voters
	n.voters = voters
	n.graph.SetVoters(voters)
	n.graph.SetSeated(len(voters) < verify.Seats)
	if p := n.parent; p != nil && slices.Contains(old, p.address) && !slices.Contains(voters, p.address) {
		// The seat's new holder has a free slot, so the whole tree moves in one step.
		n.graph.Leave(now, slices.DeleteFunc(slices.Clone(voters), func(a string) bool { return slices.Contains(old, a) })...)
	}
}

const noSourceAlarm = "feed_no_source"

// checkSource raises an alarm on a learner that has had no way to a voter for some seconds.
func (n *Node) checkSource() {
	n.mu.Lock()
	if n.graph.Status().Rooted {
		n.rootedAt = time.Now()
	}
	lost, voters := time.Since(n.rootedAt), n.voters
	n.mu.Unlock()
	if lost < 5*time.Second {
		n.cfg.Alarms.Clear(noSourceAlarm)
		return
	}
	n.cfg.Alarms.Raise(noSourceAlarm,
		"no node has fed this learner for "+lost.Round(time.Second).String()+"; it asks "+listed(slices.Concat(n.cfg.Seeds, voters)),
		"check the network and the voters; if every voter has moved, restart with --peer and the address of any running node")
}
