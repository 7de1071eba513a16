package store

import (
	"context"
	"errors"
	"math/bits"
	"slices"

	"tally/internal/storage/archive"
	"tally/internal/storage/fragments"
	"tally/internal/storage/roots"
	"tally/verify"
)

// What the archive has lost may lie in a skipped log, or on other nodes. Those may be of another history, or have wrong results,
// so package fragments proves all of it against this store's own trees.

func isLostInArchive(err error) bool {
	return errors.Is(err, archive.ErrMissing) || errors.Is(err, archive.ErrDamaged)
}

// UsePeers tells the store how to ask the other nodes for what the archive has lost.
func (s *Store) UsePeers(peers func() []fragments.Peer) { s.peers.Store(&peers) }

func (s *Store) fragmentSources() fragments.Sources {
	from := fragments.Sources{Local: []fragments.Source{s.archivedFragments, s.Fragments}}
	if peers := s.peers.Load(); peers != nil {
		from.Peers = *peers
	}
	return from
}

// AVoterMayHoldAPack reports that another voter has a whole pack among those from one index up to another, or does not answer.
func (s *Store) AVoterMayHoldAPack(first, end uint64) bool {
	ctx, cancel := s.whileWanted()
	defer cancel()
	peers := s.peers.Load()
	return peers != nil && slices.ContainsFunc((*peers)(), func(p fragments.Peer) bool {
		if !p.Voter {
			return false
		}
		holds, err := p.Ask.HoldsAPack(ctx, first, end)
		return holds || err != nil && !errors.Is(err, fragments.ErrRefused)
	})
}

// peakOver is the subtree of the base that holds an index before First.
func (v *view) peakOver(index uint64) fragments.Peak {
	level := bits.Len64(v.first()^index) - 1
	at := bits.OnesCount64(v.first()>>level) - 1
	return fragments.Peak{Name: fragments.Name{Level: level, N: index >> level}, Hashes: [trees]verify.Hash{v.base.Entries.Peaks()[at], v.base.Results.Peaks()[at]}}
}

// lostHashes finds a subtree that lies before First.
func (s *Store) lostHashes(ctx context.Context, v *view, of fragments.Name) ([trees]verify.Hash, bool) {
	return s.fragments.Hashes(ctx, s.fragmentSources(), v.peakOver(of.First()), of)
}

// lostRecords finds some from an index on. Within the log, where only an attachment can be lacking, it finds one.
func (s *Store) lostRecords(v *view, from, to uint64, want fragments.Want) []Record {
	peak := fragments.Peak{Name: fragments.Name{N: from}}
	if from < v.first() {
		peak = v.peakOver(from)
	} else if hashes, found := s.ownHashes(v, peak.Name); found {
		peak.Hashes = hashes
	} else {
		return nil
	}
	ctx, cancel := s.whileWanted()
	defer cancel()
	return s.fragments.Records(ctx, s.fragmentSources(), peak, from, to, want)
}

// archivedFragments is a [fragments.Source] of the hashes that the archive still has.
func (s *Store) archivedFragments(ctx context.Context, q fragments.Question) (fragments.Answer, error) {
	answer, a := fragments.Answer{Hashes: map[fragments.Name][trees]verify.Hash{}}, s.archive.Load().Archive
	if a == nil {
		return answer, nil
	}
	for name := range q.Names() {
		if hashes, err := a.Claimed(ctx, name.Level, name.N); err == nil {
			answer.Hashes[name] = hashes
		} else if name.Level < roots.PackLevel { // The rest are in the same head.
			break
		}
	}
	return answer, nil
}

// Fragments is a [fragments.Source] of what lies on this node's own disk.
func (s *Store) Fragments(ctx context.Context, q fragments.Question) (fragments.Answer, error) {
	answer := fragments.Answer{Hashes: map[fragments.Name][trees]verify.Hash{}}
	s.addFragments(&answer, q)
	for name := range q.Names() {
		if name.Level < roots.PackLevel || name.End() > s.First() {
			continue
		}
		if run, err := s.rootFiles().Read(ctx, roots.Subtree{Height: name.Level - roots.PackLevel, N: name.N}, 1); err == nil {
			answer.Hashes[name] = run[0].Hashes
		}
	}
	skips, _ := s.skips() // What cannot be read is not held.
	top := q.From.Within(max(q.Top, roots.PackLevel))
	for _, k := range skips {
		if !k.moved || k.first > top.End() || k.end.Size() <= top.First() || ctx.Err() != nil {
			continue
		}
		s.readingSkipped.Lock()
		old, err := s.OpenSetAside(k.dir)
		s.readingSkipped.Unlock()
		if err == nil {
			old.addFragments(&answer, q)
			_ = old.Close() // It was only read.
		}
		s.addOnward(&answer, k)
	}
	return answer, ctx.Err()
}

// addFragments adds what the log and its base have, and the answer lacks.
func (s *Store) addFragments(answer *fragments.Answer, q fragments.Question) {
	v := s.view.Load()
	for name := range q.Names() {
		if _, known := answer.Hashes[name]; known {
			continue
		}
		if hashes, found := s.ownHashes(v, name); found {
			answer.Hashes[name] = hashes
		}
	}
	if pack := q.Pack(); v.first() < pack.End() && v.size > pack.First() && (!s.options.Thin || q.Want != fragments.WholeRecords) {
		answer.Near = true
	}
	if q.Want == fragments.NoRecords || len(answer.Records) > 0 || q.From.N < v.first() {
		return
	}
	for index, size := q.From.N, 0; len(answer.Records) < q.Count && size < fragments.EnoughBytes; index++ {
		batch, err := s.batch(v, index, index+1)
		if err != nil || q.Want == fragments.WholeRecords && batch[0].Entry.Withheld != nil {
			return
		}
		r := batch[0]
		answer.Records, size = append(answer.Records, r), size+len(r.Entry.Command)+len(r.Entry.Attachment)+len(r.Result)
	}
}

// ownHashes gives a subtree that ends within the log, or is a peak of its base. It never asks the archive.
func (s *Store) ownHashes(v *view, of fragments.Name) (hashes [trees]verify.Hash, found bool) {
	if of.End() > v.size || of.End() <= v.first() && v.peakOver(of.First()).Name != of {
		return hashes, false
	}
	for tree := range trees {
		var err error
		if hashes[tree], err = s.subtree(v, tree, of.Level, of.N); err != nil {
			return hashes, false
		}
	}
	return hashes, true
}
