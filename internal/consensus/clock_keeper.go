package consensus

import "time"

// Two clocks that are wrong from their voters' starts, or for longer than StepDoubt, make the median wrong.
// But a clock that showed log time and has run on since knows how much time has passed. So it keeps log time, against both.
const (
	maxOverKeeper = maxStepAhead + maxStepBack
	// keeperWait is how long two voters that have just met wait to hear of a keeper, before they let log time leap.
	keeperWait = 3 * time.Second
	// keepsMark is added to a keeper's round trip to itself, which no release reads.
	keepsMark = time.Nanosecond
)

// keeping has times as clocks does.
type keeping struct {
	matched int64 // this voter's clock, when it last showed a new tail's time; zero if it never has
	time    int64 // that of a keeper which the other clocks have left, or zero
	seat    int   // that keeper's
	met     bool  // a peer is heard, since metAt
	metAt   time.Duration
}

// matchTail is given the time of a tail that is new since this voter's start.
func (c *Core) matchTail(tailTime int64) {
	if follows(c.now.Wall, tailTime) {
		c.clocks.keeping.matched = c.clocks.own
	}
}

func (c *Core) keepsTime() bool {
	matched := c.clocks.keeping.matched
	return matched != 0 && follows(c.clocks.own, matched)
}

func (c *Core) isKeeper(seat int) bool {
	if seat == c.me {
		return c.keepsTime()
	}
	return c.peers[seat].status.RoundTrips[seat]%far == keepsMark
}

// isLeft says that a clock is far behind the median, and not behind log time.
func (c *Core) isLeft(wall, median int64) bool {
	return median > wall+maxOverKeeper && wall >= c.base.tail.Time-maxStepBack
}

// followKeeper notes the clock of a keeper that the others are far ahead of. That runs on while the keeper is unheard or starts again.
func (c *Core) followKeeper() {
	k, median, uptime := &c.clocks.keeping, c.medianTime(), c.now.uptime()
	if !k.met {
		k.metAt = c.now.Mono
	}
	if k.met = median != 0; !k.met {
		return
	}
	if wall := c.heardClock(k.seat); wall != 0 && !follows(wall, k.time+uptime) || c.heardClocks()[0] != 0 && !c.isLeft(k.time+uptime, median) {
		k.time = 0
	}
	for seat := range seats {
		if wall := c.heardClock(seat); wall != 0 && c.isLeft(wall, median) && c.isKeeper(seat) {
			k.time, k.seat = wall-uptime, seat
		}
	}
	for seat := range seats {
		if wall := c.heardClock(seat); wall != 0 && follows(wall, median) && c.isKeeper(seat) { // The other has been paused with its clocks.
			k.time = 0
		}
	}
}

// currentTime is the median, unless a keeper disputes that or may be about to. It is 0 if it is not known.
func (c *Core) currentTime() int64 {
	c.followKeeper() // A status may have come since the last flush.
	k, median := &c.clocks.keeping, c.medianTime()
	switch {
	case k.time != 0 && c.isLeft(k.time+c.now.uptime(), median):
		return k.time + c.now.uptime()
	case median > c.base.tail.Time+maxOverKeeper && c.since(k.metAt) < keeperWait && c.base.tail.Time != 0 && !c.keepsTime() && c.heardClocks()[0] == 0:
		return 0
	}
	return median
}
