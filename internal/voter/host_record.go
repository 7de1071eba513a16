package voter

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/consensus"
	"tally/internal/recovery/mark"
	"tally/internal/recovery/rollback"
	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	homeFile    = "keys/host" // no backup holds it
	homeVersion = 1
	homeEvery   = 200 * time.Millisecond
)

// home is a disk's record of where its mark was last kept.
type home struct {
	recorded  rollback.Home
	elsewhere atomic.Bool // a mark of this disk may be left where this process cannot erase it
}

func hereFor(m *mark.Mark) (rollback.Home, error) {
	boot, err := mark.Boot()
	return rollback.Home{Host: mark.Host(), Boot: boot, Place: m.Place()}, err
}

// readHome gives nil if there is no record. One that is damaged names no host.
func readHome(fsys disk.FS, path string, cluster verify.ClusterID) (*rollback.Home, error) {
	raw, err := disk.ReadFile(fsys, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // Having none is an answer.
	} else if err != nil {
		return nil, err
	}
	var h rollback.Home
	var owner verify.ClusterID
	r := wire.NewReader(raw)
	r.Version(path, homeVersion)
	for _, field := range [][]byte{owner[:], h.Host[:], h.Boot[:], h.Place[:]} {
		r.Fill(field)
	}
	if r.Done() == nil && owner != cluster {
		return nil, nil //nolint:nilnil // The marks of a cluster that this one succeeded prove nothing here.
	}
	return &h, nil
}

func writeHome(fsys disk.FS, path string, cluster verify.ClusterID, h rollback.Home) error {
	w := wire.Writer{homeVersion}
	for _, field := range [][]byte{cluster[:], h.Host[:], h.Boot[:], h.Place[:]} {
		w.Raw(field)
	}
	// In place, so that a voter can start on a full disk. A torn record names another host.
	return disk.Overwrite(fsys, path, w)
}

// findHome returns where the disk is, and whether it has moved there.
func (v *Voter) findHome(records []consensus.Record) (here rollback.Home, moved bool, _ error) {
	found, err := readHome(v.cfg.FS, filepath.Join(v.cfg.Dir, homeFile), v.cluster())
	if err != nil {
		return here, false, err
	}
	here, err = hereFor(v.mark)
	return here, here.Differs(found, len(records) > 0), err
}

// judgeHome records that before the voter speaks.
func (v *Voter) judgeHome(ctx context.Context, records []consensus.Record) error {
	here, moved, err := v.findHome(records)
	if err != nil {
		return err
	}
	if moved {
		v.home.elsewhere.Store(true)
		here = rollback.Home{}
	}
	return v.recordHome(ctx, here)
}

func (v *Voter) recordHome(ctx context.Context, h rollback.Home) error {
	v.home.recorded = h
	return v.whileFull(ctx, func() error { return writeHome(v.cfg.FS, filepath.Join(v.cfg.Dir, homeFile), v.cluster(), h) })
}

func (v *Voter) cluster() verify.ClusterID { return v.cfg.Replica.Trust().History().Cluster() }

// keepHome makes this host the disk's home once the voter is proven on it, and follows a mark that was made again.
func (s *session) keepHome(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := s.settleHome(ctx); err != nil {
			return err
		}
		wait.Tick(ctx, homeEvery)
	}
	return nil
}

func (s *session) settleHome(ctx context.Context) error {
	v := s.voter
	if v.home.recorded.Place == v.mark.Place() || v.home.elsewhere.Load() && !s.disk().Proven {
		return nil
	}
	here, err := hereFor(v.mark)
	if err != nil {
		return err
	}
	if err := v.recordHome(ctx, here); err != nil {
		return err
	}
	v.home.elsewhere.Store(false)
	return nil
}
