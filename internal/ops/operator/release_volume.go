package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tally/internal/retention"
	"tally/internal/storage/archive"
	"tally/internal/storage/roots"
	"tally/internal/storage/store"
	"tally/verify"
)

// checkVolume names what a disk must be kept for, other than the node's entries.
func (o *Operator) checkVolume(ctx context.Context, r Release, h holder, voters verify.Membership) (keep []Kept, _ error) {
	own, err := r.volume(ctx, h)
	if err != nil {
		return nil, err
	}
	others := seatsWithout(voters, r.Node)
	// Where voters share a file system, as on a single machine, only the node's folder can be meant to go.
	shares := func(seat verify.Seat) bool {
		theirs, err := r.volume(ctx, o.holderAt(seat.Address))
		return err == nil && theirs.ID == own.ID
	}
	if own.ArchiveWithin || own.Archive != "" && !slices.ContainsFunc(others, shares) {
		keep = append(keep, Kept{Folder: own.Archive, LastCopy: true, mustMove: true,
			Why: "is the archive, and lies on this very disk. Move it to another, and change the setting on each node"})
	}
	ofRuns, err := o.checkRuns(ctx, r, h, others, own.RunsEnd)
	if err != nil {
		return nil, err
	} else if keep = append(keep, ofRuns...); own.RootsEnd == 0 {
		return keep, nil
	}
	held, err := r.read(ctx, h, retention.Reading{To: own.RootsEnd, Roots: true})
	if err != nil {
		return nil, err
	}
	e, failures := retention.Evidence{Purpose: retention.Requested}, error(nil)
	for _, seat := range others {
		if err := o.checkRoots(ctx, r, seat, held); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", seat.Identity, err))
		} else if e.Voters++; retention.Decide(e) == retention.Delete {
			return keep, nil
		}
	}
	return append(keep, Kept{Folder: store.RootsDir, LastCopy: true,
		Why: "may have the last copy of the roots that prove the archive's packs, since two other voters do not show them: " + failures.Error()}), nil
}

func (r Release) volume(ctx context.Context, h holder) (retention.Volume, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	return h.Volume(ctx)
}

// checkRoots fails unless a voter has all the roots that another node has read.
func (o *Operator) checkRoots(ctx context.Context, r Release, seat verify.Seat, held retention.Read) error {
	theirs, err := r.read(ctx, o.holderAt(seat.Address), retention.Reading{To: held.Next, Roots: true})
	for _, hole := range theirs.Holes {
		if !slices.ContainsFunc(held.Holes, func(own roots.Subtree) bool { return own.First() <= hole.First() && hole.End() <= own.End() }) {
			return fmt.Errorf("it lacks those from index %d up to %d", hole.First()*archive.PackSize, hole.End()*archive.PackSize)
		}
	}
	return err
}
