package successor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"tally/internal/node/archivist"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk"
	"tally/verify"
)

// ArchiveSighting is what a survivor found of the archive.
type ArchiveSighting struct {
	Place  string `json:"place"`
	Sealed uint64 `json:"sealed"` // or packed, if that is more
	// SealedBy is the cluster that certified the newest seal.
	SealedBy verify.ClusterID `json:"sealed_by,omitzero"`
	Unread   string           `json:"unread,omitempty"` // why it could not tell how many entries are sealed
}

var errNoArchive = errors.New("it knows of no archive; fence it again with --archive")

// clearGivenUp is left to the operator, since no node replaces an archived object. Until then the successor archives nothing.
const clearGivenUp = "if you give them up, move away the seals and packs that reach past the successor's log before tally resume"

// sealPatience is how long the archive has to give its newest seal.
const sealPatience = time.Minute

// archivePlace is where the node looks for the archive. One that has not run since a restore has noted nothing.
func (n *stopped) archivePlace() (string, error) {
	noted, err := archivist.Noted(disk.OS{}, n.Data)
	if place := cmp.Or(n.Archive, noted); place != "" {
		return place, err
	}
	place, logErr := n.loggedPlace()
	return place, errors.Join(err, logErr)
}

// useArchive lets the store read what it has pruned.
func (n *stopped) useArchive() error {
	place, err := n.archivePlace()
	if place == "" {
		return errors.Join(errNoArchive, err)
	}
	a, err := archive.OpenVia(place, n.genesis, n.dial)
	if err == nil {
		n.store.UseArchive(a, false)
	}
	return err
}

// loggedPlace is where the voters kept the archive, as far as this node's log knows.
func (n *stopped) loggedPlace() (string, error) {
	if n.logged != "" {
		return n.logged, nil
	}
	facts, err := n.snapshotFacts()
	return facts.ArchivePlace(), err
}

// sightArchives looks at the node's own archive, and at the voters' if that is elsewhere.
func (n *stopped) sightArchives(ctx context.Context, s *Survivor) {
	own, _ := n.archivePlace()
	s.Archive = n.sight(ctx, own)
	if logged, _ := n.loggedPlace(); logged != own {
		s.VotersArchive = n.sight(ctx, logged)
	} else if earlier := n.sight(ctx, n.stale); earlier != nil && earlier.Unread == "" {
		s.VotersArchive = earlier
	}
}

// sightings are those of all survivors.
func (r Request) sightings() (all []ArchiveSighting) {
	for _, s := range r.Survivors {
		for _, a := range []*ArchiveSighting{s.Archive, s.VotersArchive} {
			if a != nil {
				all = append(all, *a)
			}
		}
	}
	return all
}

func (n *stopped) sight(ctx context.Context, place string) *ArchiveSighting {
	if place == "" {
		return nil
	}
	a, err := openSealed(ctx, place, n.genesis, n.dial)
	if err != nil {
		return &ArchiveSighting{Place: place, Unread: err.Error()}
	}
	return &ArchiveSighting{Place: place, Sealed: max(a.Anchor.Size(), a.unproved.size), SealedBy: a.Certificate.Cluster}
}

// sealed is an archive with its longest proved prefix.
type sealed struct {
	archive *archive.Archive
	archive.Sealed
	unproved debt // what lies past that, under a damaged seal or under none
}

func openSealed(ctx context.Context, place string, genesis verify.Genesis, dial bucket.Dial) (s sealed, err error) {
	ctx, cancel := context.WithTimeout(ctx, sealPatience)
	defer cancel()
	if s.archive, err = archive.OpenVia(place, genesis, dial); err != nil {
		return s, err
	}
	packed, err := s.archive.Packed(ctx) // First, since a writer seals a pack after it has written it.
	if err != nil {
		return s, err
	}
	s.Sealed, err = s.archive.NewestPast(ctx, func(size uint64, _ archive.Sealed, loss error) bool {
		if loss != nil && s.unproved.cause == nil {
			s.unproved = debt{size, fmt.Errorf("the archive had %d entries, and their seal proves nothing; put back a sound copy; %s: %w", size, clearGivenUp, loss)}
		}
		return loss != nil
	})
	if sealedTo := max(s.Anchor.Size(), s.unproved.size); packed > sealedTo {
		unsealed := fmt.Errorf("the archive has packs up to index %d, and no seal past index %d proves them; put the seals back, or fence a node that has those entries; %s", packed, sealedTo, clearGivenUp)
		s.unproved = debt{packed, errors.Join(s.unproved.cause, unsealed)}
	}
	if err == nil {
		err = s.archive.Identify(ctx) // A mount point with nothing mounted has no seals, and an unfinished copy may lack the newest.
	}
	return s, err
}

// archivePlaces are where the archive may be, as seen from here.
func (r Request) archivePlaces() (places []string) {
	if r.Archive != "" {
		return []string{r.Archive}
	}
	for _, a := range r.sightings() {
		if !slices.Contains(places, a.Place) {
			places = append(places, a.Place)
		}
	}
	return places
}

// MayMissArchive reports that only the survivors say that there is no archive. One may have been set up after their end.
func (r Request) MayMissArchive() bool {
	return len(r.archivePlaces()) == 0 && !r.WithoutArchive
}

// isSealedBy reports whether a cluster has sealed the archive. If that cannot be read, consultArchive says so.
func isSealedBy(ctx context.Context, g verify.Genesis, r Request) bool {
	if slices.ContainsFunc(r.sightings(), func(a ArchiveSighting) bool { return a.SealedBy == g.ID() }) {
		return true
	}
	return !r.WithoutArchive && slices.ContainsFunc(r.archivePlaces(), func(place string) bool {
		s, err := openSealed(ctx, place, g, nil)
		return err == nil && s.Certificate.Cluster == g.ID()
	})
}

// consultArchive returns the archive, if it has sealed more than the source's log.
// The survivors' sightings stand in only for one that cannot be read from here, since it may have grown after the fencing.
func (e *recoveredLog) consultArchive(ctx context.Context, r Request) (*sealed, error) {
	places := r.archivePlaces()
	unsighted := slices.Clone(places)
	var most uint64
	var failures error
	for _, a := range r.sightings() {
		most = max(most, a.Sealed)
		if a.Unread == "" && r.Archive == "" {
			unsighted = slices.DeleteFunc(unsighted, func(place string) bool { return place == a.Place })
		}
	}
	if r.WithoutArchive {
		e.owe(most, fmt.Errorf("a survivor saw %d entries in the archive", most))
		return nil, nil //nolint:nilnil // The operator has given it up.
	}
	if len(places) == 0 && e.rules == verify.FirstRules {
		return nil, fmt.Errorf("%w, if the cluster had an archive: these logs are from before the switch, so they cannot name one.\n"+
			"Say where it is with --archive, or add --without-archive", ErrWouldDrop)
	}
	var best *sealed
	var unread bool // by the survivors too
	var seen uint64
	for _, place := range places {
		s, err := openSealed(ctx, place, e.trust.History().Genesis(), nil)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", place, err))
			unread, e.unread = unread || slices.Contains(unsighted, place), append(e.unread, place)
			continue
		}
		e.debts, seen = append(e.debts, s.unproved), max(seen, s.Anchor.Size(), s.unproved.size)
		if best == nil || s.Anchor.Size() > best.Anchor.Size() {
			best = &s
		}
	}
	if unread {
		return nil, fmt.Errorf("%w: the archive may hold more than the survivors, and cannot be read: %w\n"+
			"Bring it back, say where it is with --archive, or add --without-archive", ErrWouldDrop, failures)
	}
	if seen < most {
		e.owe(most, errors.Join(fmt.Errorf("a survivor saw %d entries in the archive, which cannot be read from here; say where it is with --archive", most), failures))
	}
	if best == nil || best.Anchor.Size() <= e.frontier.Size() {
		return nil, ctx.Err()
	}
	return best, nil
}

// takeSealed goes on with the archive's entries, as far as they are proved.
func (e *recoveredLog) takeSealed(ctx context.Context, s *sealed) error {
	from := e.frontier.Size()
	if s == nil || s.Anchor.Size() <= from {
		return nil
	}
	err := s.checkContinues(ctx, e.frontier)
	if err == nil { // What comes before a damaged entry is still proved.
		err = s.each(ctx, from, s.Anchor.Size(), func(record archive.Record) error {
			e.push(record.Entry)
			e.rules = max(e.rules, rulesIn(changesOf(record.Entry, record.Result)))
			return nil
		})
	}
	if err != nil {
		if !errors.Is(err, archive.ErrConflict) && !errors.Is(err, archive.ErrMissing) && !errors.Is(err, archive.ErrDamaged) {
			return fmt.Errorf("%w: the archive holds more than the survivors, and a read of it failed: %w\n"+
				"Run this again, or if the archive is beyond use, add --without-archive", ErrWouldDrop, err)
		}
		e.owe(s.Anchor.Size(), fmt.Errorf("the archive has %d entries: %w", s.Anchor.Size(), err))
	}
	if e.frontier.Size() > from {
		e.reads = append(e.reads, read{s, e.frontier.Size()})
		e.vouch(s.Certificate.Tail)
	}
	return ctx.Err()
}

// takeUnsealed goes on with the packs before a thin learner's stretch, if no seal covers them. The stretch's certificate proves them.
func (e *recoveredLog) takeUnsealed(ctx context.Context, r Request, stretches []*held) error {
	if r.WithoutArchive {
		return nil
	}
	for _, h := range stretches {
		results, err := verify.NewFrontier(h.First, h.Results)
		if err != nil || h.First <= e.frontier.Size() || h.last.Size < h.First {
			continue
		}
		proved := archive.Sealed{Anchor: archive.Anchor{Entries: h.start, Results: results}, Certificate: verify.Certificate{Tail: h.last}, History: e.trust.History()}
		for _, place := range r.archivePlaces() {
			a, err := archive.OpenVia(place, e.trust.History().Genesis(), nil)
			if err == nil {
				err = a.ReadBack(ctx, proved.Anchor, e.frontier.Size(), h.First)
			}
			if err == nil {
				return e.takeSealed(ctx, &sealed{archive: a, Sealed: proved})
			}
			e.owe(h.First, fmt.Errorf("the archive %s does not give the entries before index %d: %w", place, h.First, err))
		}
	}
	return ctx.Err()
}

func (s *sealed) checkContinues(ctx context.Context, prefix verify.Frontier) error {
	rest := prefix.Size()
	for _, peak := range slices.Backward(prefix.Peaks()) {
		level := bits.TrailingZeros64(rest)
		rest -= 1 << level
		hash, err := s.archive.Hash(ctx, s.Anchor, archive.EntryTree, level, rest>>level)
		if err != nil {
			return err
		} else if hash != peak {
			return archive.ErrConflict
		}
	}
	return nil
}

// each passes on the records from one index up to another.
func (s *sealed) each(ctx context.Context, from, to uint64, yield func(archive.Record) error) error {
	for from < to {
		records, err := s.archive.Records(ctx, s.Anchor, from, int(min(archive.PackSize, to-from)))
		for _, r := range records {
			if err := yield(r); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		from += uint64(len(records))
	}
	return nil
}
