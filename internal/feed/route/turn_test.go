package route

import (
	"slices"
	"testing"
	"time"

	"tally/internal/feed/stripe"
)

// council is three voters' turns, with notices that take a time and a log that grows every millisecond.
type council struct {
	now       time.Duration
	turns     [3]Turn
	sealing   [3]bool
	down      [3]bool
	cut       [3][3]bool
	heads     [3]uint8
	delay     time.Duration
	mail      map[time.Duration][]func()
	takeovers int
	signs     bool // the sealer is in the quorum
}

func newCouncil(delay time.Duration) *council {
	c := &council{delay: delay, heads: [3]uint8{20, 20, 20}, mail: map[time.Duration][]func(){}}
	c.run(3 * time.Second)
	return c
}

func (c *council) log() Holding { return Holding{Size: uint64(c.now / ms), Time: int64(c.now / ms)} }

func (c *council) send(from int, n Notice) {
	for to := range c.turns {
		if to != from && to != int(n.Seat) && !c.cut[from][to] {
			c.mail[c.now+c.delay] = append(c.mail[c.now+c.delay], func() {
				if !c.down[to] && c.turns[to].Hear(c.now, n, c.log()) {
					c.send(to, n)
				}
			})
		}
	}
}

func (c *council) run(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.now += ms
		for _, deliver := range c.mail[c.now] {
			deliver()
		}
		for seat := range c.turns {
			was := c.sealing[seat]
			c.sealing[seat] = false
			if c.down[seat] {
				continue
			}
			c.sealing[seat], _ = c.turns[seat].Look(c.now, uint8(seat), c.log(), c.heads[seat], c.signs)
			if c.sealing[seat] && !was {
				c.takeovers++
			}
			if c.sealing[seat] && (!was || c.now%(16*ms) == 0) {
				c.send(seat, c.turns[seat].Announce(Notice{Size: c.log().Size, Time: c.log().Time, Period: 16 * ms, Heads: c.heads[seat]}))
			}
		}
	}
}

// sealer is the one voter that seals, and goes on doing so.
func (c *council) sealer(t *testing.T) int {
	t.Helper()
	before := c.takeovers
	c.run(3 * time.Second)
	seat := slices.Index(c.sealing[:], true)
	if seat < 0 || slices.Contains(c.sealing[seat+1:], true) || c.takeovers != before {
		t.Fatalf("sealing: %v, after %d more takeovers", c.sealing, c.takeovers-before)
	}
	return seat
}

func TestOneVoterSealsAndTheNextTakesOver(t *testing.T) {
	c := newCouncil(14 * ms)
	first := c.sealer(t)
	c.down[first] = true
	c.run(70 * ms)
	if !c.sealing[(first+1)%3] {
		t.Errorf("70 ms after seat %d stopped, these seal: %v", first, c.sealing)
	}
	c.run(time.Second)
	c.down[first] = false
	c.run(50 * ms)
	if c.sealer(t) != (first+1)%3 {
		t.Errorf("after seat %d has woken, these seal: %v", first, c.sealing)
	}
}

func TestACutLinkBetweenVotersLeavesOneSealer(t *testing.T) {
	c := newCouncil(14 * ms)
	first := c.sealer(t)
	c.cut[first][(first+1)%3], c.cut[(first+1)%3][first] = true, true
	c.run(time.Second)
	c.sealer(t)
}

func TestFarVotersSettleOnOne(t *testing.T) { newCouncil(150 * ms).sealer(t) }

func TestASealerThatTheLearnersCannotReachIsReplaced(t *testing.T) {
	c := newCouncil(14 * ms)
	first := c.sealer(t)
	c.heads[first] = 0
	c.run(time.Second)
	if c.sealer(t) == first {
		t.Error("it goes on sealing for nobody")
	}
}

func TestAHelperThatIsLateLosesItsStripes(t *testing.T) {
	var h Helper
	now, block := time.Second, int64(0)
	give := func() stripe.Set {
		now, block = now+16*ms, block+1
		return h.Give(now, Share{Block: block, Stripes: 0b111})
	}
	for range trustAfter {
		if stripes := give(); stripes != 0 || h.Overdue(now) != nil {
			t.Fatalf("an untried helper was given %b", stripes)
		}
		h.Done(block, 0b110)
	}
	if first, second := give(), give(); first != 0b110 || second != first {
		t.Fatalf("it was given %b and %b, and not the stripes whose heads it hears", first, second)
	}
	if back := h.Overdue(now + shareTime); len(back) != 2 || back[1].Stripes != 0b110 || give() != 0 {
		t.Errorf("the sealer took back %+v", back)
	}
}

func TestOneVoterKeepsSealingHoweverManyHeadsThereAre(t *testing.T) {
	for _, heads := range []uint8{127, 128, 140, 255} {
		c := newCouncil(14 * ms)
		c.heads = [3]uint8{heads, heads, heads}
		c.run(time.Second)
		before := c.takeovers
		if c.run(10 * time.Second); c.takeovers != before {
			t.Errorf("with %d heads the sealer changed %d times", heads, c.takeovers-before)
		}
	}
}

func TestASealerThatStillSignsKeepsItsTurnThroughAQueueButNotThroughSilence(t *testing.T) {
	t.Parallel()
	c := newCouncil(14 * ms)
	sealer, before := slices.Index(c.sealing[:], true), c.takeovers
	c.signs, c.delay = true, 200*ms
	if c.run(time.Second); c.takeovers != before {
		t.Fatalf("late notices brought %d takeovers", c.takeovers-before)
	}
	c.delay = 14 * ms
	c.run(time.Second)
	c.down[sealer] = true
	if c.run(350 * ms); !c.sealing[(sealer+1)%3] {
		t.Errorf("after its notices have ended, the sealers are %v", c.sealing)
	}
}
