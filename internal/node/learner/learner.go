// Package learner joins a replica to the feed. That is all there is to a learner, and a voter
// that lags, or has no seat yet, learns the log in the same way.
//
// The replica decides what is true, and the feed only carries bytes. What this package adds is
// what to do when the bytes are no longer there: take a snapshot, and on a voter also the ids
// that it must remember.
package learner

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"tally/internal/base/alarm"
	"tally/internal/feed"
	"tally/internal/feed/mesh"
	"tally/internal/feed/roster"
	"tally/internal/net/transport"
	"tally/internal/recovery/witness"
	"tally/internal/replica"
	"tally/internal/voter"
	"tally/verify"
)

// Config describes how one node takes part in the feed.
type Config struct {
	Replica   *replica.Replica
	Transport *transport.Transport
	Address   string   // where other nodes reach this one
	Seeds     []string // nodes to ask besides the voters that the log names
	Thin      bool
	Voter     *voter.Voter // nil on a learner
	Keys      mesh.Keys
	// Guard wraps each handler that sends the log to a caller.
	Guard func(func(*transport.Conn)) func(*transport.Conn)

	Alarms *alarm.Board
	Logger *slog.Logger
}

// Learner is a node's feed, bound to its replica.
type Learner struct {
	*feed.Node
	mesh     *mesh.Node
	inquiry  *mesh.Inquiry // used only by a voter
	cfg      Config
	log      *replicaLog
	register *witness.Register
}

// skipBeyond is about ten seconds of catching up. With no archive a node never skips what it can
// copy, or replacing nodes one by one would lose the old entries for good.
const skipBeyond = 4_000_000

// New registers the feed on the transport. Call Run to take part in it.
func New(cfg Config) *Learner {
	l, log, name := &Learner{cfg: cfg}, &replicaLog{Attester: cfg.Replica, replica: cfg.Replica, logger: cfg.Logger}, cfg.Transport.Identity().Name
	l.log = log
	ranges := feed.Config{
		Log: log, Dial: cfg.Transport.Dial, Name: name, Address: cfg.Address, Seeds: cfg.Seeds, Thin: cfg.Thin,
		Learners: func() []string { return l.mesh.Peers() }, Snapshot: l.replaceLog, Alarms: cfg.Alarms, Logger: cfg.Logger,
	}
	stripes := mesh.Config{
		Proxied: !cfg.Transport.Direct(), Keys: cfg.Keys,
		Log: log, Dial: cfg.Transport.Dial, Name: name, Address: cfg.Address, Seeds: cfg.Seeds, Thin: cfg.Thin, Alarms: cfg.Alarms, Logger: cfg.Logger,
	}
	ranges.SkipBeyond, ranges.MaySkip = skipBeyond, cfg.Replica.Store().HasArchive
	if v := cfg.Voter; v != nil {
		cfg.Replica.SignWith(v.Attest)
		ranges.Voter, ranges.Latency, ranges.Hints, ranges.Snapshot = true, v.Latency, l.otherVoters, l.replaceVotersLog
		ranges.AwaitsCarried = v.AwaitsCarried
		stripes.Voter = &mesh.Voter{
			Sealer: v.Sealer, Amend: l.amendRoster, Latency: v.Latency,
			Starved:  func(name, address string, size uint64) { l.register.Starved(name, address, size) },
			Barrier:  func(nonces []byte) error { return v.Log(verify.KindBarrier, nonces) },
			Switched: func() bool { return cfg.Replica.Facts().Switched() },
		}
	}
	stripes.Skip = func(ctx context.Context, sources []feed.Holder) { l.Skip(ctx, sources) }
	l.mesh = mesh.New(stripes)
	l.inquiry = mesh.NewInquiry(l.mesh)
	ranges.Vetter = l.inquiry
	l.Node = feed.New(ranges)
	cfg.Transport.Handle(transport.Feed, cfg.Guard(l.Serve))
	cfg.Transport.Handle(transport.Mesh, cfg.Guard(l.mesh.Serve))
	return l
}

// Attend gives the feed a voter's register or a learner's memory, before it runs or serves.
func (l *Learner) Attend(register *witness.Register, memory *witness.Memory) {
	l.register, l.log.memory = register, memory
}

// Run takes part in the feed until ctx ends. When it returns, a learner's replica is given no more blocks.
func (l *Learner) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return l.Node.Run(ctx) })
	tasks.Go(func() error { return l.mesh.Run(ctx) })
	return tasks.Wait()
}

// Status describes the node's part in the mesh.
func (l *Learner) Status() mesh.Status { return l.mesh.Status() }

// Peers is [mesh.Node.Peers].
func (l *Learner) Peers() []string { return l.mesh.Peers() }

// SealedTime is [mesh.Node.SealedTime].
func (l *Learner) SealedTime() int64 { return l.mesh.SealedTime() }

// Hear is [mesh.Node.Hear].
func (l *Learner) Hear(handovers ...verify.Handover) { l.mesh.Hear(handovers...) }

// Witnesses picks some of the seeds and of the roster's learners at random, whether or not they have been heard of late.
func (l *Learner) Witnesses(most int) []string {
	addresses := slices.Clone(l.cfg.Seeds)
	for _, m := range l.log.Roster().Members {
		if m.Standing != roster.Unreachable {
			addresses = append(addresses, m.Address)
		}
	}
	slices.Sort(addresses)
	seats := l.log.Head().Seats()
	addresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { // It calls its peers anyway.
		return address == l.cfg.Address || slices.ContainsFunc(seats[:], func(s verify.Seat) bool { return s.Address == address })
	})
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), most)]
}

// Log is the replica's way into the log: through the voter, or up a stripe.
func (l *Learner) Log(kind verify.Kind, command []byte) error {
	if l.cfg.Voter != nil {
		return l.cfg.Voter.Log(kind, command)
	}
	l.mesh.Barrier(command) // a learner logs nothing else
	return nil
}

// Follow is voter.Config.Follow.
func (l *Learner) Follow(ctx context.Context, accept func(verify.Block) error) error {
	if !l.cfg.Replica.Store().LacksIDs() {
		return l.Node.Follow(ctx, accept)
	}
	// The ids are whole only once the log has come as far as their lender's.
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return l.Node.Follow(ctx, accept) })
	tasks.Go(func() error { return cmp.Or(l.cfg.Replica.FetchIDs(ctx), voter.ErrReload) })
	return tasks.Wait()
}

func (l *Learner) replaceLog(ctx context.Context, sources []string) error {
	l.log.memory.Taking()
	return l.cfg.Replica.FetchSnapshot(ctx, sources, l.mesh.Handovers()...)
}

func (l *Learner) replaceVotersLog(ctx context.Context, sources []string) error {
	return cmp.Or(l.cfg.Replica.FetchSnapshot(ctx, sources, l.inquiry.Handovers()...), voter.ErrReload)
}

// otherVoters lists voters beyond the newest membership here: the ones that peers name, and the
// previous membership, since an outgoing voter may be the only one with the end of its epoch.
func (l *Learner) otherVoters() []string {
	addresses := slices.Clone(l.cfg.Voter.Peers())
	if eras := l.cfg.Replica.Trust().History().Eras(); len(eras) > 1 {
		for _, seat := range eras[len(eras)-2].Membership.Seats {
			addresses = append(addresses, seat.Address)
		}
	}
	return addresses
}
