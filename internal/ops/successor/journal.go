package successor

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"tally/internal/consensus"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

// finishJournal adds what a voter holds past its log. It may have signed that, and a client may have the receipt.
func (n *stopped) finishJournal(ctx context.Context, s *Survivor) error {
	journal, err := voter.ReadJournal(n.store)
	if err != nil || journal.Cluster() == (verify.ClusterID{}) {
		return err
	}
	if s.Unseen == "" && journal.Lost() {
		s.Unseen = "an earlier start found that it had lost data, or had none, and it has not been readmitted since"
	}
	last, ended := n.store.Last()
	bridges := bridgesToCross(journal.Bridges(), last, ended, n.store.Size())
	if !ended && len(bridges) == 0 { // Without a bridge it has taken no snapshot from before its last vote.
		return nil
	} else if !ended {
		last.Certificate = bridges[0].Certificate
	}
	genesis := n.genesis
	if journal.Cluster() != genesis.ID() { // It has joined a successor, and never voted there.
		if genesis.Base == nil || last.Certificate.Cluster != journal.Cluster() {
			return nil
		}
		if genesis, err = readKept(filepath.Dir(n.Genesis), journal.Cluster()); err != nil {
			return err
		}
	}
	listed, err := ancestorOf(n.genesis, genesis)
	if err != nil {
		return err
	}
	r := journalReplay{Journal: journal, survivor: s, listed: listed, known: n.store.Size()}
	if r.stored, err = n.rememberedIDs(ctx, last.Certificate.Forgotten); err != nil {
		return n.keepJournal(s, fmt.Errorf("it has taken a snapshot, and the ids from before that cannot be read from the archive: %w", err))
	}
	if ended {
		stretch, err := r.from(last.Certificate, s.Peaks, last.Order)
		if err != nil {
			return err
		} else if len(stretch.Endings)+len(stretch.Tails) > 0 {
			s.Stretch = stretch
		}
	}
	for _, b := range bridges {
		if b.From > r.known {
			return n.keepJournal(s, fmt.Errorf("its journal lacks the entries from index %d up to %d", r.known, b.From))
		}
		r.later, r.known = append(r.later, b.IDs...), max(r.known, b.Certificate.Size)
		stretch, err := r.from(b.Certificate, b.Peaks, b.Order)
		if err != nil {
			return err
		}
		stretch.Endings = slices.Insert(stretch.Endings, 0, Ending{b.Certificate, b.Order})
		s.PastGaps = append(s.PastGaps, stretch)
	}
	return nil
}

// bridgesToCross are those past the log's last block. A log that is only a snapshot has no ordering state, so there the replay starts at the bridge before it too.
func bridgesToCross(all []consensus.Bridge, last store.Ending, ended bool, size uint64) []consensus.Bridge {
	if ended {
		return slices.DeleteFunc(all, func(b consensus.Bridge) bool { return !b.Certificate.After(last.Certificate.Tail) })
	}
	for len(all) > 1 && all[1].Certificate.Size <= size {
		all = all[1:]
	}
	return all
}

// journalReplay runs a journal from the end of the log, and then from the end of each gap that the seventh release has left in it.
type journalReplay struct {
	voter.Journal
	survivor *Survivor
	listed   *verify.History

	// Together these are all the remembered ids before the index known.
	stored consensus.IDSource
	later  []consensus.LoggedID
	known  uint64
}

// from returns what the journal adds to the log that ends at a certificate.
func (r *journalReplay) from(end verify.Certificate, peaks []verify.Hash, order []byte) (*Stretch, error) {
	trust, err := Survivor{Certificate: &end, Peaks: peaks, Handovers: r.survivor.Handovers}.trust(r.listed)
	if err != nil {
		return nil, err
	}
	u, err := r.Finish(trust, order, func(after int64, each func(verify.ID, uint64)) error {
		before := func(id verify.ID, index uint64) {
			if id.Time() > after && index < end.Size {
				each(id, index)
			}
		}
		err := r.stored(after, before)
		for _, k := range r.later {
			before(k.ID, k.Index)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, b := range u.Blocks {
		consensus.EachClientID(b.Runs, b.First, func(id verify.ID, index uint64) { r.later = append(r.later, consensus.LoggedID{ID: id, Index: index}) })
		r.known = max(r.known, b.Certificate.Size)
	}
	stretch, handovers, err := stretchOf(trust, u)
	for _, h := range handovers {
		if !slices.ContainsFunc(r.survivor.Handovers, func(known verify.Handover) bool { return byEpoch(known, h) == 0 }) { // as from a snapshot's lender
			r.survivor.Handovers = append(r.survivor.Handovers, h)
		}
	}
	return stretch, err
}

// rememberedIDs lists the log's ids that are not forgotten at a time. If it has started from a snapshot, the archive gives those before that.
func (n *stopped) rememberedIDs(ctx context.Context, forgotten int64) (_ consensus.IDSource, err error) {
	var archived []store.Known
	if n.store.LacksIDs() {
		if err := n.useArchive(); err != nil {
			return nil, err
		}
		if archived, err = n.store.ArchivedIDs(ctx, forgotten); err != nil {
			return nil, err
		}
	}
	return func(after int64, each func(verify.ID, uint64)) error {
		for _, k := range archived {
			if k.ID.Time() > after {
				each(k.ID, k.Index)
			}
		}
		return n.storedIDs(after, each)
	}, nil
}

func (n *stopped) storedIDs(after int64, each func(verify.ID, uint64)) error {
	return n.store.IDsAfter(after, func(k store.Known) error {
		each(k.ID, k.Index)
		return nil
	})
}

// keepJournal leaves the replay to the founding, where another survivor may have the ids.
func (n *stopped) keepJournal(s *Survivor, cause error) error {
	r := Remains{Folder: n.Data, NoIDs: cause.Error()}
	err := n.store.Replay(func(_ store.Position, raw []byte) error {
		r.Journal = append(r.Journal, slices.Clone(raw))
		return nil
	})
	s.Remains = append(s.Remains, r)
	return err
}

// checkPastGaps proves the stretches that a voter has signed past gaps in the cluster that is continued.
func (s Survivor) checkPastGaps(continued *verify.History) (stretches []*held, _ error) {
	for _, stretch := range s.PastGaps {
		if stretch == nil || len(stretch.Endings) == 0 {
			return nil, fmt.Errorf("a stretch past a gap %w", verify.ErrProof)
		} else if stretch.Endings[0].Certificate.Cluster != continued.Cluster() { // An earlier founding has taken it, or given it up.
			continue
		}
		history, err := continued.Advance(s.Handovers...)
		if err != nil {
			return nil, err
		}
		h := &held{Stretch: stretch, name: s.Name, handovers: s.Handovers, pastGap: true}
		if err := h.check(history); err != nil {
			return nil, err
		}
		stretches = append(stretches, h)
	}
	return stretches, nil
}

func errPastGap(name string, signed, from uint64) error {
	return fmt.Errorf("%s has signed up to %d entries, but it had yet to copy some from index %d on; fence a node that has those, and the rest are kept too", name, signed, from)
}
