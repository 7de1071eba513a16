package store

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"time"

	"tally/internal/storage/archive"
	"tally/verify"
)

const (
	// A step is the entries that are archived between two chances to prune. Steps start small, so that a node
	// that is restarted every few seconds still frees its disk, and double, so that many uploads are in flight.
	firstArchiveStep = 4 * archive.PackSize
	maxArchiveStep   = 32 * archive.PackSize
	// minArchiveRate, in bytes a second, drains a backlog even when the log is idle.
	minArchiveRate = 32 << 20
	// archiveGrace is how long another node may take to save what this one cannot.
	archiveGrace       = time.Minute
	archiveSaveTimeout = 5 * time.Minute
	archiveReadTimeout = 30 * time.Second
	// archiveReadEntries bounds one request. Callers stop after about a MiB, and the rest would be fetched and hashed for nothing.
	archiveReadEntries = 1024
)

// segmentSizeFor keeps what retention cannot free, the rest of a segment, small beside what it keeps.
func segmentSizeFor(retain uint64) uint64 {
	if retain == 0 {
		return DefaultSegmentSize
	}
	return min(DefaultSegmentSize, uint64(1)<<bits.Len64(max(retain/16, 32<<10)))
}

// HasArchive reports whether an archive is set, whether or not this store writes to it.
func (s *Store) HasArchive() bool { return s.options.Archive != nil }

// keepBounded archives the log up to its limit, and drops what is both archived and surplus.
func (s *Store) keepBounded() {
	lastGood := time.Now()
	for wait := retainPause(); s.pause(wait, nil); {
		more, err := s.retain()
		if wait = retainPause(); more {
			wait = 0
		}
		switch {
		case err == nil:
			lastGood = time.Now()
			s.options.Alarms.Clear("archive_failing")
		case s.ctx.Err() == nil && (!errors.Is(err, archive.ErrMissing) || time.Since(lastGood) > archiveGrace):
			s.options.Alarms.Raise("archive_failing", "This node keeps its whole log, since it cannot archive it: "+err.Error(),
				"Bring the archive back before the disk fills. The node then catches up by itself.")
		}
	}
}

// retainPause varies, so that one node writes a pack and the others find it there. Nodes in step would all write it.
func retainPause() time.Duration {
	return upkeepInterval/2 + rand.N(upkeepInterval) //nolint:gosec // It only spreads load.
}

// archiveLimit ends the last whole pack on whose results two seats have agreed.
func (s *Store) archiveLimit() uint64 {
	limit := min(max(s.floor.Load(), s.agreed.Load()), s.Size())
	return limit - limit%archive.PackSize
}

// retain takes one step, and reports whether another is due at once.
func (s *Store) retain() (more bool, err error) {
	v := s.view.Load()
	from, limit := max(s.archived.Load(), v.first()), min(s.archiveLimit(), v.size-v.size%archive.PackSize)
	step := min(max(firstArchiveStep, 2*s.stepped), maxArchiveStep)
	held, to := from, min(limit, from-from%archive.PackSize+step)
	if to > from {
		if held, err = s.archive(from, to); held > from {
			s.archived.Store(held)
			s.stepped = step
		}
	}
	if errors.Is(err, ErrPruned) && s.First() != v.first() {
		return true, nil // A snapshot was installed meanwhile.
	}
	err = errors.Join(err, s.prune(min(held, limit, s.floor.Load())))
	return err == nil && held > from && held < limit, err
}

func (s *Store) archive(from, to uint64) (held uint64, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, archiveSaveTimeout)
	defer cancel()
	if !s.options.Thin {
		return s.options.Archive.Save(ctx, archiveSource{s}, from, to)
	}
	a, err := s.Anchor(to)
	if err == nil {
		err = s.options.Archive.Confirm(ctx, a)
	}
	if err != nil {
		return from, err
	}
	return to, nil
}

// archiveSource gives the archive the log at twice the rate of its growth. The floor moves
// in leaps, and following it at full speed would take the disk from the syncs.
type archiveSource struct{ *Store }

func (s archiveSource) Records(from, to uint64, yield func(Record) error) error {
	const stride = 512 << 10
	bytes, since := 0, time.Now()
	return s.Store.Records(from, to, func(_ uint64, r Record) error {
		if bytes += len(r.Entry.Command) + len(r.Entry.Attachment); bytes >= stride {
			due := time.Duration(bytes) * time.Second / time.Duration(minArchiveRate+2*s.growth.Load())
			if !s.pause(due-time.Since(since), nil) {
				return ErrClosed
			}
			bytes, since = 0, time.Now()
		}
		return yield(r)
	})
}

func (s archiveSource) Seal(size uint64) (archive.Seal, error) {
	v := s.view.Load()
	if v.last == nil {
		return archive.Seal{}, v.pruned()
	}
	proof, err := s.ProveConsistency(EntryTree, size, v.size)
	return archive.Seal{Certificate: v.last.Certificate, Consistency: proof, Handovers: v.handovers}, err
}

// fromArchive asks the archive about entries before the base, which vouches for the answer.
func fromArchive[T any](s *Store, v *view, ask func(context.Context, *archive.Archive, Anchor) (T, error)) (answer T, err error) {
	if s.options.Archive == nil {
		return answer, v.pruned()
	}
	ctx, cancel := context.WithTimeout(s.ctx, archiveReadTimeout)
	defer cancel()
	answer, err = ask(ctx, s.options.Archive, v.base.Anchor)
	if errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrConflict) {
		s.options.Alarms.Raise("archive_damaged", "The archive gave a false answer, which was not served: "+err.Error(),
			"Run tally audit on the archive, and put the damaged objects back from a copy. This alarm stands until the node restarts.")
	}
	if err != nil {
		err = fmt.Errorf("%w, and the archive cannot answer: %w", v.pruned(), err)
	}
	return answer, err
}

func (s *Store) oldSubtree(v *view, tree Tree, level int, n uint64) (verify.Hash, error) {
	return fromArchive(s, v, func(ctx context.Context, a *archive.Archive, base Anchor) (verify.Hash, error) {
		return a.Hash(ctx, base, tree, level, n)
	})
}

func (s *Store) oldRecords(v *view, from, to uint64) ([]Record, error) {
	return fromArchive(s, v, func(ctx context.Context, a *archive.Archive, base Anchor) ([]Record, error) {
		return a.Records(ctx, base, from, int(min(to-from, archiveReadEntries)))
	})
}

// fetchArchived is a Fetch for entries after the base, which another node may have archived.
func (s *Store) fetchArchived(ctx context.Context, from, to uint64) ([]verify.Entry, error) {
	packEnd := from - from%archive.PackSize + archive.PackSize
	anchor, err := s.Anchor(packEnd)
	if err != nil {
		return nil, err
	}
	records, err := s.options.Archive.Records(ctx, anchor, from, int(min(to, packEnd)-from))
	entries := make([]verify.Entry, len(records))
	for i, r := range records {
		entries[i] = r.Entry
	}
	return entries, err
}

func (s *Store) oldLookup(v *view, id verify.ID) (index uint64, found bool, err error) {
	index, err = fromArchive(s, v, func(ctx context.Context, a *archive.Archive, base Anchor) (index uint64, err error) {
		index, found, err = a.Lookup(ctx, base, id)
		return index, err
	})
	return index, found, err
}
