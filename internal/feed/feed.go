// Package feed copies ranges of the certified log from node to node. Every node runs one feed Node.
//
// That is how a voter catches up, and how a store is repaired.
// The stream that keeps learners current is package mesh's.
//
// No source is trusted. A block counts only once the local Log has verified it, and a source that sends a bad one is dropped.
package feed

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tally/internal/base/alarm"
	"tally/internal/feed/local"
	"tally/internal/feed/pace"
	"tally/internal/net/transport"
)

// Dialer opens a connection to another node, as transport.Transport.Dial does.
type Dialer func(ctx context.Context, address, protocol string) (*transport.Conn, error)

// Config describes one node's feed.
type Config struct {
	Log     local.Log
	Dial    Dialer
	Name    string   // the name in this node's certificate
	Address string   // where other nodes reach it
	Seeds   []string // nodes to ask besides the voters that the log names
	Voter   bool
	Thin    bool

	// Latency is how long a voter's commands have taken to be saved of late. Serving old entries
	// slows down when it rises. It may be nil.
	Latency pace.Latency
	// Hints names more voters for Follow to try. It may be nil.
	Hints func() []string
	// AwaitsCarried reports that Follow must take nothing until some source has all that a successor inherits. It may be nil.
	AwaitsCarried func() bool
	// Learners lists full learners that are likely to hold the log. It may be nil.
	Learners func() []string
	// Vetter keeps Follow from what may be the work of retired keys. It may be nil.
	Vetter Vetter
	// Snapshot replaces the node's state with a later one from sources, when none of them holds
	// the entries that it needs next. It may be nil.
	Snapshot func(ctx context.Context, sources []string) error
	// A node that is more than SkipBeyond entries behind tries a snapshot even though its sources hold them,
	// if MaySkip says that something else serves the entries that are skipped. It may be nil.
	SkipBeyond uint64
	MaySkip    func() bool

	Alarms *alarm.Board
	Logger *slog.Logger
}

// Node is one node's end of the feed.
type Node struct {
	cfg  Config
	ctx  context.Context // ends with Run, and takes every connection with it
	stop context.CancelFunc

	// A voter paces what it serves to other voters, and to anyone else. A learner has no budgets.
	forVoters, forOthers *pace.Budget

	rangeSlots   *pace.Slots
	singleSlots  *pace.Slots
	skippedAt    atomic.Int64           // when SkipBeyond was last acted on, in Unix seconds
	searches     atomic.Uint32          // for a source, since one was last found
	introduced   atomic.Pointer[string] // a follower's address, for the next search alone
	snapshotting sync.Mutex

	mu      sync.Mutex
	hearsay []string // voters' addresses as other nodes name them
}

// New returns a node that serves at once.
func New(cfg Config) *Node {
	n := &Node{
		cfg: cfg, rangeSlots: pace.NewSlots(rangeStreams, 1), singleSlots: pace.NewSlots(singleReads, singleReadsEach),
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	if cfg.Voter {
		// The two voters that serve a third are a bare quorum, so a queue on either delays every command.
		n.forVoters, n.forOthers = pace.NewBudget(20e6, 1.03), pace.NewBudget(40e6, 1.1)
	}
	return n
}

// Run paces what the node serves until ctx ends, and then ends its connections.
func (n *Node) Run(ctx context.Context) error {
	defer n.stop()
	if n.cfg.Voter {
		pace.Govern(ctx, n.cfg.Latency, func() uint64 { return n.cfg.Log.Head().Size }, n.forVoters, n.forOthers)
	}
	<-ctx.Done()
	return nil
}

// Sources lists the nodes that this one knows of: some learners first, and the voters last.
func (n *Node) Sources() []string {
	seeds, voters := n.knownSources()
	return n.distinct(slices.Concat(n.spares(), seeds, voters))
}

// spares picks a few learners to fetch from.
func (n *Node) spares() []string {
	if n.cfg.Learners == nil {
		return nil
	}
	learners := n.cfg.Learners()
	return learners[:min(len(learners), maxAsked)]
}

// knownSources lists the voters that this node has heard of, the likeliest first, and the seeds that are not among them.
func (n *Node) knownSources() (seeds, voters []string) {
	for _, seat := range n.cfg.Log.Head().Seats() {
		if seat.Identity != n.cfg.Name {
			voters = append(voters, seat.Address)
		}
	}
	if n.cfg.Hints != nil {
		voters = append(voters, n.cfg.Hints()...)
	}
	n.mu.Lock()
	voters = append(voters, n.hearsay...)
	n.mu.Unlock()
	seeds = slices.DeleteFunc(slices.Clone(n.cfg.Seeds), func(a string) bool { return slices.Contains(voters, a) })
	return n.distinct(seeds), n.distinct(voters)
}

func (n *Node) distinct(addresses []string) (out []string) {
	for _, address := range addresses {
		if address != n.cfg.Address && !slices.Contains(out, address) {
			out = append(out, address)
		}
	}
	return out
}

// complaints keeps a source that is asked again and again from filling the log.
var complaints = rate.Sometimes{First: 20, Interval: 5 * time.Second}

// Complain logs that a source was dropped.
func Complain(logger *slog.Logger, address string, cause error) {
	complaints.Do(func() { logger.Warn("dropped a source", "address", address, "cause", cause) })
}
