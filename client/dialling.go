package client

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

// A handshake costs each end as much as a hundred commands, and a crowd all dials at once. So dials are spread out.
const (
	minRedial = margin
	// A client that has no voter left tries at least this often. If the voter is busy, each other one that works makes that patienceGain times as long.
	maxRedial    = pingInterval / 2
	patienceGain = 4
	// A process's clients together have dialsPerCore turns at each seat, which last dialTurn. That takes about a tenth of each core.
	dialsPerCore, dialTurn = 3, 20 * time.Millisecond
)

// dialTurns is shared by the clients of one [Trust].
type dialTurns struct {
	seats   [verify.Seats]chan struct{}
	failing [verify.Seats]atomic.Bool // the last dial did, so a few clients can find out for all when that ends
}

func (d *dialTurns) init() {
	for i := range d.seats {
		d.seats[i] = make(chan struct{}, dialsPerCore*runtime.GOMAXPROCS(0))
	}
}

// wait reports whether the turn came before ctx ended.
func (d *dialTurns) wait(ctx context.Context, place int) bool {
	select {
	case d.seats[place] <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	// All other work that is ready goes first, while this turn is held. So a process that lacks time dials more slowly,
	// and does not starve the connections that it has until they too must be dialled again.
	runtime.Gosched()
	turn := dialTurn
	if d.failing[place].Load() {
		turn *= 10
	}
	go func() {
		wait.Sleep(ctx, turn)
		<-d.seats[place]
	}()
	return true
}

// redial is the time between one client's dials of a seat.
type redial struct{ pause time.Duration }

// next returns the wait after an attempt, given how many other voters take commands. A voter that is down is soon tried
// again, which costs little. One that is busy is left to those who need it more.
func (r *redial) next(lasted, busy bool, others int) time.Duration {
	shortest, longest := minRedial, maxRedial
	for i := 0; busy && i < others; i++ {
		shortest, longest = longest, longest*patienceGain
	}
	if r.pause = min(max(2*r.pause, shortest), longest); lasted {
		r.pause = minRedial
	}
	spread := r.pause / 2
	if others == verify.Seats-1 { // there is no hurry
		spread = max(r.pause, pingInterval)
	}
	return r.pause/2 + rand.N(spread) //nolint:gosec // only spreads out the dials
}
