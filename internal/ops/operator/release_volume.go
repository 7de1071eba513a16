package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tally/internal/retention"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	"tally/verify"
)

// What a node has pruned depends on its disk too, if the archive lies there, or the last roots that prove the archive's packs.

const moveAdvice = `Follow "Moving it" in docs/archive.md, up to the tally archive move without --keep`

func (r Release) volume(ctx context.Context, h holder) (retention.Volume, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	return h.Volume(ctx)
}

// checkVolume adds those to an answer. first is where the node's log starts.
func (o *Operator) checkVolume(ctx context.Context, r Release, h holder, others []verify.Seat, first uint64, done *Released) error {
	own, err := r.volume(ctx, h)
	if err != nil {
		done.Keep = append(done.Keep, Kept{stays: true, Why: "may lie on one disk with the archive, since it cannot tell where that is: " + err.Error()})
		return nil
	}
	if own.Unseen {
		done.UnseenArchive = own.Folder
	}
	for _, seat := range others {
		if own.ID == "" {
			break
		} else if theirs, err := r.volume(ctx, o.holderAt(seat.Identity, seat.Address)); err == nil && theirs.ID == own.ID {
			done.SharedWith = append(done.SharedWith, seat.Identity)
		}
	}
	// A disk on which another voter runs cannot go in any case, so there the question is about the data folder.
	if own.Within || own.ID != "" && len(done.SharedWith) == 0 {
		done.Keep = append(done.Keep, Kept{Folder: own.Folder, LastCopy: true, stays: true,
			Why: "is the archive, or has objects from when it was, and would go with this disk. " + moveAdvice})
	}
	ofRuns, err := o.checkRuns(ctx, r, h, others, own.RunsEnd)
	if done.Keep = append(done.Keep, ofRuns...); err != nil {
		return err
	}
	if own.Archived && len(done.Keep) == 0 {
		if err := o.checkRoots(ctx, r, h, others, first-first%archive.PackSize); err != nil {
			done.Keep = append(done.Keep, Kept{Folder: store.RootsDir, LastCopy: true, stays: true,
				Why: "may have the last copy of roots that prove the archive's packs, since two other voters do not show them: " + err.Error()})
		}
	}
	// An earlier place of the archive may lie on this disk, and be known to the nodes by another path.
	if own.Archived && !own.Unseen && !own.Unmoved && len(done.Keep) == 0 {
		listed, err := readAll(ctx, h, retention.Reading{To: first - first%archive.PackSize, Archived: true}, r.Patience)
		if err == nil && len(listed.Lacks) > 0 {
			err = errors.New(cmp.Or(listed.Damage, "it runs an earlier release, which does not look; stop it, and run tally release --config on its host"))
		}
		if err != nil {
			done.Keep = append(done.Keep, Kept{LastCopy: true, stays: true,
				Why: fmt.Sprintf("is pruned, and the disk may have the last copy of what the archive is not seen to hold: %v. Finish any tally archive move, or mend the archive, or give that range up", err)})
		}
	}
	return nil
}

// checkRoots fails unless enough voters have the root of each pack before an index that a holder has. A new voter takes a moment to copy them.
func (o *Operator) checkRoots(ctx context.Context, r Release, h holder, others []verify.Seat, end uint64) error {
	q := retention.Reading{To: end, Roots: true}
	own, err := readAll(ctx, h, q, r.Patience)
	holdsSome := func(of archive.Gap) bool {
		return !slices.ContainsFunc(own.Lacks, func(gap archive.Gap) bool { return gap.First <= of.First && of.End <= gap.End })
	}
	if err != nil || end == 0 || !holdsSome(archive.Gap{End: end}) {
		return err
	}
	e, lacking := retention.Evidence{Purpose: retention.Requested}, slices.Clone(others)
	return within(ctx, r.Patience, func(context.Context) (failures error) { // Each step of a reading has its own patience.
		lacking = slices.DeleteFunc(lacking, func(seat verify.Seat) bool {
			theirs, err := readAll(ctx, o.holderAt(seat.Identity, seat.Address), q, r.Patience)
			if at := slices.IndexFunc(theirs.Lacks, holdsSome); err == nil && at >= 0 {
				err = fmt.Errorf("it lacks those from index %d up to %d", theirs.Lacks[at].First, theirs.Lacks[at].End)
			}
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", seat.Identity, err))
			}
			return err == nil
		})
		if e.Voters = len(others) - len(lacking); retention.Decide(e) == retention.Delete {
			return nil
		}
		return failures
	})
}
