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
	"slices"

	"golang.org/x/sync/errgroup"

	"tally/internal/base/alarm"
	"tally/internal/feed"
	"tally/internal/net/transport"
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
	Archived  bool         // an archive serves the entries that this node lacks
	FanOut    int          // as in feed.Config
	Voter     *voter.Voter // nil on a learner

	Alarms *alarm.Board
	Logger *slog.Logger
}

// Learner is a node's feed, bound to its replica.
type Learner struct {
	*feed.Node
	cfg Config
}

// skipBeyond is about ten seconds of catching up. With no archive a node never skips what it can
// copy, or replacing nodes one by one would lose the old entries for good.
const skipBeyond = 4_000_000

// New registers the feed on the transport. Call Run to take part in the relay graph.
func New(cfg Config) *Learner {
	l := &Learner{cfg: cfg}
	fc := feed.Config{
		Log: replicaLog{cfg.Replica}, Dial: cfg.Transport.Dial, Name: cfg.Transport.Identity().Name,
		Address: cfg.Address, Seeds: cfg.Seeds, Thin: cfg.Thin, FanOut: cfg.FanOut,
		Snapshot: cfg.Replica.FetchSnapshot, Alarms: cfg.Alarms, Logger: cfg.Logger,
	}
	if cfg.Archived {
		fc.SkipBeyond = skipBeyond
	}
	if v := cfg.Voter; v != nil {
		fc.Voter, fc.Latency, fc.Hints, fc.Snapshot = true, v.Latency, l.otherVoters, l.replaceVotersLog
		fc.Barrier = func(nonces []byte) error { return v.Log(verify.KindBarrier, nonces) }
	}
	l.Node = feed.New(fc)
	cfg.Transport.Handle(transport.Feed, l.Serve)
	return l
}

// Log is the replica's way into the log: through the voter, or up the relay graph.
func (l *Learner) Log(kind verify.Kind, command []byte) error {
	if l.cfg.Voter != nil {
		return l.cfg.Voter.Log(kind, command)
	}
	l.Barrier(command) // a learner logs nothing else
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

func (l *Learner) replaceVotersLog(ctx context.Context, sources []string) error {
	return cmp.Or(l.cfg.Replica.FetchSnapshot(ctx, sources), voter.ErrReload)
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

// replicaLog shows a replica as the feed wants it.
type replicaLog struct{ replica *replica.Replica }

func (r replicaLog) Head() feed.Head {
	v := r.replica.View()
	return feed.Head{Size: v.Size, Certificate: v.Certificate, Order: v.Order, Trust: v.Trust, Next: v.Next}
}

func (r replicaLog) Oldest() uint64 { return r.replica.Store().First() }

func (r replicaLog) Read(from uint64, maxBytes int) (feed.Chunk, error) {
	span, err := r.replica.Store().Read(from, maxBytes)
	return feed.Chunk{First: span.First, Entries: [][]byte{span.Entries}, Certificate: span.Certificate, Order: span.Order}, err
}

func (r replicaLog) Accept(b verify.Block) error {
	_, err := r.replica.Accept(b, nil)
	return err
}
