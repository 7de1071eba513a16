package route

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
)

// straggler is one learner, far behind twenty parents. Its link answers ranges in turn, and brings no chunk to show a queue.
type straggler struct {
	*Learner
	now, free, trip time.Duration
	rate            float64 // bytes a second
	answers         []answer
	asked           int
	carried         uint64 // entries
}

type answer struct {
	*Range
	at time.Duration
}

func newStraggler(size uint64, rate float64, trip time.Duration) *straggler {
	s := &straggler{now: time.Second, rate: rate, trip: trip}
	s.Learner = NewLearner(s, rand.New(rand.NewPCG(1, 0)), Holding{}, nil)
	position := roster.Position{Listed: true}
	for i := range stripe.Count {
		position.Sources = append(position.Sources, roster.Source{Parent: strconv.Itoa(i)})
	}
	s.Place(s.now, position)
	s.Step(s.now)
	for _, source := range position.Sources {
		s.Up(s.now, source.Parent)
		s.Holds(s.now, source.Parent, Holding{Size: size, Time: 1e9})
	}
	return s
}

func (*straggler) Subscribe(string, Subscription)  {}
func (*straggler) Release(string)                  {}
func (*straggler) Want(string, *Block, stripe.Set) {}
func (*straggler) Forget(*Block)                   {}
func (*straggler) Discard(*Range)                  {}
func (*straggler) Complain(string)                 {}

func (s *straggler) Fetch(_ string, r *Range) {
	s.free = max(s.free, s.now+s.trip) + time.Duration(float64(r.To-r.From)*entryBytes/s.rate*float64(time.Second))
	s.answers, s.asked = append(s.answers, answer{r, s.free}), s.asked+1
}

// runUntil stops when the learner holds a size, or after a time.
func (s *straggler) runUntil(size uint64, limit time.Duration) {
	for end := s.now + limit; s.now < end && s.held.Size < size; s.now += ms {
		for ; len(s.answers) > 0 && s.answers[0].at <= s.now; s.answers = s.answers[1:] {
			r := s.answers[0].Range
			s.carried += r.To - r.From
			s.Fetched(s.now, r, r.From, r.To, int64(r.To), int(r.To-r.From)*entryBytes)
		}
		for before := uint64(endless); before != s.held.Size; {
			before = s.held.Size
			s.apply(slices.DeleteFunc(slices.Clone(s.ranges), func(r *Range) bool { return !r.done }))
		}
		s.Step(s.now)
	}
}

func (s *straggler) apply(done []*Range) {
	extend := func(first, end uint64) {
		if first <= s.held.Size && end > s.held.Size {
			s.Applied(s.now, Holding{Size: end, Time: int64(end)})
		}
	}
	for _, r := range done {
		extend(r.first, r.end)
	}
	for _, b := range s.blocks {
		extend(b.First, b.End)
	}
}

// bring delivers a block of one entry, whole.
func (s *straggler) bring(index uint64) {
	b := &Block{Code: stripe.Code{Data: 1, Total: 3}, First: index, End: index + 1, Time: int64(index + 1), Bytes: entryBytes, Sent: s.now}
	s.Saw(s.now, b)
	s.Got(s.now, strconv.Itoa(b.Stripe(0)), b, 0, true)
}

func TestRangesDoNotFloodANarrowLink(t *testing.T) {
	for _, rate := range []float64{400e3, 4e6} {
		s := newStraggler(endless/2, rate, 10*ms)
		s.runUntil(endless, time.Minute)
		atMost(t, "the queue on its link", s.free-s.now, 2*time.Second)
		atMost(t, "what the link could carry, in times what the log gained", rate*60/entryBytes/float64(s.held.Size), 1.2)
	}
}

func TestRangesFillALongWideLink(t *testing.T) {
	const rate = 40e6
	s := newStraggler(endless/2, rate, 500*ms)
	s.runUntil(endless, time.Minute)
	atMost(t, "what the link could carry, in times what the log gained", rate*60/entryBytes/float64(s.held.Size), 1.3)
}

func TestManySmallGapsAreFetchedTogether(t *testing.T) {
	const size = 4000
	s := newStraggler(size, 100e6, 10*ms)
	for index := uint64(1); index < size; index += 2 {
		s.bring(index)
	}
	s.runUntil(size, time.Minute)
	if s.held.Size != size {
		t.Fatalf("the learner holds %d entries of %d", s.held.Size, size)
	}
	atMost(t, "ranges for 2,000 gaps", float64(s.asked), 100)
}

func TestChunksFromBeforeAPauseDoNotHoldRepairsUp(t *testing.T) {
	var tardy tardiness
	for s := range stripe.Count {
		tardy.observe(s, 17*time.Second)
	}
	tardy.update(time.Second)
	atMost(t, "the wait for late stripes", tardy.common, 2*time.Second)
}

func TestACrowdOfBlocksIsNotWalkedForEveryMessage(t *testing.T) {
	const blocks = 4000
	s, plans := newStraggler(0, 100e6, 10*ms), 0
	for index := range uint64(blocks) {
		s.now += 20 * time.Microsecond
		s.bring(2*index + 1)
		if s.Step(s.now); !s.stale {
			plans++
		}
	}
	atMost(t, "plans for each block", float64(plans)/blocks, 0.1)
	s.Step(s.Due())
	if s.stale {
		t.Error("the plan that was put off is not made when it is due")
	}
}
