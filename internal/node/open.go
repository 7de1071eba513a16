package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tally/internal/api"
	"tally/internal/base/hostport"
	"tally/internal/base/wait"
	"tally/internal/credentials/enrolment"
	"tally/internal/feed"
	"tally/internal/net/transport"
	"tally/internal/node/archivist"
	"tally/internal/node/learner"
	"tally/internal/recovery/mark"
	"tally/internal/replica"
	"tally/internal/retention"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

// open makes the parts, each from those before it. They call back into later ones only once they run.
func (n *node) open(ctx context.Context) (err error) {
	n.FS = disk.Pin(n.FS)
	s := n.Settings
	peers := feed.NewFetcher(n.transport.Dial, n.sources)
	peers.Lost = n.Genesis.Lost()
	if err := n.openStore(ctx, peers); err != nil {
		return err
	}
	if n.isVoter() {
		n.earlyIDs = voter.ReadIDsEarly(n.store, n.Genesis)
	}
	if n.runs, err = n.openRuns(); err != nil {
		return err
	}
	if n.replica, err = replica.Open(ctx, replica.Config{
		Genesis: n.Genesis, Store: n.store, Retention: n.keeper, FS: n.FS, Dir: s.Data, Machine: n.Machine,
		Name: n.name, MarkDir: s.MarkDir, Voter: n.isVoter(), SnapshotEvery: int64(s.Retain / 2), KeepRuns: n.runs.Keep, FirstOwners: s.FirstOwners,
		Log: func(kind verify.Kind, command []byte) error { return n.feed.Log(kind, command) },
		Dial: func(ctx context.Context, address string) (*transport.Conn, error) {
			return n.transport.Dial(ctx, address, transport.Snapshot)
		},
		Alarms: n.alarms, Logger: n.Logger,
	}); err != nil {
		return err
	}
	serving := api.Config{Replica: n.replica, Fetch: n.keeper.FetchWhole, Searched: n.runs.Searched, NeedsSecond: n.runs.NeedsSecond, Budget: n.budget, Stages: &n.stages, ServeOutdated: n.ServeOutdated}
	if n.isVoter() {
		if n.notary, err = n.openNotaryLink(); err != nil {
			return err
		}
		if n.voter, err = voter.Open(voter.Config{
			Replica: n.replica, Transport: n.transport, FS: n.FS, Dir: s.Data, MarkDir: s.MarkDir, NoFastPath: n.NoFastPath, TCPOnly: n.TCPOnly, Clock: n.Clock, OneClock: n.OneClock,
			Address: s.Address, Seeds: s.Peers, Notary: n.notary.caller(), Searcher: n.runs, EarlyIDs: n.earlyIDs, MaxUnapplied: n.budget.Unapplied, Stages: &n.stages,
			Follow:       func(ctx context.Context, accept func(verify.Block) error) error { return n.feed.Follow(ctx, accept) },
			RuntimeTimer: n.simulated(), Alarms: n.alarms, Logger: n.Logger,
		}); err != nil {
			return err
		}
		if err := n.checkStaysOnLoopback(); err != nil {
			return err
		}
		serving.Voter = n.voter
	}
	seeds := s.Peers
	if !n.isVoter() { // A voter is found by its peers.
		seeds = slices.Concat(seeds, n.Keeper.VotersAfter(uint64(n.replica.Trust().History().Membership().Epoch)))
	}
	n.feed = learner.New(learner.Config{
		Replica: n.replica, Transport: n.transport, Address: s.Address, Seeds: seeds, Thin: s.Thin,
		Voter: n.voter, Keys: enrolment.ReportKeys{Credentials: n.Credentials, Facts: n.replica.Facts}, Guard: n.untilRevoked, Alarms: n.alarms, Logger: n.Logger,
	})
	n.replica.AskForFragments(func() []string { return n.feed.Witnesses(math.MaxInt) })
	n.archivist = archivist.New(archivist.Config{
		Replica: n.replica, Keeper: n.keeper, Voter: n.voter, FS: n.FS, Dir: s.Data, Name: n.name,
		Place: s.Archive, Retains: s.Retain > 0, Open: n.openArchive, Logger: n.Logger,
	})
	n.api = api.New(serving)
	n.opened.Store(true)
	return nil
}

func (n *node) openStore(ctx context.Context, peers *feed.Fetcher) (err error) {
	s := n.Settings
	boot, err := mark.Boot()
	if err != nil {
		return err
	}
	if err := mark.CheckApart(s.MarkDir, s.Data); err != nil {
		return err
	}
	options := store.Options{
		Vet: n.checkOwner,
		FS:  n.FS, Dir: s.Data, Genesis: n.Genesis, Alarms: n.alarms, Boot: boot, Spare: true,
		Fetch: peers.Fetch, FetchEnding: peers.FetchEnding, OpenArchive: n.openArchive, Retain: uint64(s.Retain), Thin: s.Thin, Voter: n.isVoter(),
	}
	if s.Archive != "" {
		if options.Archive, err = n.openArchive(s.Archive); err != nil {
			return err
		}
	}
	if n.store, err = n.openOnceThereIsRoom(ctx, options); err != nil {
		return err
	}
	n.keeper = retention.New(n.store, hostOf(s.Address, n.name, boot))
	n.keeper.Start()
	if s.Archive == "" && n.store.First() > 0 {
		if err := n.recallArchive(); err != nil {
			return fmt.Errorf("the archive that this node last used: %w; give it with --archive", err)
		}
	}
	return mark.CheckApart(s.MarkDir, s.Data) // The data folder may not have been there before.
}

// checkOwner finds another voter's folder before any part has written to it.
func (n *node) checkOwner(handovers []verify.Handover) error {
	if !n.isVoter() {
		return nil
	}
	keys, _ := voter.PublicKeys(n.FS, n.Settings.Data) // The voter deals with keys that cannot be read.
	history, err := verify.NewHistory(n.Genesis, handovers...)
	if err != nil { // They may be of a cluster that this one succeeds, whose memberships the genesis has.
		if history, err = verify.NewHistory(n.Genesis); err != nil {
			return err
		}
	}
	return voter.CheckOwner(n.Settings.Data, n.name, keys, history)
}

// openOnceThereIsRoom waits out a full disk. A start needs room only to set a damaged log aside.
func (n *node) openOnceThereIsRoom(ctx context.Context, options store.Options) (*store.Store, error) {
	for pause := time.Second; ; pause = min(2*pause, time.Minute) {
		s, err := store.Open(options)
		if !disk.IsFull(err) {
			return s, err
		}
		n.Logger.Error("this node cannot start until its disk has room", "cause", err, "next_try", pause)
		if !wait.Sleep(ctx, pause) {
			return nil, context.Cause(ctx)
		}
	}
}

// hostOf names a node's machine by its kernel's boot, which containers share whatever their addresses.
// Nodes on loopback addresses can only play separate machines, so each counts as its own.
func hostOf(address, name string, boot mark.Digest) string {
	if hostport.IsLoopback(address) {
		return name
	}
	return fmt.Sprintf("%x", boot)
}

// recallArchive comes before the replica opens, which decides then which snapshot to lend, and deletes the others.
func (n *node) recallArchive() error {
	place, err := archivist.Noted(n.FS, n.Settings.Data)
	if place == "" {
		return err
	}
	opened, err := n.openArchive(place)
	if err == nil {
		n.keeper.UseArchive(retention.Use{Archive: opened, Known: true})
	}
	return err
}

func (n *node) openArchive(place string) (*archive.Archive, error) {
	return archive.OpenVia(place, n.Genesis, n.Dial)
}

// close undoes as much of open as was done.
func (n *node) close() (err error) {
	if n.voter != nil {
		err = n.voter.Close()
		n.notary.close()
	}
	if n.replica != nil {
		err = errors.Join(err, n.replica.Close())
	}
	if n.store != nil {
		n.earlyIDs.Close()
		n.keeper.Close()
		err = errors.Join(err, n.store.Close())
	}
	return err
}

// waitingLearners have told this voter that their logs stand still. Without its state it has no roster, and knows no others.
func (n *node) waitingLearners() (addresses []string) {
	const most = 8
	if !n.attending.Load() {
		return nil
	}
	for _, caller := range n.register.List().GetCallers() {
		if caller.GetAddress() != "" && len(addresses) < most {
			addresses = append(addresses, caller.GetAddress())
		}
	}
	return addresses
}

// sources lists nodes that may hold a copy of damaged entries. The store can ask while the node still opens.
func (n *node) sources() []string {
	if n.opened.Load() {
		return append(n.feed.Sources(), n.waitingLearners()...)
	}
	addresses := slices.Clone(n.Settings.Peers)
	for _, seat := range n.Genesis.Membership.Seats {
		addresses = append(addresses, seat.Address)
	}
	return slices.DeleteFunc(addresses, func(address string) bool { return address == n.Settings.Address })
}
