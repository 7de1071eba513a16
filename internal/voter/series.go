package voter

import (
	"fmt"
	"iter"
	"sync/atomic"
)

// Series is commands that must not overtake each other. Once one has been refused, none of the rest gets into a batch.
type Series struct {
	broken atomic.Bool
	aside  int // how many of them wait for a second voter's search; guarded by the intake's mu
}

// ErrBehindRefusal is the answer to those. It is an ErrFull, since they are to be sent again.
var ErrBehindRefusal = fmt.Errorf("%w: an earlier command of its series was refused", ErrFull)

// inSeries yields the place of each entry that is in a series, with that series.
func (p parcel) inSeries() iter.Seq2[int, *Series] {
	return func(yield func(int, *Series) bool) {
		first := 0
		for _, s := range p.submissions {
			for i, series := range s.series {
				if series != nil && !yield(first+i, series) {
					return
				}
			}
			first += s.entries
		}
	}
}

func (p parcel) breakSeries() {
	for _, series := range p.inSeries() {
		series.broken.Store(true)
	}
}

// breakSeries follows the loss of a batch at once. Its report waits behind the commits, and the core may have a new lane before that.
func (s *session) breakSeries(lost parcel) {
	lost.breakSeries()
	s.lostBatches.Add(1)
}

// refuseFollowers refuses each entry that is behind a refusal in its series, in this batch or an earlier one.
func (b *sealed) refuseFollowers() {
	var followers []error
	seen, left := 0, 0 // how many places it has passed, and how many of those are not in the run
	for place, series := range b.inSeries() {
		for ; b.refused != nil && seen < place; seen++ {
			if b.refused[seen] != nil {
				left++
			}
		}
		if b.refused != nil && b.refused[place] != nil {
			series.broken.Store(true)
		} else if series.broken.Load() && b.run.Len() > 0 { // A run that did not parse is empty, and fails as a whole.
			if followers == nil {
				followers = make([]error, b.run.Len())
			}
			followers[place-left] = ErrBehindRefusal
		}
	}
	b.leaveOut(followers)
}
