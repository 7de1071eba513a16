package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/verify"
)

// sentDuring has a barrier read arrive every 10 ms, and returns when a nonce was sent. None comes back.
func sentDuring(t *testing.T, d time.Duration, sparing bool, current func(since time.Duration) progress) (times []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		b, began := newBarriers(sparing), time.Now()
		var sender sync.WaitGroup
		sender.Go(func() {
			b.send(ctx, func(verify.Kind, []byte) error {
				times = append(times, time.Since(began))
				return nil
			}, func() progress { return current(time.Since(began)) })
		})
		for ; time.Since(began) < d; time.Sleep(10 * time.Millisecond) {
			b.request()
		}
		stop()
		sender.Wait()
	})
	return times
}

func TestALaggingLearnerSendsOneNonce(t *testing.T) {
	behind := func(time.Duration) progress { return progress{lag: time.Minute} }
	if times := sentDuring(t, longestCatchUp-time.Second, true, behind); len(times) != 1 {
		t.Errorf("it sent at %v", times)
	}
	if times := sentDuring(t, longestCatchUp+time.Second, true, behind); len(times) != 2 {
		t.Errorf("with a clock that may be wrong, it sent at %v", times)
	}
}

func TestANonceIsRepeatedOnceTheLogHasPassedItsPlace(t *testing.T) {
	const lag = 3 * time.Second
	times := sentDuring(t, lag+barrierResend, true, func(time.Duration) progress { return progress{lag: lag} })
	if len(times) != 2 || times[1] < lag {
		t.Errorf("it sent at %v", times)
	}
}

func TestACutOffLearnerBacksOffAndAVoterDoesNot(t *testing.T) {
	const cutOff = time.Minute
	until := func(since time.Duration) progress {
		if since >= cutOff {
			return progress{lag: 2 * longLag}
		}
		return progress{lag: 2*longLag + since, quiet: 2*longLag + since}
	}
	one, other := sentDuring(t, cutOff, true, until), sentDuring(t, cutOff, true, until)
	if most := int(cutOff/(longestResend/2)) + 4; len(one) > most || slices.Equal(one, other) {
		t.Errorf("two learners sent at %v and %v", one, other)
	}
	if times := sentDuring(t, cutOff, false, until); len(times) < maxBarriers+int(cutOff/(2*barrierResend)) {
		t.Errorf("a voter sent %d times", len(times))
	}
}

func TestAReadWaitsOnlyOnALearnerThatWillSoonBeCurrent(t *testing.T) {
	const most = 5 * time.Second
	for name, c := range map[string]struct {
		lag, clockAhead     time.Duration
		gain                time.Duration // on the log, for each unit of time
		started, wasCurrent bool
		want                error
	}{
		"current":              {want: context.DeadlineExceeded},
		"briefly behind":       {lag: 2 * longLag, wasCurrent: true, want: context.DeadlineExceeded},
		"steadily behind":      {lag: 2 * longLag, want: ErrTooStale},
		"far behind":           {lag: time.Minute, want: ErrTooStale},
		"catching up slowly":   {lag: time.Minute, gain: 2, want: ErrTooStale},
		"catching up in time":  {lag: time.Minute, gain: 20, want: context.DeadlineExceeded},
		"only just started":    {lag: time.Minute, started: true, want: context.DeadlineExceeded},
		"with its clock ahead": {clockAhead: time.Hour, want: context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, began := new(Replica), time.Now()
			if r.openedAt = began.Add(-time.Hour); c.started {
				r.openedAt = began
			}
			if c.wasCurrent {
				r.currentAt.Store(int64(time.Hour))
			}
			follow := func() {
				defer r.noteCurrent()
				lag := max(0, c.lag-c.gain*time.Since(began))
				if c.wasCurrent && time.Since(began) > 2*time.Second {
					lag = 0
				}
				r.view.Store(&View{Time: time.Now().Add(-lag - c.clockAhead).UnixMilli(), received: time.Now()})
			}
			follow()
			r.compareClocks(barrier{chosen: began.Add(-c.lag), sentAt: began.Add(-c.lag)}, r.View())
			ctx, cancel := r.Await(t.Context(), most)
			defer cancel()
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				follow()
			}
			if err := context.Cause(ctx); !errors.Is(err, c.want) || errors.Is(err, ErrTooStale) && time.Since(began) > 2*laggardsPatience {
				t.Errorf("%s: got %v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestOnlyALearnerThatIsFarBehindAndServesPutsOffItsStateHash(t *testing.T) {
	for name, c := range map[string]struct {
		lag, want       time.Duration
		voter, unproved bool
	}{
		"briefly behind":             {lag: 6 * time.Second, want: time.Second / 2},
		"far behind":                 {lag: 12 * time.Second, want: 3 * time.Second},
		"an hour behind":             {lag: time.Hour, want: 8 * time.Second},
		"a voter":                    {lag: time.Hour, voter: true, want: time.Second / 2},
		"with no hash compared, yet": {lag: time.Hour, unproved: true, want: time.Second / 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &instance{r: &Replica{cfg: Config{CheckpointEvery: time.Second, Voter: c.voter}}, continuity: continuity{known: make(chan struct{})}}
			s.r.view.Store(&View{Time: time.Now().Add(-c.lag).UnixMilli(), received: time.Now()})
			if !c.unproved {
				close(s.continuity.known)
			}
			if got := s.hashPause(); got != c.want {
				t.Errorf("%s: it pauses for %v", name, got)
			}
		})
	}
}

func TestARepeatedNonceDoesNotMakeLagPassForAWrongClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag = 15 * time.Second
		r, chosen := &Replica{barriers: newBarriers(true)}, time.Now().Add(-lag)
		r.view.Store(&View{Time: chosen.UnixMilli(), received: time.Now()})
		r.compareClocks(barrier{chosen: chosen, sentAt: chosen.Add(longestCatchUp)}, r.View())
		if got := r.progress().lag; got != lag || r.barriers.pending() {
			t.Errorf("it takes its lag for %v, or asks again", got)
		}
		r.compareClocks(barrier{chosen: chosen.Add(lag / 2), sentAt: chosen.Add(lag)}, r.View())
		if got := r.progress().lag; got != lag/2 || !r.barriers.pending() {
			t.Errorf("with its clock ahead, it takes its lag for %v, or does not ask again", got)
		}
	})
}
