package replica_test

import (
	"errors"
	"testing"
	"time"

	"tally/internal/replica"
)

func TestLogTimeFromTheFutureMakesNoReadFresh(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	w.log.Tail.Time = time.Now().Add(8 * time.Hour).UnixMilli()
	w.transfer()
	n.awaitReady()
	read := func() <-chan error {
		done := make(chan error, 1)
		go func() {
			v, err := n.Fresh(t.Context(), replica.Freshness{MaxStaleness: time.Hour})
			if err == nil && v.Size < 2 {
				err = errors.New("it lacks the second transfer")
			}
			done <- err
		}()
		return done
	}

	n.cut(true)
	w.transfer()
	if err := <-read(); !errors.Is(err, replica.ErrTooStale) {
		t.Fatalf("cut off, a read got %v", err)
	}
	n.cut(false)
	done := read()
	w.until("a barrier shows that it is current", func() bool {
		select {
		case err := <-done:
			if errors.Is(err, replica.ErrTooStale) {
				done = read()
			} else if err != nil {
				t.Fatal(err)
			}
			return err == nil
		default:
			return false
		}
	})
}

func TestALogThatStandsStillGrowsStaleWhateverItsTime(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	w.log.Tail.Time = time.Now().Add(900 * time.Millisecond).UnixMilli()
	w.transfer()
	n.awaitReady()
	time.Sleep(20 * time.Millisecond) // It is the age itself that is under test.
	if _, err := n.Fresh(t.Context(), replica.Freshness{MaxStaleness: 10 * time.Millisecond}); !errors.Is(err, replica.ErrTooStale) {
		t.Fatalf("got %v", err)
	}
}

func TestAFrozenTimeThatIsFirstSeenAsItComesTrueMakesNoReadFresh(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	w.log.Tail.Time = time.Now().Add(-8 * time.Hour).UnixMilli()
	w.transfer()
	n.awaitReady()
	n.cut(true)
	// Both blocks were saved long ago, by voters whose clocks were ahead.
	w.log.Tail.Time = time.Now().UnixMilli()
	w.transfer()
	n.follow(w.size())
	w.transfer()
	if _, err := n.Fresh(t.Context(), replica.Freshness{MaxStaleness: time.Hour}); !errors.Is(err, replica.ErrTooStale) {
		t.Fatalf("a read got %v", err)
	}
}
