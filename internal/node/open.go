package node

import (
	"context"
	"errors"
	"slices"

	"tally/internal/api"
	"tally/internal/feed"
	"tally/internal/mark"
	"tally/internal/replica"
	"tally/internal/store"
	"tally/internal/transport"
	"tally/internal/voter"
	"tally/verify"
)

// open makes the parts, each from those before it. They call back into later ones only once they run.
func (n *node) open() (err error) {
	s, fetch := n.Settings, feed.NewFetcher(n.transport.Dial, n.sources).Unchecked
	if n.store, err = store.Open(store.Options{
		FS: n.FS, Dir: s.Data, Genesis: n.Genesis, Alarms: n.alarms,
		Fetch: fetch,
	}); err != nil {
		return err
	}
	if err := mark.CheckApart(s.MarkDir, s.Data); err != nil {
		return err
	}
	if n.replica, err = replica.Open(replica.Config{
		Genesis: n.Genesis, Store: n.store, FS: n.FS, Dir: s.Data, Machine: n.Machine,
		Name: n.name, MarkDir: s.MarkDir, Voter: n.isVoter(), Log: n.log, SnapshotEvery: int64(s.Retain / 2),
		Dial: func(ctx context.Context, address string) (*transport.Conn, error) {
			return n.transport.Dial(ctx, address, transport.Snapshot)
		},
		Alarms: n.alarms, Logger: n.Logger,
	}); err != nil {
		return err
	}
	feeding := feed.Config{
		Log: feedLog{n.replica}, Dial: n.transport.Dial, Name: n.name, Address: s.Address, Seeds: s.Peers,
		Voter: n.isVoter(), Thin: s.Thin, Snapshot: n.replica.FetchSnapshot, Alarms: n.alarms, Logger: n.Logger,
	}
	serving := api.Config{Replica: n.replica, Fetch: fetch}
	if n.isVoter() {
		if n.voter, err = voter.Open(voter.Config{
			Replica: n.replica, Transport: n.transport, FS: n.FS, Dir: s.Data, MarkDir: s.MarkDir,
			Follow: n.follow, NoFastPath: n.NoFastPath, Alarms: n.alarms, Logger: n.Logger,
		}); err != nil {
			return err
		}
		feeding.Barrier = func(nonces []byte) error { return n.voter.Log(verify.KindBarrier, nonces) }
		feeding.Latency, feeding.Snapshot = n.voter.Latency, n.reloadFromSnapshot
		n.timed.voter, serving.Voter = n.voter, &n.timed
	}
	n.feed, n.api = feed.New(feeding), api.New(serving)
	n.opened.Store(true)
	return nil
}

// close undoes as much of open as was done.
func (n *node) close() (err error) {
	if n.voter != nil {
		err = n.voter.Close()
	}
	if n.replica != nil {
		err = errors.Join(err, n.replica.Close())
	}
	if n.store != nil {
		err = errors.Join(err, n.store.Close())
	}
	return err
}

// sources lists nodes that may hold a copy of damaged entries. The store can ask while the node still opens.
func (n *node) sources() []string {
	if n.opened.Load() {
		return n.feed.Sources()
	}
	addresses := slices.Clone(n.Settings.Peers)
	for _, seat := range n.Genesis.Membership.Seats {
		addresses = append(addresses, seat.Address)
	}
	return slices.DeleteFunc(addresses, func(address string) bool { return address == n.Settings.Address })
}

// log sends one of the replica's own entries toward the log.
func (n *node) log(kind verify.Kind, command []byte) error {
	if n.voter != nil {
		return n.voter.Log(kind, command)
	}
	n.feed.Barrier(command)
	return nil
}

// follow catches a voter up. A snapshot leaves out the ids that a voter must remember, so it fetches those too.
func (n *node) follow(ctx context.Context, accept func(verify.Block) error) error {
	if !n.store.LacksIDs() {
		return n.feed.Follow(ctx, accept)
	}
	if err := n.replica.FetchIDs(ctx); err != nil {
		return err
	}
	return voter.ErrReload
}

func (n *node) reloadFromSnapshot(ctx context.Context, sources []string) error {
	if err := n.replica.FetchSnapshot(ctx, sources); err != nil {
		return err
	}
	return voter.ErrReload
}
