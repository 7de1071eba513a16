package store

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/fragments"
	"tally/internal/storage/roots"
)

const (
	// nextVoterAfter is how long one voter may take to give a root before the next is asked too.
	nextVoterAfter = 200 * time.Millisecond
	// A pass that leaves holes is repeated ever more rarely, up to lastRootsRetry. Each rootsScrub, one pass reads all that is stored.
	lastRootsRetry = 10 * time.Minute
	rootsScrub     = 24 * time.Hour
)

// RootsDir is the part of a data folder that has the [roots.Files]. They lie beside the index, so that
// whatever moves or replaces a log takes them along, in earlier releases too.
const RootsDir = indexDir

// RootFiles are those of a data folder or a backup.
func RootFiles(fsys disk.FS, dir string) roots.Files {
	return roots.Files{FS: fsys, Dir: filepath.Join(dir, RootsDir)}
}

func (s *Store) rootFiles() roots.Files { return RootFiles(s.options.FS, s.options.Dir) }

// UseVoters tells the store how to ask the other voters for the roots of packs.
func (s *Store) UseVoters(voters func() []roots.Source) { s.voters.Store(&voters) }

func (s *Store) otherVoters() []roots.Source {
	if voters := s.voters.Load(); voters != nil {
		return (*voters)()
	}
	return nil
}

// PackRoots is a [roots.Source] of what this store holds itself.
func (s *Store) PackRoots(ctx context.Context, first roots.Subtree, count int) ([]roots.Node, error) {
	return current(s, func(v *view) ([]roots.Node, error) {
		if last := first.After(count - 1); last.End()*archive.PackSize <= v.first() {
			return s.rootFiles().Read(ctx, first, count)
		} else if last.End()*archive.PackSize > v.size {
			return nil, fmt.Errorf("%v: %w", last, roots.ErrUnknown)
		}
		return roots.Each(first, count, func(of roots.Subtree) (roots.Node, error) {
			if of.End()*archive.PackSize > v.first() {
				return s.rootsInLog(v, of)
			}
			run, err := s.rootFiles().Read(ctx, of, 1)
			if err != nil {
				return roots.Node{}, err
			}
			return run[0], nil
		})
	})
}

// rootsInLog describes a subtree that ends after the log's start. The base's peaks stand for the rest of it, but not for its ids.
func (s *Store) rootsInLog(v *view, of roots.Subtree) (n roots.Node, err error) {
	level := roots.PackLevel + of.Height
	for tree := range trees {
		if n.Hashes[tree], err = s.subtree(v, tree, level, of.N); err != nil {
			return n, err
		}
	}
	if n.IDs = roots.AnyIDs; of.First()*archive.PackSize < v.first() {
		return n, nil
	}
	times, tiles := noTimes, uint64(1)<<(level%tileHeight)
	for tile := of.N * tiles; tile < (of.N+1)*tiles; tile++ {
		c, err := s.child(v, level/tileHeight-1, tile)
		if err != nil {
			return n, err
		}
		times = times.with(c.times)
	}
	n.IDs = roots.Span{Oldest: times.oldest, Newest: times.newest}
	return n, nil
}

// findRoots is a [roots.Source] of what this store, a skipped log or any other node holds.
func (s *Store) findRoots(ctx context.Context, first roots.Subtree, count int) ([]roots.Node, error) {
	run, err := s.PackRoots(ctx, first, count)
	if voters := s.otherVoters(); err != nil && len(voters) > 0 {
		run, err = wait.Hedge(ctx, len(voters), nextVoterAfter, func(err error) bool { return err == nil },
			func(ctx context.Context, i int) ([]roots.Node, error) { return voters[i](ctx, first, count) })
	}
	if err == nil {
		return run, nil
	}
	v := s.view.Load()
	return roots.Each(first, count, func(of roots.Subtree) (roots.Node, error) {
		if name := (fragments.Name{Level: roots.PackLevel + of.Height, N: of.N}); name.End() <= v.first() {
			if hashes, found := s.lostHashes(ctx, v, name); found {
				return roots.Node{Hashes: hashes, IDs: roots.AnyIDs}, nil
			}
		}
		return roots.Node{}, err
	})
}

// saveRoots makes a node's roots durable up to the end of a pack, before it prunes so far.
// A full disk must not stop the prune that would free it. The archive has just shown those heads, so a voter's keepRoots copies them from there.
func (s *Store) saveRoots(v *view, end uint64) error {
	first := v.first() / archive.PackSize
	packs, err := roots.Each(roots.Subtree{N: first}, int(end/archive.PackSize-first), func(pack roots.Subtree) (roots.Node, error) { return s.rootsInLog(v, pack) })
	if err == nil {
		err = s.rootFiles().Write(first, packs)
	}
	if err == nil {
		s.rooted.packs.CompareAndSwap(first, end/archive.PackSize)
	} else if disk.IsFull(err) {
		return nil
	}
	return err
}

// rooted is how far a voter has come with the roots of the packs before its log.
type rooted struct {
	packs atomic.Uint64                 // it has looked for those of so many
	hole  atomic.Pointer[roots.Subtree] // the first that no source has given, or nil
}

// RootsShortfall says which roots of the packs before its log a voter lacks, and whether it has asked every source for them.
func (s *Store) RootsShortfall() (sought bool, _ error) {
	if first := s.First(); s.rooted.packs.Load() < first/archive.PackSize {
		return false, errors.New("it has yet to check or copy the roots that prove the archive's packs")
	} else if hole := s.rooted.hole.Load(); hole != nil {
		return true, fmt.Errorf("it lacks the roots that prove %v", hole)
	}
	return false, nil
}

// keepRoots fills in a voter's roots of all packs before its log, for as long as the store is open.
func (s *Store) keepRoots() {
	var filler roots.Filler
	var filled uint64 // the start of the log at the last pass
	var scrubAt, retryAt time.Time
	for retry := upkeepInterval; s.pause(upkeepInterval, nil); {
		now, first := time.Now(), s.First()
		if now.After(scrubAt) {
			filler, filled, scrubAt = roots.Filler{Files: s.rootFiles()}, 0, now.Add(rootsScrub)
		}
		// Holes have the peers and the archive asked again, so while there are any, a prune alone starts no pass.
		jumped := first != filled && s.rooted.packs.Load() < first/archive.PackSize
		if retrying := !retryAt.IsZero(); retrying && now.Before(retryAt) && !jumped || !retrying && first == filled {
			continue
		}
		holes, err := s.fillRoots(&filler)
		if s.ctx.Err() != nil {
			return
		}
		if filled = first; err == nil && len(holes) == 0 {
			retry, retryAt = upkeepInterval, time.Time{}
		} else {
			retry, retryAt = min(2*retry, lastRootsRetry), time.Now().Add(retry)
		}
	}
}

func (s *Store) fillRoots(filler *roots.Filler) (holes []roots.Subtree, _ error) {
	sources := s.otherVoters()
	if a := s.archive.Load().Archive; a != nil {
		sources = append(sources, a.Roots)
	}
	base := s.view.Load().base
	holes, err := filler.Fill(s.fetching, base.Entries, base.Results, sources)
	if err != nil {
		return nil, err
	}
	var hole *roots.Subtree
	if len(holes) > 0 {
		hole = &holes[0]
	}
	s.rooted.hole.Store(hole)
	if had := s.rooted.packs.Load(); had < base.Size()/archive.PackSize { // A prune may have gone further.
		s.rooted.packs.Store(base.Size() / archive.PackSize)
	}
	return holes, nil
}
