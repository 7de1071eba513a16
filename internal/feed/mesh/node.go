// Package mesh carries the log to the learners, as Reed-Solomon stripes on a layout that all derive from the roster.
//
// One voter at a time seals blocks, and sends each chunk to the head of its stripe. A learner checks a chunk
// against its seal and passes it on at once. Whatever does not come that way it asks its parents for, or a voter.
// Barrier nonces and reports climb one stripe's tree in the other direction.
//
// No peer is trusted, and a seal is good only for relaying: every block faces its certificate in the Log (R11).
// The decisions are package route's and package roster's. This one has the connections, memory and goroutines.
package mesh

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/base/wait"
	"tally/internal/feed"
	"tally/internal/feed/local"
	"tally/internal/feed/pace"
	"tally/internal/feed/roster"
	"tally/internal/feed/route"
	"tally/internal/feed/stripe"
	"tally/verify"
)

// Log is the node's own verified copy of the log.
type Log interface {
	local.Log
	Attester
	// Roster is the one at the log's end. It is called for every block.
	Roster() roster.Roster
	// Rules are those in force at the log's end. It must not block.
	Rules() uint64
	// Prove gives the log's root at an old size, and the consistency proof from there to a later one.
	Prove(old, size uint64) (verify.Hash, []verify.Hash, error)
	// Confront compares another node's certificate with the log, and halts the log if the two cannot be of one history.
	// If the certificate is the longer, root and proof are what that node's Prove gave.
	Confront(c verify.Certificate, root verify.Hash, proof []verify.Hash)
}

// Config describes one node's part in the mesh.
type Config struct {
	Log     Log
	Dial    feed.Dialer
	Name    string   // the name in this node's certificate
	Address string   // where other nodes reach it; with no host, they use the one it calls from
	Seeds   []string // nodes to ask besides the voters that the log names
	Thin    bool
	Proxied bool   // its calls pass through a proxy, which pays for each one that stays open
	Voter   *Voter // nil on a learner
	Keys    Keys

	// Skip takes a snapshot, if that is the way past what the sources hold.
	Skip func(ctx context.Context, sources []feed.Holder)

	Alarms *alarm.Board
	Logger *slog.Logger
}

// Voter is what the mesh needs of a voter.
type Voter struct {
	// Sealer returns a function that signs seals with a key, or nil if the voter does not hold it.
	Sealer func(verify.PublicKey) func(*stripe.Seal, verify.ClusterID)
	// Barrier puts nonces into the log.
	Barrier func(nonces []byte) error
	// Switched reports whether the log can hold a roster yet.
	Switched func() bool
	// Amend logs changes to the roster that had a version.
	Amend func(ctx context.Context, version uint64, set []roster.Member, remove []string) error
	// Latency is how long its commands have taken to be saved of late. Serving old entries slows down when it rises.
	Latency pace.Latency
	// Starved, if set, hears of each learner whose log stands still, and at what size.
	Starved func(name, address string, size uint64)
}

// Node is one node's end of the mesh.
type Node struct {
	cfg     Config
	started time.Time
	ctx     context.Context // ends with Run, and takes every link with it
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	// heard is the newest history that handovers from peers have shown. No entry is accepted by it.
	heard      atomic.Pointer[verify.History]
	serving    *pace.Slots   // for ranges
	wanting    *pace.Slots   // for chunks, one request at a time for each name
	budget     *pace.Budget  // for ranges; nil on a learner
	watched    chan struct{} // a peer has begun to watch
	sealedTime atomic.Int64
	nonces     nonces
	delay      atomic.Int64 // what a learner tells its callers, or noDelay

	attestation atomic.Pointer[attestation] // the newest; it changes under mu
	attesting   chan struct{}               // a child has begun to ask for those, or this voter to seal

	mu          sync.Mutex
	roster      roster.Roster
	rosterAt    time.Duration     // when that last changed
	layouts     [2]*roster.Layout // full and thin
	voters      []string
	epoch       verify.Epoch             // theirs
	callers     []*link                  // the links that peers opened, oldest first
	subscribers [2][stripe.Count][]*link // by forest
	attestees   map[*link]struct{}       // the callers that ask for attestations
	uplink      route.Uplink
	calls       map[string]*call // by address
	revivedAt   time.Duration    // when one was last ended for its silence
	blocks      map[blockID]*block
	reports     map[string]heardReport // by name
	logTime     int64
	logMovedAt  time.Duration // when that was last seen to change

	learner *learner // exactly one of these two is set
	sealer  *sealer
}

// forest is the index of the full learners' forest or the thin ones'.
func forest(thin bool) int {
	if thin {
		return 1
	}
	return 0
}

// New returns a node that serves at once, and follows or seals the log once Run is called.
func New(cfg Config) *Node {
	n := &Node{
		cfg: cfg, started: time.Now(), watched: make(chan struct{}, 1), nonces: newNonces(), serving: pace.NewSlots(learnerRanges, route.PerPeer),
		wanting: pace.NewSlots(roster.MaxPlaces, 1), calls: map[string]*call{}, blocks: map[blockID]*block{}, reports: map[string]heardReport{},
		attestees: map[*link]struct{}{}, attesting: make(chan struct{}, 1),
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.delay.Store(noDelay)
	n.heard.Store(cfg.Log.Head().Trust.History())
	if cfg.Voter != nil {
		n.sealer, n.serving, n.budget = newSealer(n), pace.NewSlots(voterRanges, route.PerPeer), pace.NewGentleBudget(rangeFloor, route.MostRate)
	} else {
		n.learner = newLearner(n)
	}
	n.layOut(cfg.Log.Roster())
	return n
}

// Run takes part in the mesh until ctx ends. When it returns, the mesh no longer calls Log.Accept.
func (n *Node) Run(ctx context.Context) error {
	n.tasks.Go(n.tellWatchers)
	n.every(lookTime, func() { n.step(n.pingCalls) })
	if n.sealer != nil {
		n.sealer.start()
	} else {
		n.learner.start()
	}
	<-ctx.Done()
	n.mu.Lock()
	n.stop() // under the lock, so that nothing starts a task from here on
	n.mu.Unlock()
	n.tasks.Wait()
	return nil
}

// now is the policies' clock. It starts at one, since they take zero for never.
func (n *Node) now() time.Duration { return time.Since(n.started) + 1 }

// step runs f under the lock, and then lets a learner's policy act. Nothing in f may block.
func (n *Node) step(f func(now time.Duration)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return
	}
	now := n.now()
	f(now)
	if n.learner != nil {
		n.learner.act(now)
	}
}

// every calls f at an interval until the node stops.
func (n *Node) every(interval time.Duration, f func()) {
	n.tasks.Go(func() {
		for wait.Tick(n.ctx, interval) {
			f()
		}
	})
}

func (n *Node) holding(head local.Head) route.Holding {
	return route.Holding{Oldest: n.cfg.Log.Oldest(), Size: head.Size, Time: head.Certificate.Time}
}

// history is the newest that the node knows. The log's own wins over what was only heard, as soon as the two differ.
func (n *Node) history() *verify.History {
	own, heard := n.cfg.Log.Head().Trust.History(), n.heard.Load()
	if epoch := own.Membership().Epoch; epoch >= heard.Membership().Epoch || heard.Eras()[epoch].Membership != own.Membership() {
		return own
	}
	return heard
}

// noteLog brings the voters and the layout into line with the log. The caller holds mu.
func (n *Node) noteLog(now time.Duration) {
	if at := n.cfg.Log.Head().Certificate.Time; at != n.logTime {
		n.logTime, n.logMovedAt = at, now
	}
	var voters []string
	history := n.history()
	if epoch := history.Membership().Epoch; epoch != n.epoch {
		n.epoch = epoch
		if n.learner != nil {
			n.learner.policy.SetEpochStart(n.epochStart())
		}
		for _, l := range n.callers { // Their writers send the handover. A caller's other sources may never have it.
			wait.Nudge(l.wake)
		}
	}
	for _, seat := range history.Membership().Seats {
		if seat.Identity != n.cfg.Name {
			voters = append(voters, seat.Address)
		}
	}
	if !slices.Equal(voters, n.voters) {
		n.voters = voters
		if n.learner != nil {
			n.learner.policy.SetVoters(voters)
		} else {
			n.sealer.callVoters()
		}
	}
	n.noteRoster(now, n.cfg.Log.Roster())
}

// noteRoster takes a roster if it is newer: the log's, or one from a voter while the log lags. The caller holds mu.
func (n *Node) noteRoster(now time.Duration, r roster.Roster) {
	if r.Version <= n.roster.Version {
		return
	}
	n.layOut(r)
	n.rosterAt = now
	n.admit()
	if n.learner != nil {
		n.learner.place(now)
	}
}

func (n *Node) layOut(r roster.Roster) {
	n.roster = r
	for _, thin := range []bool{false, true} {
		n.layouts[forest(thin)] = roster.NewLayout(r, thin)
	}
}
