package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"unique"

	"tally/ledger"
	"tally/verify"
)

// errEnough ends a stream that has reached its end, or whose caller wants no more.
var errEnough = errors.New("enough")

// ownStream is [Reader.Postings] for one owner. Its chain brings the entries as they come. Whenever the copy of
// its accounts starts afresh, the entries up to that copy's end are read from the histories of those that have moved.
type ownStream struct {
	*Reader
	query TailQuery
	yield func(PostedBatch) bool
	until uint64
	known assets
	moved map[uint64]uint64 // each account's newest entry, while the copy is not whole

	batch PostedBatch // Its Next is where the entries that were taken end.
	size  int
}

func (r *Reader) ownPostings(ctx context.Context, query TailQuery, yield func(PostedBatch) bool) error {
	if err := r.checkCursor(query.From, query.ReadIn); err != nil || query.finished() {
		return err
	}
	if err := r.checkReached(ctx, query.From); err != nil {
		return err
	}
	s := ownStream{Reader: r, query: query, yield: yield, until: *cmp.Or(query.Until, new(uint64(math.MaxUint64))), known: assets{}, batch: PostedBatch{Next: query.From}}
	for u, err := range r.FollowOwner(ctx, OwnerQuery{Memos: query.Attachments}) {
		if err == nil {
			err = s.take(ctx, u)
		}
		if errors.Is(err, errEnough) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *ownStream) take(ctx context.Context, u OwnerUpdate) (err error) {
	if s.batch.End = max(s.batch.End, u.Verified.Index); u.Afresh {
		s.moved = map[uint64]uint64{}
	}
	for i := 0; i < len(u.Entries) && err == nil; i++ {
		link := u.Entries[i]
		e := postedEntry(link.Index, link.Entry, verify.Outcome{Stamped: true, Time: link.Time, Lines: link.Lines, Result: link.Result})
		e.Hidden = link.Sight != ledger.Shown
		if s.known.noteOpen(e); s.moved == nil {
			err = s.add(e)
			continue
		}
		for _, line := range link.Lines {
			for n := range uint64(line.More) + 1 {
				s.moved[line.Account+n] = link.Index
			}
		}
	}
	for _, a := range u.Accounts {
		s.known[a.Number], s.moved[a.Number] = unique.Make(a.Asset), a.Last
	}
	if err == nil && u.Whole != nil && s.moved != nil {
		err = s.catchUp(ctx, span{s.batch.Next, min(u.Whole.Index, s.until)})
	}
	if err != nil || u.Whole == nil {
		return err
	}
	return s.flush(u.Whole.Index)
}

func (s *ownStream) catchUp(ctx context.Context, missed span) error {
	maps.DeleteFunc(s.moved, func(_, last uint64) bool { return last < missed.since || missed.until <= missed.since })
	past, err := s.openBacklog(ctx, s.moved, missed, backlogOptions{bytes: 256 << 20, memos: s.query.Attachments})
	if s.moved = nil; err != nil {
		return err
	}
	defer past.close()
	for index, any := past.oldest(); any && err == nil; index, any = past.oldest() {
		p := Posting{index, map[uint64]Movement{}}
		if err = past.fill(p); err == nil {
			err = s.add(s.entryOf(p))
		}
	}
	return err
}

func (s *ownStream) entryOf(p Posting) PostedEntry {
	var m Movement
	var lines []verify.Line
	for _, account := range slices.Sorted(maps.Keys(p.Movements)) {
		if m.Step.Opened && p.Movements[account].Step.Opened { // An open gives all its accounts one line.
			lines[len(lines)-1].More++
			continue
		}
		m = p.Movements[account]
		lines = append(lines, verify.Line{Account: account, Change: m.Step.Change, Balance: m.Balance, Held: m.Held})
	}
	if !s.query.Attachments { // A node may send them unasked.
		m.Entry = m.Entry.Thin()
	}
	e := postedEntry(p.Index, m.Entry, verify.Outcome{Stamped: m.Lined, Time: m.Time.UnixMilli(), Lines: lines, Result: m.Result})
	e.Hidden = m.Hidden
	return e
}

// add passes over an entry that comes again.
func (s *ownStream) add(e PostedEntry) error {
	const overhead = 512
	if e.Index < s.batch.Next || e.Index >= s.until {
		return nil
	}
	s.batch.Entries, s.batch.Next = append(s.batch.Entries, e), e.Index+1
	if s.size += overhead + len(e.Entry.Command) + len(e.Entry.Attachment); s.size < ownerPartBytes {
		return nil
	}
	return s.flush(s.batch.Next)
}

func (s *ownStream) flush(reached uint64) error {
	batch := s.batch
	batch.Next, batch.End = max(batch.Next, min(reached, s.until)), max(batch.End, reached)
	s.batch, s.size = PostedBatch{Next: batch.Next, End: batch.End}, 0
	if s.known.fill(linedPostings(batch.Entries)); !s.yield(batch) || batch.Next == s.until {
		return errEnough
	}
	return nil
}
