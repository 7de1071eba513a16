package route

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tally/internal/feed/stripe"
)

// slowLearner is a straggler whose log moves only from one certificate to the next, and not often.
// Certificates are up to four megabytes apart, so most sealed blocks end in none, and ranges run on past what was asked for.
type slowLearner struct {
	*straggler
	luck         *rand.Rand
	certificates []uint64 // their sizes, rising from zero
}

const segmentEntries = 500

func newSlowLearner(seed uint64, certificates int) *slowLearner {
	s := &slowLearner{luck: rand.New(rand.NewPCG(seed, 0)), certificates: []uint64{0}}
	for range certificates {
		s.certificates = append(s.certificates, s.size()+segmentEntries*(1+s.luck.Uint64N(8)))
	}
	s.straggler = newStraggler(s.size(), 100e6, 10*ms)
	s.position.Children = stripe.Count
	return s
}

func (s *slowLearner) size() uint64 { return s.certificates[len(s.certificates)-1] }

func (s *slowLearner) certificateFrom(index uint64) uint64 {
	i, _ := slices.BinarySearch(s.certificates, index)
	return s.certificates[i]
}

func (s *slowLearner) bringSegment(first uint64) *Block {
	end := first + segmentEntries
	b := &Block{Code: stripe.Code{Data: 1, Total: 3}, First: first, End: end, Time: int64(s.certificateFrom(end)), Bytes: segmentEntries * entryBytes, Sent: s.now}
	if s.now/time.Second%2 == 0 { // Its host starves it, so chunks lie in its sockets, and the window shrinks.
		b.Sent -= s.now % time.Second
	}
	s.Saw(s.now, b)
	s.Got(s.now, strconv.Itoa(b.Stripe(0)), b, 0, true)
	return b
}

func (s *slowLearner) hearAnswers() {
	for ; len(s.answers) > 0 && s.answers[0].at <= s.now; s.answers = s.answers[1:] {
		r := s.answers[0].Range
		first, end := r.From, s.certificateFrom(r.To)
		if r.Aligned {
			first = s.certificateFrom(first)
		}
		if s.luck.IntN(10) == 0 {
			s.Refused(s.now, r)
		} else {
			s.Fetched(s.now, r, first, end, int64(end), int(end-first)*entryBytes)
		}
	}
}

// applyOne moves the log to its next certificate, if all the entries before that have come.
func (s *slowLearner) applyOne() {
	next := s.certificateFrom(s.held.Size + 1)
	for at := s.held.Size; at < next; at += segmentEntries {
		if !slices.ContainsFunc(s.blocks, func(b *Block) bool { return b.First == at }) &&
			!slices.ContainsFunc(s.ranges, func(r *Range) bool { return r.done && r.first <= at && at < r.end }) {
			return
		}
	}
	s.Applied(s.now, Holding{Size: next, Time: int64(next)})
}

func (s *slowLearner) waitingBytes() (bytes int) {
	for _, r := range s.ranges {
		bytes += r.bytes
	}
	return bytes
}

// isFull reports whether the ranges that wait for the log fill the window by themselves.
func (s *slowLearner) isFull() bool { return float64(s.waitingBytes())/2 >= s.window.bytes }

func TestAFullWindowStillFetchesTheRestOfTheNextCertificatesEntries(t *testing.T) {
	t.Parallel()
	const next, size = 2 * segmentEntries, 20 * segmentEntries
	s := &slowLearner{straggler: newStraggler(size, 100e6, 10*ms), certificates: []uint64{0, next, size}}
	s.bringSegment(0)
	certified := s.bringSegment(segmentEntries)
	s.now += time.Second
	s.Step(s.now)
	s.Fetched(s.now, s.answers[0].Range, next, size, size, (size-next)*entryBytes)
	s.answers = nil

	s.Spoilt(certified) // Its sealer has lost the seat.
	for range 3 {
		s.now, s.stale = s.now+ms, true
		s.Step(s.now)
	}
	if !s.isFull() {
		t.Fatal("the window has room, so this shows nothing")
	}
	if len(s.answers) != 1 || s.answers[0].From != segmentEntries {
		t.Fatalf("%d ranges were asked for, want one from %d", len(s.answers), segmentEntries)
	}
}

func TestASlowLearnerReachesTheEndThoughBlocksEndBetweenCertificates(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s, sealed := newSlowLearner(seed, 60), uint64(0)
		for ; s.held.Size < s.size() && s.now < time.Minute; s.now += 10 * ms {
			if sealed < s.size() {
				switch s.luck.IntN(20) {
				case 0, 1, 2: // It is lost.
				case 3: // Its sealer has lost the seat.
					s.Spoilt(s.bringSegment(sealed))
				default:
					s.bringSegment(sealed)
				}
				sealed += segmentEntries
			}
			s.hearAnswers()
			if s.luck.IntN(10) == 0 {
				s.applyOne()
			}
			asked := s.asked
			if s.Step(s.now); s.isFull() && s.asked > asked+1 {
				t.Fatalf("seed %d: %d ranges were asked for beyond a full window", seed, s.asked-asked)
			}
		}
		if s.held.Size < s.size() {
			t.Errorf("seed %d: the learner stopped at %d entries of %d, with %d bytes of ranges waiting", seed, s.held.Size, s.size(), s.waitingBytes())
		}
	}
}

func TestARangeThatIsNeverAnsweredIsAskedOfAnotherThoughLaterOnesWait(t *testing.T) {
	const certificate, size = 3000, 30_000
	s := newStraggler(size, 100e6, 10*ms)
	s.Step(s.now)
	first := s.answers[0].Range
	s.Fetched(s.now, first, 0, first.To, 1, int(first.To)*entryBytes)
	for _, a := range s.answers[1:] { // Their peers have other certificates than the first one's, which leaves a gap.
		s.Fetched(s.now, a.Range, certificate, size, size, (size-certificate)*entryBytes)
	}
	s.answers = nil
	s.runUntil(first.To, time.Second)
	s.answers = nil // The request for that is lost.
	if s.runUntil(size, 10*time.Second); s.held.Size < size {
		t.Errorf("the learner still waits for it, at %d entries", s.held.Size)
	}
}
