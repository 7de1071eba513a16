package voter

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tally/internal/base/wait"
)

// A voter signs no search that only its maker has made. So while some voter may be unable to repeat a search, the batch must show
// that a second has made it: the death of that second would otherwise leave a batch in the lane for which no quorum can vote.
// Asking takes a round trip. The commands that need it wait aside, with those behind them in their series, and all others go on.

// waitsForSecond needs the intake's mu.
func (s submission) waitsForSecond() bool {
	return s.needsSecond || slices.ContainsFunc(s.series, func(series *Series) bool { return series != nil && series.aside > 0 })
}

func (s submission) countAside(by int) {
	for _, series := range s.series {
		if series != nil {
			series.aside += by
		}
	}
}

// setAside needs mu. The backlog's bound covers what waits there.
func (in *intake) setAside(h heldBack) {
	h.countAside(1)
	in.aside = append(in.aside, h)
	wait.Nudge(in.putAside)
}

// popAside needs mu.
func (in *intake) popAside(count int) []heldBack {
	popped := slices.Clone(in.aside[:count])
	in.aside = slices.Delete(in.aside, 0, count)
	for _, h := range popped {
		h.countAside(-1)
	}
	return popped
}

// peekAside gives the entries of all the submissions that wait aside, and how many of those there are.
func (in *intake) peekAside() (raw []byte, count int) {
	in.mu.Lock()
	waiting := slices.Clone(in.aside)
	in.mu.Unlock()
	for _, h := range waiting {
		raw = append(raw, h.raw...)
	}
	return raw, len(waiting)
}

// refuseAside is for the end of a session, once keepSeconding has returned.
func (in *intake) refuseAside() {
	var refused parcel
	in.mu.Lock()
	for _, h := range in.popAside(len(in.aside)) {
		refused.submissions = append(refused.submissions, h.submission)
	}
	in.mu.Unlock()
	in.fail(refused, ErrUnavailable)
}

// gathering is the entries of one batch.
type gathering struct {
	raw  []byte
	sums []uint64
	parcel
}

// detach is take for a caller that has mu.
func (in *intake) detach() (g gathering) {
	g.raw, g.sums, g.submissions = bytes.Clone(in.raw), slices.Clone(in.sums), in.submissions
	in.raw, in.sums, in.submissions, in.stamp.InBatch = in.raw[:0], in.sums[:0], nil, false
	return g
}

// takeAside makes a gathering of the oldest submissions that wait aside, and gives the verdicts on their entries their places in it.
// The entries that have gathered meanwhile must be sealed first, since some may be ahead of them in a series.
func (in *intake) takeAside(count int, verdicts []error) (ahead, own gathering, placed []error) {
	var refused parcel
	in.mu.Lock()
	ahead = in.detach()
	for _, h := range in.popAside(count) {
		if !in.addHeld(h) {
			refused.submissions = append(refused.submissions, h.submission)
		} else if verdicts != nil {
			ownEntries := len(in.sums) - h.entries - len(placed)
			placed = append(append(placed, make([]error, ownEntries)...), verdicts[:h.entries]...)
		}
		verdicts = verdicts[min(len(verdicts), h.entries):]
	}
	own, refusal := in.detach(), in.refusal
	in.mu.Unlock()
	in.fail(refused, cmp.Or(refusal, ErrUnavailable))
	return ahead, own, placed
}

// keepSeconding makes batches of the commands that wait aside, with one search for all that have come during the last.
func (s *session) keepSeconding(ctx context.Context) error {
	for v := s.voter; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-v.intake.putAside:
		}
		wait.Sleep(ctx, v.UntilBatch())
		if raw, count := v.intake.peekAside(); count > 0 {
			var f finding
			f.search, f.repeated, f.refused = v.cfg.Searcher.SearchWithSecond(ctx, raw)
			s.sealAside(count, f)
		}
	}
}

func (s *session) sealAside(count int, f finding) {
	s.sealing.Lock()
	defer s.sealing.Unlock()
	_, windowFull := s.voter.intake.ready(0)
	var ahead, own gathering
	if ahead, own, f.refused = s.voter.intake.takeAside(count, f.refused); len(ahead.submissions) > 0 {
		s.submit(s.voter.sealSearched(ahead.raw, ahead.sums, ahead.parcel), windowFull)
	}
	if len(own.submissions) > 0 {
		s.submit(s.voter.sealFound(own.raw, own.sums, own.parcel, f), windowFull)
	}
}
