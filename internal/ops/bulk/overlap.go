package bulk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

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
func (j *Job) findOverlaps(ctx context.Context, contents []counted, wanted func(place int) bool) (overlaps []Overlap, _ error) {
	var places []int
	var keys []ledger.Digest
	for place, c := range contents {
		l := j.File.lines[place]
		if !l.anonymous() || !wanted(place) {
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
	return slices.CompactFunc(overlaps, func(a, b Overlap) bool { return a.Line == b.Line }), err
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

// overlapping stops a run. The user alone knows whether an equal line is the same payment.
func (j *Job) overlapping(overlaps []Overlap, s *Summary, without string) error {
	s.Overlaps = overlaps
	return fmt.Errorf("%s %w in %d of its %d lines, and this run has sent nothing. If they are the payments that were booked, %s. "+
		"If they are further payments, add --again. Of equal lines all are listed, even if fewer were booked: tally history shows how many",
		j.File.path, ErrOverlap, len(overlaps), len(j.File.lines), cmp.Or(without, "take them out of the file"))
}

func (j *Job) unseen(why string) error {
	return fmt.Errorf("%s %w: %s. Nothing was sent. If none of its lines is among those, add --new; to pay them whatever was paid before, add --again. "+
		"Lines with references need neither", j.File.path, ErrUnseen, why)
}
