package successor

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"tally/internal/credentials/pki"
	"tally/internal/replica/snapshot"
	"tally/internal/state"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/verify"
)

// describeHoldings says whether new voters could start from this node. It goes by the bytes, since
// the flags that the node was run with are not known here.
func (n *stopped) describeHoldings(ctx context.Context, s *Survivor) {
	s.First, s.Rules = n.store.First(), n.genesis.BirthRules()
	if facts, err := n.snapshotFacts(); err == nil {
		s.Rules = max(s.Rules, facts.Rules())
		for row := range facts.Of(verify.FactHolder) {
			s.Holders = append(s.Holders, row.Key)
		}
	}
	lost := n.genesis.Lost()
	n.readLog(ctx, s, func(index uint64, r store.Record) {
		if r.Entry.Withheld != nil && lost.Has(index) {
			s.Lost = lost
		} else if r.Entry.Withheld != nil {
			s.Thin = true
		} else if len(r.Entry.Attachment) > 0 {
			s.Attached = cmp.Or(s.Attached, &verify.Range{First: index})
			s.Attached.Last = index
		}
		n.noteFacts(r, s)
	})
	slices.Sort(s.Holders)
	s.Holders = slices.Compact(s.Holders)
	if s.Thin {
		s.Lost = nil
	} else {
		s.Attached = nil
	}
	if s.First == 0 {
		return
	}
	var err error
	if s.Pruned, err = n.checkPruned(ctx); err != nil {
		s.Pruned, s.Missing = nil, err.Error()
	}
}

// snapshotFacts are those of the newest snapshot that can be read, or nil.
func (n *stopped) snapshotFacts() (*state.Facts, error) {
	folder := snapshot.ReadFolder(disk.OS{}, n.Data)
	sizes, err := folder.List()
	for _, size := range sizes {
		if file, err := folder.Open(size); err == nil {
			_ = file.Close() // It was only read.
			return state.NewFacts(file.Manifest.Facts), nil
		}
	}
	return nil, err
}

// noteFacts remembers the rules that a record puts in force, the holders that it lists, and the place that it gives the archive.
func (n *stopped) noteFacts(r store.Record, s *Survivor) {
	changes := changesOf(r.Entry, r.Result)
	s.Rules = max(s.Rules, rulesIn(changes))
	for _, c := range changes {
		if c.Type == verify.FactArchive && c.Key == state.ArchivePlaceKey {
			n.logged = string(c.Value)
		} else if c.Type == verify.FactHolder {
			s.Holders = append(s.Holders, c.Key)
		}
	}
}

// changesOf lists what an entry with that outcome has done to the cluster's facts.
func changesOf(e verify.Entry, outcome []byte) []verify.Change {
	if e.Kind != verify.KindFacts || state.Verdict(verify.ResultOf(outcome)) != nil {
		return nil
	}
	amendment, _ := verify.ParseAmendment(e.Command) // It was not refused.
	return amendment.Changes
}

// rulesIn returns the rules that the changes put in force, or zero.
func rulesIn(changes []verify.Change) (rules uint64) {
	for _, c := range changes {
		if c.Type == verify.FactRules && c.Key == verify.RulesKey {
			rules = max(rules, verify.Fact{Value: c.Value}.Number())
		}
	}
	return rules
}

// checkPruned looks for a sound snapshot that the log continues. Every entry before that must be in the archive, or be given up there.
func (n *stopped) checkPruned(ctx context.Context) (*Pruned, error) {
	place, err := n.archivePlace()
	if place == "" {
		return nil, errors.Join(errNoArchive, err)
	}
	p, err := n.checkPrunedIn(ctx, place)
	// A note outlasts a restore. The node itself would go by its log.
	if logged, _ := n.loggedPlace(); err != nil && n.Archive == "" && logged != "" && logged != place {
		if p, loggedErr := n.checkPrunedIn(ctx, logged); loggedErr == nil {
			n.Archive, n.stale = logged, place
			return p, nil
		}
	}
	return p, err
}

func (n *stopped) checkPrunedIn(ctx context.Context, place string) (*Pruned, error) {
	a, err := archive.OpenVia(place, n.genesis, n.dial)
	if err != nil {
		return nil, err
	}
	size, err := n.oldestSnapshot()
	if err != nil {
		return nil, err
	}
	anchor, err := n.store.Anchor(size)
	if err != nil {
		return nil, err
	}
	// Once it runs, a voter saves what it holds after a range that was given up, and then lends its snapshot.
	if end, _ := a.GivenUpTo(ctx, 0); end < n.store.First() || !n.identity.Roles.Has(pki.Voter) {
		if err := checkArchived(ctx, a, anchor); err != nil {
			return nil, explainMissing(place, size, err)
		}
	}
	return n.describeHoles(ctx, a, anchor)
}

func checkArchived(ctx context.Context, a *archive.Archive, anchor archive.Anchor) error {
	size, err := anchor.Size(), a.Identify(ctx) // The new voters take no other place for the archive.
	for index := uint64(0); index < size && err == nil; index += archive.GroupSize {
		err = a.Check(ctx, index, size+archive.PackSize-1)
	}
	if err == nil {
		// A listing does not show whose log that is.
		if _, err = a.Records(ctx, anchor, size-1, 1); err != nil {
			if end, _ := a.GivenUpTo(ctx, size-1); end > 0 {
				return nil
			}
		}
	}
	return err
}

func (n *stopped) oldestSnapshot() (oldest uint64, _ error) {
	folder := snapshot.ReadFolder(disk.OS{}, n.Data)
	sizes, failures := folder.List()
	for _, size := range sizes {
		if size < n.store.First() || size > n.store.Size() {
			continue
		}
		file, err := folder.Open(size)
		if err == nil {
			_, err = file.WriteTo(io.Discard)
			err = errors.Join(err, file.Close())
		}
		if err == nil {
			oldest = size
		}
		failures = errors.Join(failures, err)
	}
	if oldest == 0 {
		return 0, errors.Join(errors.New("it has no sound snapshot"), failures)
	}
	return oldest, nil
}
