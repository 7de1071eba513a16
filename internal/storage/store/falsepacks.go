package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
)

const (
	alarmArchiveDamaged = "archive_damaged"

	// falsePacksName is the file that carries that alarm over a restart.
	falsePacksName    = "archive-damage"
	falsePacksVersion = 1
	// Each look reads a whole pack, so they grow rarer, up to this.
	lastFalsePackRetry = time.Minute
)

// falsePacks is the archive's packs that have given a false answer. Each stays until it reads well again, or is given up.
type falsePacks struct {
	mu    sync.Mutex
	packs []uint64
	found chan struct{}
}

func (s *Store) raiseArchiveDamaged(cause error) {
	s.options.Alarms.Raise(alarmArchiveDamaged, "The archive gave a false answer, which was not served: "+cause.Error(),
		"Run tally audit on the archive, and put the damaged objects back from a copy, or give their range up. This alarm then ends by itself.")
}

// reportFalsePack takes the outcome of a read of the archive.
func (s *Store) reportFalsePack(err error) {
	pack, isFalse := archive.FalsePack(err)
	if !isFalse {
		return
	}
	f := &s.falsePacks
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.Contains(f.packs, pack) && len(f.packs) < maxFindings {
		f.packs = append(f.packs, pack)
		s.noteFalsePacks()
		wait.Nudge(f.found)
	}
	s.raiseArchiveDamaged(err)
}

// noteFalsePacks needs their lock. If the disk refuses, the first read after a restart raises the alarm again.
func (s *Store) noteFalsePacks() {
	if s.options.ReadOnly {
		return
	} else if len(s.falsePacks.packs) == 0 {
		_ = s.options.FS.Remove(s.path(falsePacksName))
		return
	}
	w := wire.Writer{falsePacksVersion}
	w.U32(uint32(len(s.falsePacks.packs)))
	for _, pack := range s.falsePacks.packs {
		w.U64(pack)
	}
	_ = disk.WriteFile(s.options.FS, s.path(falsePacksName), seal(w))
}

func (s *Store) recallFalsePacks() {
	file, err := disk.ReadFile(s.options.FS, s.path(falsePacksName))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	data, _ := unseal(file)
	r := wire.NewReader(data)
	r.Version(falsePacksName, falsePacksVersion)
	packs := make([]uint64, r.Count(8))
	for i := range packs {
		packs[i] = r.U64()
	}
	if r.Done() != nil || len(packs) == 0 {
		s.raiseArchiveDamaged(fmt.Errorf("an earlier run met it, and its note cannot be read; after an audit, delete %s and restart the node", s.path(falsePacksName)))
		return
	}
	s.falsePacks.packs = packs
	s.raiseArchiveDamaged(fmt.Errorf("an earlier run met it in the pack at index %d", packs[0]*archive.PackSize))
}

func (s *Store) keepRecheckingPacks() {
	for rest := upkeepInterval; s.pause(rest, s.falsePacks.found); rest = min(rest+rest/4, lastFalsePackRetry) {
		if s.recheckFalsePacks() {
			rest = upkeepInterval
		}
	}
}

// recheckFalsePacks goes through them until one is still false, and reports whether none is left.
func (s *Store) recheckFalsePacks() (none bool) {
	f := &s.falsePacks
	f.mu.Lock()
	packs := slices.Clone(f.packs)
	f.mu.Unlock()
	for _, pack := range packs {
		if !s.isGivenUp(pack*archive.PackSize) && s.rereadPack(pack) != nil {
			return false
		}
		f.mu.Lock()
		if f.packs = f.packs[1:]; len(f.packs) == 0 {
			s.options.Alarms.Clear(alarmArchiveDamaged)
		}
		s.noteFalsePacks()
		f.mu.Unlock()
	}
	return true
}

func (s *Store) rereadPack(pack uint64) error {
	return s.askArchive(s.view.Load(), func(ctx context.Context, a *archive.Archive, anchor Anchor) (err error) {
		from, to := pack*archive.PackSize, (pack+1)*archive.PackSize
		if to > anchor.Size() {
			if anchor, err = s.Anchor(to); err != nil {
				return err
			}
		}
		if err := a.ReadBack(ctx, anchor, from, to); err != nil {
			return err
		}
		return a.CheckSections(ctx, pack)
	})
}
