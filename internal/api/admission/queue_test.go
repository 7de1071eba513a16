package admission

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/api/admission/window"
	"tally/internal/base/budget"
	"tally/internal/voter"
	"tally/verify"
)

const ms = time.Millisecond

// lane is a voter that answers only when it is told to.
type lane struct {
	mu      sync.Mutex
	pending []func()
	order   []verify.Entry
	ever    []string // the commands, in order
}

func (l *lane) submit(entries []verify.Entry, _ []uint64, _ []*voter.Series, _ func() error, done func([]voter.Outcome)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	outcomes := make([]voter.Outcome, len(entries))
	for _, e := range entries {
		e.Command = slices.Clone(e.Command)
		l.order, l.ever = append(l.order, e), append(l.ever, string(e.Command))
	}
	l.pending = append(l.pending, func() { done(outcomes) })
	return nil
}

// answerAll lets a round trip pass, and returns what the lane is given next.
func (l *lane) answerAll() []verify.Entry {
	l.given()
	l.mu.Lock()
	pending := l.pending
	l.pending, l.order = nil, nil
	l.mu.Unlock()
	for _, answer := range pending {
		answer()
	}
	return l.given()
}

// given returns all that the lane has had since it last answered, once the queue has had time to pace it.
func (l *lane) given() []verify.Entry {
	time.Sleep(20 * ms)
	synctest.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.order
}

// user is one stream, whose commands carry their sequence numbers.
type user struct {
	*Stream
	sent     uint64
	mu       sync.Mutex
	outcomes map[uint64]error
}

func open(t *testing.T, q *Queue, name string) *user {
	u := &user{outcomes: map[uint64]error{}}
	u.Stream = q.Open(name, func(first uint64, outcomes []voter.Outcome) {
		u.mu.Lock()
		defer u.mu.Unlock()
		for i, o := range outcomes {
			if _, twice := u.outcomes[first+uint64(i)]; twice {
				t.Errorf("command %d of %s was answered twice", first+uint64(i), name)
			}
			u.outcomes[first+uint64(i)] = o.Err
		}
	})
	return u
}

func (u *user) send(count, size int) {
	var b Batch
	for range count {
		command := fmt.Appendf(nil, "%08d", u.sent)
		b.Add(u.Stream, u.sent, verify.Entry{Kind: verify.KindOpaque, Submitter: u.name, Command: command, Attachment: make([]byte, size)}, 1)
		u.queue.Pass(&b)
		clear(command) // the queue may keep none of the caller's bytes
		u.sent++
	}
}

func (u *user) count(want error) (n int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, err := range u.outcomes {
		if errors.Is(err, want) {
			n++
		}
	}
	return n
}

func TestFloodsShareByNameAndLeaveRoomForOthers(t *testing.T) {
	for _, flooders := range []int{1, 2, 20} {
		synctest.Test(t, func(t *testing.T) {
			var l lane
			memory := budget.NewPool("bytes", 96<<20)
			q := New(l.submit, func(bool) bool { return false }, memory)
			var all []*user
			for range flooders {
				all = append(all, open(t, q, "many"))
			}
			one, modest, sibling := open(t, q, "one"), open(t, q, "modest"), open(t, q, "many")
			for _, u := range append(all, one) {
				u.send(2000, 16<<10)
				if u.count(voter.ErrFull) == 0 {
					t.Errorf("a stream had 32 MiB taken at once")
				}
			}
			modest.send(10, 16<<10)
			sibling.send(1, 16<<10)
			got := map[string]int{}
			for _, e := range l.answerAll()[:100] {
				got[e.Submitter]++
			}
			if got["modest"] != 10 || max(got["one"]-got["many"], got["many"]-got["one"]) > 1 {
				t.Errorf("with %d streams of one name flooding, the next hundred commands were %v", flooders, got)
			}
			l.answerAll()
			if modest.count(nil) != 10 || sibling.count(nil) != 1 {
				t.Errorf("modest streams got %d and %d receipts", modest.count(nil), sibling.count(nil))
			}
			one.Close()
			for len(l.answerAll()) > 0 {
				continue
			}
			for _, u := range append(all, one) {
				if len(u.outcomes) != int(u.sent) || u.inHand != 0 {
					t.Errorf("%d of %d commands were answered, and %d bytes are still charged", len(u.outcomes), u.sent, u.inHand)
				}
			}
			if q.inHand != 0 || q.inLane != 0 || memory.Status().Used != 0 {
				t.Errorf("with all answered, the queue counts %d, %d and %d bytes", q.inHand, q.inLane, memory.Status().Used)
			}
		})
	}
}

func TestAStreamThatKeepsToItsCreditIsNeverRefusedAndStaysInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lane
		q := New(l.submit, func(bool) bool { return false }, nil)
		for range 1000 {
			open(t, q, "quiet")
		}
		u, most := open(t, q, "busy"), 0
		if u.Credit() > 20 {
			t.Errorf("one of a thousand quiet streams has a credit of %d", u.Credit())
		}
		for range 12 {
			u.send(u.Credit()-int(u.sent)+len(u.outcomes), 1000)
			most = max(most, len(l.given()))
			l.answerAll()
		}
		u.Close()
		l.given()
		for i, command := range l.ever {
			if want := fmt.Sprintf("%08d", i); command != want {
				t.Fatalf("the voter got command %q in place of %s", command, want)
			}
		}
		if u.count(voter.ErrFull) > 0 || most*1264 < window.Resting {
			t.Errorf("%d commands were refused, and the lane held %d at most", u.count(voter.ErrFull), most)
		}
	})
}

func TestAVoterThatStandsStillRefusesNoSmallQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lane
		q := New(l.submit, func(bool) bool { return false }, nil)
		u := open(t, q, "steady")
		u.send(1, 1000)
		l.answerAll()
		credit := u.Credit()
		for range 30 {
			for range 100 {
				u.send(1, 1000)
				time.Sleep(5 * ms)
			}
			l.answerAll()
			if u.count(nil) != int(u.sent) || u.Credit() < credit {
				t.Fatalf("%d of %d commands are saved, and the credit is %d of %d", u.count(nil), u.sent, u.Credit(), credit)
			}
		}
	})
}

// overload floods a queue until it refuses. It returns the stream, and its credit before.
func overload(t *testing.T, q *Queue, l *lane) (*user, int) {
	u := open(t, q, "flood")
	u.send(50, 16<<10)
	l.answerAll()
	credit := u.Credit()
	offered := 200
	for range 20 {
		began := time.Now()
		u.send(offered, 16<<10)
		time.Sleep(time.Duration(len(l.given())) * 2 * ms) // 500 commands a second
		l.answerAll()
		offered = int(time.Since(began) / ms) // and twice that
	}
	if u.count(voter.ErrFull) == 0 || u.Credit() > credit/2 {
		t.Errorf("%d commands were refused, and the credit is %d of %d", u.count(voter.ErrFull), u.Credit(), credit)
	}
	return u, credit
}

func TestALastingOverloadCutsTheCreditUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lane
		q := New(l.submit, func(bool) bool { return false }, nil)
		u := open(t, q, "flood")
		u.send(50, 16<<10)
		l.answerAll()
		credit := u.Credit()
		for range 20 {
			u.send(200, 16<<10)
			time.Sleep(time.Duration(len(l.given())) * 2 * ms) // 500 commands a second
			l.answerAll()
		}
		if u.count(voter.ErrFull) == 0 || u.Credit() > credit/2 {
			t.Errorf("%d commands were refused, and the credit is %d of %d", u.count(voter.ErrFull), u.Credit(), credit)
		}
		for len(l.answerAll()) > 0 {
			continue
		}
		time.Sleep(200 * ms)
		if u.Credit() < credit*9/10 {
			t.Errorf("afterwards the credit is %d of %d", u.Credit(), credit)
		}
	})
}

func TestTwiceTheCapacityCutsTheCreditUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lane
		q := New(l.submit, func(bool) bool { return false }, nil)
		u, credit := overload(t, q, &l)
		for len(l.answerAll()) > 0 {
			continue
		}
		time.Sleep(200 * ms)
		if u.Credit() < credit*9/10 {
			t.Errorf("afterwards the credit is %d of %d", u.Credit(), credit)
		}
	})
}

func TestALightStreamWaitsForNoRoundOfBusyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lane
		q := New(l.submit, func(bool) bool { return false }, nil)
		for range 100 {
			open(t, q, "all").send(16, 16<<10)
		}
		l.answerAll()
		l.given() // the window is full again
		light := open(t, q, "all")
		light.send(1, 1)
		if first := l.answerAll()[0]; len(first.Attachment) != 1 {
			t.Error("a busy stream's command went first")
		}
		for len(l.answerAll()) > 0 {
			continue
		}
	})
}

// A slow spell has shut the window, and then the lane answers in 10 ms again.
func TestABacklogOfExpiredIDsOpensTheWindowAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 8000
		var l lane
		var expired atomic.Bool
		q := New(func(entries []verify.Entry, sums []uint64, series []*voter.Series, vet func() error, done func([]voter.Outcome)) error {
			if !expired.Load() {
				return l.submit(entries, sums, series, vet, done)
			}
			outcomes := refusals(len(entries), voter.ErrUnknown)
			time.AfterFunc(10*ms, func() { done(outcomes) })
			return nil
		}, func(bool) bool { return false }, budget.NewPool("bytes", 96<<20))
		overload(t, q, &l)
		expired.Store(true)
		alice, began := open(t, q, "alice"), time.Now()
		alice.send(backlog, 1000)
		l.answerAll()
		for alice.count(voter.ErrUnknown)+alice.count(voter.ErrFull) < backlog {
			time.Sleep(100 * ms)
		}
		if took := time.Since(began); took > 100*ms {
			t.Errorf("a fresh command would have waited %v of simulated time", took)
		}
	})
}

// Most of a far client's unanswered commands are on their way, where the voter does not see them.
func TestOneOfACrowdThatSendsHasCreditForALongWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lane
		q := New(l.submit, func(bool) bool { return false }, nil)
		for range 5000 {
			open(t, q, "quiet")
		}
		u := open(t, q, "far")
		quiet := u.Credit()
		u.send(1, 1000)
		if l.answerAll(); u.Credit() < creditGain*quiet {
			t.Errorf("its credit went from %d to %d", quiet, u.Credit())
		}
	})
}
