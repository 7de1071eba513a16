package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tally/ledger"
)

// check stops an attempt that could make a payment again, unless the user has chosen that.
// The ledger checks each line again in its turn, so none repeats an anonymous line of a run that races with this one.
func (r *round) check(ctx context.Context, refused []refusal, found findings, s *Summary) (ledger.OverlapChoice, error) {
	p, err := r.askProgress(ctx, r.key)
	if err == nil && p.Done == 0 && len(r.earlier) == 0 {
		err = r.checkUnclaimed(ctx)
	}
	choice := ledger.PayAgain
	if err == nil && !r.Waived() && p.Overlap != ledger.PayAgain {
		var remembered []Overlap
		remembered, p, err = r.findRemembered(ctx, p, refused, false)
		choice, found.overlaps, found.partial = ledger.RefuseOverlap, append(remembered, found.overlaps...), found.partial || p.Forgotten != 0
	}
	if err == nil {
		err = r.stopFor(ctx, found, r.without(int(p.Done)), s)
	}
	if errors.Is(err, ErrOverlap) && p.Done > 0 && choice == ledger.RefuseOverlap {
		// The user's answer may be --again, which also waives what the ledger would have found.
		var remembered []Overlap
		if remembered, p, err = r.findRemembered(ctx, p, refused, true); err == nil {
			found.overlaps = append(remembered, found.overlaps...)
			err = r.stopFor(ctx, found, r.without(int(p.Done)), s)
		}
	}
	if err == nil && choice == ledger.RefuseOverlap {
		err = r.checkForgotten(ctx, p, refused, s)
	}
	if err == nil && len(found.unread) > 0 && !r.New {
		err = r.unreadable(slices.Min(found.unread))
	}
	return choice, err
}

func (r *round) unreadable(account uint64) error {
	if len(r.earlier) == 0 {
		return r.unseen(fmt.Sprintf("not all of your payments from account %d could be compared, since its history and a payee's are each too long, "+
			"closed to you, or partly in an archive that cannot be read", account))
	}
	return fmt.Errorf("%s %w: the history of account %d cannot be read back to entry %d, so a refused line may have been paid in another way since. Nothing was sent. "+
		"If none was, add --new; otherwise put the unpaid lines in %s", r.File.path, ErrUnseen, account, r.earlier[len(r.earlier)-1].Began, r.newFile())
}

// findRemembered lists the lines that are left and equal one of another file, and says how far the attempt has got by then.
func (r *round) findRemembered(ctx context.Context, p ledger.FileProgress, refused []refusal, all bool) ([]Overlap, ledger.FileProgress, error) {
	// Once a line is done, some run has passed this check, and the ledger sees to the anonymous ones, unless all are asked for.
	ours := func(place int) bool {
		return p.Done == 0 || place >= int(p.Done) && (all || !r.File.lines[place].anonymous())
	}
	overlaps, err := r.findOverlaps(ctx, r.contents, func(place int) bool { return r.wanted[place] && (len(r.earlier) > 0 || ours(place)) })
	if err == nil {
		overlaps, err = r.excuse(ctx, overlaps)
	}
	if err == nil {
		p, err = r.askProgress(ctx, r.key)
	}
	if err != nil {
		return nil, p, err
	}
	if p.Done > 0 {
		overlaps, err = r.dropOwn(ctx, slices.DeleteFunc(overlaps, func(o Overlap) bool { return !ours(r.File.placeOf(o.Line)) }), p.Began)
		return overlaps, p, err
	}
	for _, earlier := range refused { // What the ledger found when it refused a line still counts after it has forgotten why.
		if l := r.File.lines[earlier.place()]; earlier.result.Code == ledger.Overlap {
			overlaps = append(overlaps, Overlap{l.number, earlier.result.Entry, ledger.Describe(l.parsed())})
		}
	}
	return overlaps, p, nil
}

// without says how to leave some lines out of an attempt that has done so many.
func (r *round) without(done int) string {
	switch {
	case len(r.earlier) > 0:
		return "put the other refused lines in " + r.newFile()
	case done >= len(r.wanted):
		return ""
	case r.rest != nil:
		return fmt.Sprintf("put the others of the lines that are left (%v) in %s", r.rest.left(done), r.newFile())
	case done > 0:
		return fmt.Sprintf("put the others of the lines that are left, from line %d on, in %s", r.File.lines[done].number, r.newFile())
	}
	return ""
}

// newFile says where some of an attempt's lines go. Those of a batch may equal what was left of an earlier one.
func (j *Job) newFile() string {
	if j.Batch != "" {
		return "a new file, and give that a --batch of its own"
	}
	return "a new file"
}

// checkForgotten stops an attempt whose lines could equal some that the ledger no longer knows.
func (r *round) checkForgotten(ctx context.Context, p ledger.FileProgress, refused []refusal, s *Summary) error {
	if p.Done == 0 {
		if err := r.checkVouched(ctx, refused, p.Forgotten); err != nil {
			return err
		}
	}
	if p.Unseen && r.anyAnonymous(int(p.Done)) {
		r.summarize(ctx, append(r.earlier, p), r.refusals, s)
		s.Earlier = s.Done
		return r.unseenSince(p.Done)
	}
	return nil
}

func (r *round) unseenSince(done uint32) error {
	return fmt.Errorf("%s %w: since it was begun, the ledger may have booked and forgotten lines of your other files. Nothing was sent. "+
		"Look in the accounts' histories for its lines that are left, from line %d on. If none is paid, add --again; otherwise put the unpaid ones in a new file",
		r.File.path, ErrUnseen, r.File.lines[done].number)
}

// anyAnonymous says whether a line that is left from start on is known only by its contents.
func (r *round) anyAnonymous(start int) bool {
	for place := start; place < len(r.wanted); place++ {
		if r.wanted[place] && r.File.lines[place].anonymous() {
			return true
		}
	}
	return false
}

func (r *round) checkVouched(ctx context.Context, refused []refusal, forgotten int64) error {
	var unknown []int
	for _, earlier := range refused {
		if earlier.result.Code == ledger.TooOld && r.File.lines[earlier.place()].anonymous() {
			unknown = append(unknown, earlier.place())
		}
	}
	switch {
	case len(unknown) > 0:
		return fmt.Errorf("%s %w: the ledger cannot know whether it has booked the lines %v. Nothing was sent. "+
			"Look in the accounts' histories. If none is paid, add --again; otherwise put the unpaid lines in a new file", r.File.path, ErrUnseen, r.File.linesAt(unknown))
	case forgotten == 0 || !r.anyAnonymous(0):
		return nil
	case r.rest != nil && len(r.earlier) == 0:
		if err := r.checkNoneLost(ctx); err != nil {
			return err
		}
	}
	if !r.New {
		return r.unseen("the ledger no longer knows the lines that you sent up to " + time.UnixMilli(forgotten).UTC().Format(time.RFC3339) +
			", nor any that a run from before an upgrade has sent since")
	}
	return nil
}
