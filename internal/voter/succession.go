package voter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/storage/carried"
	"tally/internal/storage/store"
	"tally/verify"
)

// Journal is a stopped voter's records.
type Journal struct {
	records []consensus.Record
}

// ReadJournal changes nothing.
func ReadJournal(s *store.Store) (Journal, error) {
	var j Journal
	err := s.Replay(func(_ store.Position, raw []byte) error {
		r, err := consensus.DecodeRecord(raw)
		j.records = append(j.records, r)
		return err
	})
	return j, err
}

// Cluster is the one in which the voter wrote the records, or zero if it has synced none.
func (j Journal) Cluster() verify.ClusterID { return consensus.LastStamp(j.records).Cluster }

// Lost reports whether the voter knew of a loss of data that no readmission has made good.
func (j Journal) Lost() bool { return consensus.LastStamp(j.records).AfterLoss != verify.PublicKey{} }

// Bridges are those that the seventh release has crossed.
func (j Journal) Bridges() []consensus.Bridge { return consensus.Bridges(j.records) }

// Finish returns what the records add to a log, which trust, order and ids describe.
func (j Journal) Finish(trust verify.Trust, order []byte, ids consensus.IDSource) (consensus.Unfinished, error) {
	return Finish(j.records, trust, order, ids)
}

// FinishWithoutIDs counts a repeat as an entry, so it proves nothing, and its sizes can only be too high.
func FinishWithoutIDs(records []consensus.Record, trust verify.Trust, order []byte) (consensus.Unfinished, error) {
	return consensus.Finish(consensus.Config{Trust: trust, Order: order, IDs: noIDs}, records)
}

// Finish returns what a voter's records add to any log that has some ids.
func Finish(records []consensus.Record, trust verify.Trust, order []byte, ids func(after int64, each func(verify.ID, uint64)) error) (consensus.Unfinished, error) {
	return consensus.Finish(consensus.Config{Trust: trust, Order: order, IDs: ids, Verify: isSigned}, records)
}

const (
	alarmInheritance = "inheritance_missing"
	// inheritancePatience is how long the inherited log may stand still before that alarm.
	inheritancePatience = 10 * time.Second
)

// inherit gets the log that a successor starts with: first from the survivors, and then from the file of carried blocks.
// A voter with no such file gets those blocks from one that has it.
func (v *Voter) inherit(ctx context.Context) error {
	log, genesis := v.cfg.Replica.Store(), v.cfg.Replica.Trust().History().Genesis()
	path := filepath.Join(v.cfg.Dir, carried.Name)
	if log.Size() >= genesis.Inherited() {
		if last, _ := log.Last(); genesis.Base != nil && last.Certificate.Cluster == v.cluster() {
			_ = v.cfg.FS.Remove(path) // Two voters hold its blocks. One that stays only takes room.
		}
		return nil
	}
	defer v.watchInheritance(ctx, genesis.Inherited())()
	file, err := carried.Open(v.cfg.FS, path, genesis)
	if err == nil {
		defer file.Close()
		v.sources.Store(&file.Sources)
		defer v.sources.Store(nil)
		for file.Snapshot && log.Size() < file.First && ctx.Err() == nil {
			v.borrowSnapshot(ctx, file.Sources)
		}
		if err := v.followUntil(ctx, func() bool { return log.Size() >= file.First }); err != nil {
			return err
		}
		err = v.acceptCarried(ctx, file)
	}
	if err != nil {
		v.cfg.Logger.Warn("this voter must get the inherited log from its peers", "cause", err)
	}
	return v.followUntil(ctx, func() bool { return log.Size() >= genesis.Inherited() })
}

// borrowSnapshot asks the survivors once, and then the other voters, which may have gone on without this one.
func (v *Voter) borrowSnapshot(ctx context.Context, sources []string) {
	for _, seat := range v.cfg.Replica.Trust().History().Membership().Seats {
		if seat.Address != v.cfg.Address {
			sources = append(slices.Clip(sources), seat.Address)
		}
	}
	if err := v.cfg.Replica.FetchSnapshot(ctx, slices.Concat(sources, v.links.hinted())); err != nil {
		v.cfg.Logger.Debug("no node has lent the inherited state yet", "error", err)
		wait.Sleep(ctx, time.Second)
	}
}

// InheritsFrom reports whether this voter still needs the log of the survivor at an address.
func (v *Voter) InheritsFrom(address string) bool {
	sources := v.sources.Load()
	return sources != nil && slices.Contains(*sources, address)
}

// AwaitsCarried reports that this voter lacks carried entries, and has no file of them. It must not take only some:
// the genesis names no certificate between the source's end and the base, so a node there can lend the new voters no snapshot.
func (v *Voter) AwaitsCarried() bool {
	genesis := v.cfg.Replica.Trust().History().Genesis()
	return v.cfg.Replica.Store().Size() < genesis.Inherited() && v.sources.Load() == nil && genesis.Base.Eras[len(genesis.Base.Eras)-1].Cluster.Carried()
}

func (v *Voter) acceptCarried(ctx context.Context, file *carried.File) error {
	for ctx.Err() == nil {
		block, err := file.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && block.Certificate.Size > v.cfg.Replica.Store().Size() {
			_, err = v.cfg.Replica.Accept(block, nil)
		}
		if err != nil {
			return fmt.Errorf("the file %q: %w", carried.Name, err)
		}
	}
	return nil
}

// watchInheritance keeps an alarm raised while the log stands still, until stop is called.
func (v *Voter) watchInheritance(ctx context.Context, inherited uint64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer v.cfg.Alarms.Clear(alarmInheritance)
		for size := v.cfg.Replica.Store().Size(); wait.Sleep(ctx, inheritancePatience); {
			if now := v.cfg.Replica.Store().Size(); now != size {
				size = now
				v.cfg.Alarms.Clear(alarmInheritance)
				continue
			}
			v.cfg.Alarms.Raise(alarmInheritance, fmt.Sprintf("no node has given this voter the inherited entries %d to %d, so it does not vote", size, inherited-1),
				"Start the survivor that tally successor found named, on this build and with the address that it was fenced with, and the new voters. "+
					"Otherwise join this voter again, with the file \"carried\" beside the genesis.")
		}
	}()
	return func() { cancel(); <-done }
}
