package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/pipeline"
	"tally/internal/base/widejson"
)

// Links lead back, and a statement runs forward. So a node first walks back and names where each page
// starts, and the pages are then read oldest first. Those marks are its word, which a wrong one cannot abuse:
// the pages would not join, and a voter is then asked for the rest.
const (
	// pageStride keeps a page of entries with memos of 1 KB within a node's limit.
	pageStride = 500
	pagesAhead = 6
	// seekPatience is how long the voters get to walk back in place of a node that dawdles.
	seekPatience = 6 * time.Second
)

// pages yields, oldest first, an unbroken history from the last movement before since to the first at or after until.
// It starts at the opening, or ends at the newest movement, if there is no such movement. It may leave out the one before since, as the opener allows.
func (s statementReader) pages(ctx context.Context, newest, since, until uint64) iter.Seq2[historyPage, error] {
	return func(yield func(historyPage, error) bool) {
		top := newest
		if newest > until {
			found, err := s.seek(ctx, newest, until, 0)
			if err != nil {
				yield(historyPage{}, err)
				return
			}
			top = found.GetReached()
		}
		last, marks, downTo, err := s.plan(ctx, top, since)
		if err != nil {
			yield(historyPage{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stretches := func(yield func(pipeline.Job[historyPage]) bool) {
			for i, mark := range slices.Backward(marks) {
				if !yield(s.stretch(ctx, mark, downTo, i < len(marks)-1)) {
					return
				}
				downTo = mark + 1
			}
		}
		for page, err := range pipeline.InOrder(ctx, pagesAhead, stretches) {
			if !yield(page, err) || err != nil {
				cancel() // InOrder waits for the reads that are under way.
				return
			}
		}
		yield(last, nil)
	}
}

// plan reads the newest page, which is all of a short statement, and finds where the pages before it start.
func (s statementReader) plan(ctx context.Context, top, since uint64) (last historyPage, marks []uint64, downTo uint64, err error) {
	if last, err = s.page(ctx, top, since); err != nil {
		return last, nil, 0, err
	}
	lined := !slices.ContainsFunc(last.Movements, func(m Movement) bool { return m.Index >= since && !m.Lined })
	if !s.reaches(last, since) {
		marks = []uint64{*last.Next}
	}
	if marks != nil && marks[0] >= since {
		found, err := s.seek(ctx, marks[0], since, s.stride)
		if err != nil {
			return last, nil, 0, err
		}
		marks, lined = append(marks, found.GetMarks()...), found.GetLined()
		if lined && since > 0 && !s.trust.History().Genesis().BornSwitched() { // That is the node's word, and the movement itself shows it.
			first, err := s.page(ctx, found.GetReached(), since)
			if err != nil {
				return last, nil, 0, err
			}
			lined = first.Movements[0].Lined && (first.Movements[0].Step.Opened || first.Movements[0].Step.Previous < since)
		}
	}
	if !lined && since > 0 {
		// Entries from before the switch hold no balance, so it is summed from the opening.
		return s.plan(ctx, top, 0)
	}
	return last, marks, since, nil
}

func (s statementReader) reaches(p historyPage, downTo uint64) bool {
	oldest := p.Movements[len(p.Movements)-1]
	return p.Next == nil || oldest.Index < downTo || s.opener.opens(oldest, downTo)
}

func (s statementReader) page(ctx context.Context, start, downTo uint64) (historyPage, error) {
	page, err := patiently(ctx, s.Reader, s.patience, func(ctx context.Context) (historyPage, error) {
		request := &tallyv1.GetHistoryRequest{
			Account: &s.account, Start: &start, Limit: s.stride + 1, Attachments: !s.thin, ProvedIndex: start + 1, DownTo: downTo, Hurry: true,
		}
		return s.statementPage(ctx, request, s.shown)
	})
	if err == nil && s.saving {
		m := page.response
		m.State, m.Next, m.Account = page.hashed.message(), page.Next, savedAccount(m.GetAccount(), page.Proved)
		m.Certificate, m.Verified = string(page.certificate.Note()), savedVerified(page.certificate)
		page.saved, err = widejson.Marshal(statementPart{Page: &message[*tallyv1.GetHistoryResponse]{page.response}})
	}
	return page, err
}

// stretch yields the pages from start back to the first movement below downTo, oldest first. If joined is set, the caller
// has that movement already. There are several pages only if the node cut one short. Those are read twice, so that
// memory stays bounded whatever the memos.
func (s statementReader) stretch(ctx context.Context, start, downTo uint64, joined bool) pipeline.Job[historyPage] {
	return func(yield func(historyPage, error) bool) {
		for starts, here := []uint64{start}, s.arrive(); len(starts) > 0; {
			start := starts[len(starts)-1]
			page, err := s.page(ctx, start, downTo)
			if err == nil && !s.reaches(page, downTo) && (!joined || *page.Next >= downTo) {
				if starts = append(starts, *page.Next); s.overstays(here) { // A learner could cut each page to one movement.
					here = s.moveOn(here)
				}
				continue
			}
			if !yield(page, err) || err != nil {
				return
			}
			starts, downTo, joined = starts[:len(starts)-1], start+1, true
		}
	}
}

// overstays says that it is another node's turn. A long patience is for outages, and gives no node more time.
func (s statementReader) overstays(here stay) bool {
	return time.Since(here.began) > min(cmp.Or(s.patience, tailPatience), tailPatience)
}

func (s statementReader) seek(ctx context.Context, start, index uint64, stride uint32) (*tallyv1.SeekHistoryResponse, error) {
	var marks []uint64
	for here := s.arrive(); ; {
		request := &tallyv1.SeekHistoryRequest{Freshness: Freshness{MinIndex: start + 1}.message(), Account: &s.account, Start: start, Index: index, Stride: stride}
		found, err := patiently(ctx, s.Reader, s.patience, func(ctx context.Context) (*tallyv1.SeekHistoryResponse, error) {
			read := func(ctx context.Context, n *node) (*tallyv1.SeekHistoryResponse, error) {
				found, err := n.ledger.SeekHistory(ctx, request)
				if err != nil {
					return nil, err
				}
				s.sought.Store(true)
				return unless(found, checkSeek(request, found))
			}
			if s.guided {
				return askAVoter(ctx, s.Reader, read)
			}
			if s.overstays(here) { // A learner could go back one index at a time.
				asking, cancel := context.WithTimeout(ctx, seekPatience)
				defer cancel()
				if found, err := askAVoter(asking, s.Reader, read); settled(err) {
					return found, err
				}
				here = s.moveOn(here)
			}
			return ask(ctx, s.Reader, read)
		})
		if err != nil {
			return nil, err
		}
		marks, start, index = append(marks, found.GetMarks()...), found.GetReached(), found.GetIndex()
		if found.GetDone() {
			found.Marks = marks
			return found, nil
		}
	}
}

// checkSeek makes sure that a walk goes back, and so ends.
func checkSeek(request *tallyv1.SeekHistoryRequest, found *tallyv1.SeekHistoryResponse) error {
	at := request.GetStart()
	for _, mark := range found.GetMarks() {
		if mark >= at {
			return errors.New("its marks do not go back")
		}
		at = mark
	}
	if reached := found.GetReached(); reached > at || reached < request.GetIndex() || !found.GetDone() && reached == request.GetStart() {
		return errors.New("its walk does not lead back to the index")
	}
	if !found.GetDone() && (found.GetIndex() < request.GetIndex() || found.GetIndex() > found.GetReached()) {
		return errors.New("its walk would go on to an index outside what is left of it")
	}
	return nil
}
