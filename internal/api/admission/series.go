package admission

import (
	"errors"
	"fmt"
	"slices"

	"tally/internal/voter"
)

// series is commands of one stream that should not overtake each other. A refused one is sent again, but its client
// hears of the refusal only when many more are on their way. So those are refused too.
type series struct {
	number uint64 // zero if the stream's commands may overtake
	broken error  // the answer to its later commands, once one has been refused
	// atVoter has the voter refuse those that it has already taken.
	atVoter *voter.Series
}

// SetSeries says to which series the stream's next commands belong, or with zero to none.
func (s *Stream) SetSeries(number uint64) {
	if number == s.series.number { // Only the goroutine that passes commands writes it.
		return
	}
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	s.series = series{number: number}
	if number != 0 {
		s.series.atVoter = new(voter.Series)
	}
}

func (s *series) noteRefusal(err error) {
	if s.number != 0 && s.broken == nil {
		s.broken = fmt.Errorf("%w: %s", voter.ErrBehindRefusal, err.Error())
	}
}

// noteOutcomes reports whether the voter has left a gap in the series. An expired id leaves none, since it is not sent again.
func (s *series) noteOutcomes(outcomes []voter.Outcome) (gap bool) {
	if s.number == 0 {
		return false
	}
	for _, o := range outcomes {
		if o.Err != nil && !errors.Is(o.Err, voter.ErrUnknown) {
			s.noteRefusal(o.Err)
			return true
		}
	}
	return false
}

// series gives that of each entry, or nil if none is in one.
func (b *Batch) series() (each []*voter.Series) {
	if !slices.ContainsFunc(b.origins, func(o origin) bool { return o.series != nil }) {
		return nil
	}
	for _, o := range b.origins {
		each = append(each, slices.Repeat([]*voter.Series{o.series}, o.count)...)
	}
	return each
}

func (o origin) inBrokenSeries() bool { return o.stream.series.broken != nil }
