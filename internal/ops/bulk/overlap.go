package bulk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
)

// counted is what version 2 of the ledger knows a line by. It tells equal lines of one file apart by counting them,
// so that a file may pay the same amount twice. The memo is left out: mending it must not make a payment new.
type counted struct {
	contents ledger.Digest
	before   uint32
}

func (c counted) key() ledger.Digest {
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(c.contents[:], c.before))
	return ledger.Digest(sum[:])
}

// contentsOf gives zero for a line that is not known by its contents.
func contentsOf(lines []line) []counted {
	all, seen := make([]counted, len(lines)), map[ledger.Digest]uint32{}
	var b []byte
	for i, l := range lines {
		if l.anonymous() {
			b = ledger.AppendContents(b[:0], l.parsed())
			sum := sha256.Sum256(b)
			contents := ledger.Digest(sum[:])
			all[i] = counted{contents, seen[contents]}
			seen[contents]++
		}
	}
	return all
}

// findOverlaps lists the wanted lines that are equal to one which the ledger has booked, under either version.
// A line is listed once for each entry. One with an id or a reference may have been given that since it was booked.
func (j *Job) findOverlaps(ctx context.Context, contents []counted, wanted func(place int) bool) (overlaps []Overlap, _ error) {
	var places []int
	var keys []ledger.Digest
	for place, c := range contents {
		l := j.File.lines[place]
		if !l.isLedgers || !wanted(place) {
			continue
		} else if !l.anonymous() {
			places, keys = append(places, place), append(keys, l.payment())
			continue
		}
		// Version 2 may know it under the next count, if an equal line before it was refused and has been taken out.
		for _, key := range slices.Compact([]ledger.Digest{ledger.ContentsOf(l.parsed()), c.key(), counted{c.contents, c.before + 1}.key()}) {
			places, keys = append(places, place), append(keys, key)
		}
	}
	entries, err := j.findBooked(ctx, keys)
	for i, entry := range entries {
		if l := j.File.lines[places[i]]; entry != 0 {
			overlaps = append(overlaps, Overlap{l.number, entry, ledger.Describe(l.parsed())})
		}
	}
	return overlaps, err
}

// findBooked gives the entry that booked each key, or zero.
func (j *Job) findBooked(ctx context.Context, keys []ledger.Digest) ([]uint64, error) {
	barrier, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	fresh, err := j.Client.Barrier(barrier)
	if err != nil {
		return nil, err
	}
	entries := make([]uint64, len(keys))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(4) // so that a far voter does not cost a round trip for each part
	for start := 0; start < len(keys); start += ledger.MaxLinesQuery {
		asking.Go(func() error {
			part, err := j.askLines(ctx, keys[start:min(start+ledger.MaxLinesQuery, len(keys))], fresh)
			copy(entries[start:], part)
			return err
		})
	}
	return entries, asking.Wait()
}

func (j *Job) askLines(ctx context.Context, keys []ledger.Digest, fresh client.Freshness) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	answer, err := j.Client.Query(ctx, ledger.LinesQuery(keys), fresh)
	if err != nil {
		return nil, err
	}
	return ledger.ParseLines(answer.Data, len(keys))
}

// listOverlaps notes each line once, and says how many there are.
func (s *Summary) listOverlaps(overlaps []Overlap) int {
	slices.SortStableFunc(overlaps, func(a, b Overlap) int { return a.Line - b.Line })
	s.Overlaps = slices.CompactFunc(overlaps, func(a, b Overlap) bool { return a.Line == b.Line })
	return len(s.Overlaps)
}

// excuse takes out of a retry's overlaps the lines that cannot have been paid since they were refused: those whose equals
// this file booked itself, or were there when the user chose to pay again. The ledger knows each attempt as a file of its own,
// so they are sent without their contents, which spares them its check.
func (r *round) excuse(ctx context.Context, overlaps []Overlap) ([]Overlap, error) {
	r.excused = map[int]bool{}
	harmless := map[uint64]bool{}
	for _, o := range overlaps {
		is, known := harmless[o.Index]
		if !known {
			var err error
			if is, err = r.isHarmless(ctx, o.Index); err != nil {
				return nil, err
			}
			harmless[o.Index] = is
		}
		others, seen := r.excused[o.Line]
		r.excused[o.Line] = is && (others || !seen)
	}
	return slices.DeleteFunc(overlaps, func(o Overlap) bool { return harmless[o.Index] }), nil
}

func (r *round) isHarmless(ctx context.Context, index uint64) (bool, error) {
	if slices.ContainsFunc(r.earlier, func(p ledger.FileProgress) bool { return p.Overlap == ledger.PayAgain && index < p.Began }) {
		return true, nil
	}
	if len(r.earlier) == 0 || index < r.earlier[0].Began {
		return false, nil
	}
	return r.bookedBy(ctx, index, len(r.earlier))
}

// bookedBy says whether an entry is known to be a line of one of the file's first attempts.
func (r *round) bookedBy(ctx context.Context, index uint64, attempts int) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	found, err := r.Client.Entry(ctx, index, client.Freshness{MinIndex: index + 1})
	if errors.Is(err, client.ErrPruned) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("find out which file booked entry %d: %w", index, err)
	}
	command, _ := ledger.ParseCommand(found.Entry.Command)
	booked, _ := command.(ledger.FileLine)
	for attempt := range attempts {
		if booked.File == r.Job.key(attempt) {
			return true, nil
		}
	}
	return false, nil
}

// dropOwn takes out the overlaps with lines that this attempt has booked since it began. Only anonymous ones are remembered.
func (r *round) dropOwn(ctx context.Context, overlaps []Overlap, began uint64) (_ []Overlap, err error) {
	if !r.anyAnonymous(0) {
		return overlaps, nil
	}
	own := map[uint64]bool{}
	for _, o := range overlaps {
		if _, known := own[o.Index]; !known && o.Index > began {
			if own[o.Index], err = r.bookedBy(ctx, o.Index, len(r.earlier)+1); err != nil {
				return nil, err
			}
		}
	}
	return slices.DeleteFunc(overlaps, func(o Overlap) bool { return own[o.Index] }), nil
}

// stopFor stops a run if a line that was found could still move money. The user alone knows whether an equal line is the same payment.
func (j *Job) stopFor(ctx context.Context, found findings, without string, s *Summary) error {
	overlaps, err := j.dropSpent(ctx, found.overlaps)
	if err != nil || len(overlaps) == 0 {
		return err
	}
	count, caution := fmt.Sprint(s.listOverlaps(overlaps)), ""
	if (found.partial || found.skipped) && len(s.Overlaps) < len(j.File.lines) {
		count, caution = "at least "+count, "Not all of your earlier payments were compared, so first look with tally history whether other lines are paid too. "
	}
	if slices.ContainsFunc(s.Overlaps, func(o Overlap) bool { return strings.HasPrefix(o.Command, someOf) }) {
		caution += `Where "some of" a line's legs are listed, its other legs may still be owed: compare it with the histories, and keep those. `
	}
	return fmt.Errorf("%s %w in %s of its %d lines, and this run has sent nothing. %sIf they are the payments that were booked, %s. "+
		"If they are further payments, add --again. Of equal lines all are listed, even if fewer were booked: tally history shows how many",
		j.File.path, ErrOverlap, count, len(j.File.lines), caution, cmp.Or(without, "take them out of the file"))
}

// dropSpent takes out the lines that can move nothing, because their reference is booked or their id is saved.
func (j *Job) dropSpent(ctx context.Context, overlaps []Overlap) (kept []Overlap, _ error) {
	if len(overlaps) == 0 {
		return nil, nil
	}
	barrier, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	fresh, err := j.Client.Barrier(barrier)
	if err != nil {
		return nil, err
	}
	spent := make([]bool, len(overlaps))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(32)
	for i, o := range overlaps {
		if l := j.File.lines[j.File.placeOf(o.Line)]; !l.anonymous() {
			asking.Go(func() (err error) {
				spent[i], err = j.isSpent(ctx, l, fresh)
				return err
			})
		}
	}
	err = asking.Wait()
	for i, o := range overlaps {
		if !spent[i] {
			kept = append(kept, o)
		}
	}
	return kept, err
}

func (j *Job) isSpent(ctx context.Context, l line, fresh client.Freshness) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	if _, reference := ledger.Unwrap(l.parsed()); l.referenced {
		state, _, err := client.AskLedger[ledger.ReferenceState](ctx, j.Client.Reader, ledger.ReferenceQuery(j.Client.Name(), reference.Text), fresh)
		if err != nil || state.Booked || !l.ownID {
			return state.Booked, err
		}
	}
	_, err := j.Client.Lookup(ctx, l.command.ID, fresh) // A line stays listed if the voters cannot say.
	return err == nil, ctx.Err()
}

func (j *Job) unseen(why string) error {
	return fmt.Errorf("%s %w: %s. Nothing was sent. If none of its lines is among those, add --new; to pay them whatever was paid before, add --again. "+
		"Lines with references need neither", j.File.path, ErrUnseen, why)
}
