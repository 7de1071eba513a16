package window

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tally/internal/stage"
)

const (
	ms      = time.Millisecond
	cost    = 1250
	largest = 24 << 20 // what a million commands a second need; a voter gives half of it
)

// cluster is three lanes behind one bottleneck, with their clients, in steps of a millisecond.
type cluster struct {
	capacity float64 // commands a second
	cost     int
	extra    time.Duration // on every lane's way
	sync     time.Duration // if set, the bottleneck takes all that waits at once, as a disk does, for this much more
	links    int           // if set, each lane's links take only so many commands in a step
	jitter   time.Duration
	hosts    []host // a command visits each in turn, the first of them for the bottleneck
	random   *rand.Rand

	now    time.Duration
	freeAt time.Duration // when the bottleneck takes more
	queue  []*group      // for it
	index  uint64
	lanes  [3]lane
	seen   result
}

type lane struct {
	Window
	way               time.Duration
	part              float64 // of the load
	owed              float64
	allowed           int
	waiting           []group
	flights           []*group
	queued            int // commands in waiting
	inLane            int
	servedAt, latency time.Duration
	receipts          int // that have not paid for a new command
}

// group is commands that travel together.
type group struct {
	came, sent, way time.Duration
	done            time.Duration // zero while it waits for the bottleneck
	count           int
	index           uint64
}

// host stands still now and then.
type host struct{ pauses [][2]time.Duration }

// newCluster has the reference triangle's shape: one lane's way is longer than the other two's.
func newCluster(seed uint64, capacity int, way time.Duration) *cluster {
	c := &cluster{capacity: float64(capacity), cost: cost, random: rand.New(rand.NewPCG(seed, 1))}
	c.now = time.Hour + time.Duration(c.random.IntN(8000))*ms
	for i, way := range []time.Duration{way, way, way + min(way*3/4, 10*ms)} {
		c.lanes[i] = lane{Window: New(largest), way: way, part: 1.0 / 3}
	}
	return c
}

// withhold stops each of some hosts for a fifth of the next minute, 5 to 30 ms at a time.
func (c *cluster) withhold(hosts int) {
	c.hosts = make([]host, hosts)
	for i := range c.hosts {
		for at := c.now; at < c.now+time.Minute; {
			from := at + time.Duration(c.random.ExpFloat64()*float64(70*ms))
			at = from + time.Duration(5+c.random.IntN(26))*ms
			c.hosts[i].pauses = append(c.hosts[i].pauses, [2]time.Duration{from, at})
		}
	}
}

// finish is when some work ends that is ready at a time.
func (h *host) finish(at, work, now time.Duration) time.Duration {
	for len(h.pauses) > 0 && h.pauses[0][1] < now {
		h.pauses = h.pauses[1:]
	}
	for _, p := range h.pauses {
		if p[0] > at+work {
			break
		}
		if p[1] > at {
			at, work = p[1], work-max(p[0]-at, 0)
		}
	}
	return at + work
}

// stall stops the log for a while, as a change of leader does.
func (c *cluster) stall(d time.Duration) { c.freeAt = max(c.freeAt, c.now) + d }

type result struct {
	used     float64 // of the capacity
	saved    [3]int
	refused  int
	waited   int // commands that did not enter their lane at once
	slowest  time.Duration
	longest  time.Duration // that a command was in its lane
	times    *stage.Times
	p99, all time.Duration // in the lanes, and with the wait for them
}

func (r result) String() string {
	return fmt.Sprintf("%.1f%% of the capacity was used, in shares of %v; %d commands were refused and %d waited; p99 was %v in the lanes and %v in all",
		100*r.used, r.saved, r.refused, r.waited, r.p99.Round(ms), r.all.Round(ms))
}

// run offers a multiple of the capacity.
func (c *cluster) run(load float64, d time.Duration) result {
	c.seen = result{times: new(stage.Times)}
	for end := c.now + d; c.now < end; c.now += ms {
		for i := range c.lanes {
			c.answer(i)
			c.offer(&c.lanes[i], load)
			c.send(&c.lanes[i])
		}
		c.serve()
	}
	r, times := c.seen, c.seen.times.Read()
	r.used = float64(r.saved[0]+r.saved[1]+r.saved[2]) / c.capacity / d.Seconds()
	r.p99, r.all = times[stage.Agreement].Quantile(0.99), times[stage.Total].Quantile(0.99)
	return r
}

func (c *cluster) answer(i int) {
	l := &c.lanes[i]
	for ; len(l.flights) > 0 && l.flights[0].done != 0 && l.flights[0].done <= c.now; l.flights = l.flights[1:] {
		g := l.flights[0]
		l.inLane, l.servedAt, l.receipts = l.inLane-g.count, c.now, min(l.receipts+g.count, (l.queued+l.inLane)/4)
		l.latency += (c.now - g.came - l.latency) / 8
		l.Observe(Answer{g.sent, c.now, g.count * c.cost, g.count, g.index, l.inLane * c.cost, l.queued * c.cost})
		c.seen.saved[i], c.seen.slowest = c.seen.saved[i]+g.count, max(c.seen.slowest, c.now-g.came)
		c.seen.longest = max(c.seen.longest, c.now-g.sent)
		c.seen.times.Observe(stage.Agreement, c.now-g.sent, g.count)
		c.seen.times.Observe(stage.Total, c.now-g.came, g.count)
	}
	if l.inLane+l.queued == 0 {
		l.Idle(c.now)
	}
}

// offer refuses commands as clients do: once their backlog is half over their credit and 100 ms old, although receipts
// keep coming, they take one new command for two receipts.
func (c *cluster) offer(l *lane, load float64) {
	l.owed += load * c.capacity * l.part / 1000
	count := int(l.owed)
	l.owed -= float64(count)
	if l.queued > 0 && (l.queued+l.inLane)*c.cost > l.Credit()*3/2 && c.now-l.waiting[0].came > 100*ms && c.now-l.servedAt < max(150*ms, l.latency) {
		taken := min(count, l.receipts/2)
		count, l.receipts, c.seen.refused = taken, l.receipts-2*taken, c.seen.refused+count-taken
	}
	if count > 0 {
		l.waiting, l.queued = append(l.waiting, group{came: c.now, count: count}), l.queued+count
	}
}

func (c *cluster) send(l *lane) {
	l.allowed = min(l.allowed+l.Pace(ms), l.Pace(2*ms))
	for sent := 0; len(l.waiting) > 0; {
		g, room := l.waiting[0], (l.Limit()+c.cost-1)/c.cost-l.inLane
		if c.links > 0 && room > c.links-sent {
			if room = c.links - sent; room == 0 {
				l.HeldByLinks(c.now)
			}
		}
		if g.came < c.now || g.count > room {
			g.count = min(g.count, room, (l.allowed+c.cost-1)/c.cost)
			if g.count <= 0 {
				return
			}
			l.allowed, c.seen.waited = l.allowed-g.count*c.cost, c.seen.waited+g.count
		}
		if l.waiting[0].count -= g.count; l.waiting[0].count == 0 {
			l.waiting = l.waiting[1:]
		}
		c.index, sent = c.index+uint64(g.count), sent+g.count
		g.sent, g.way, g.index, c.queue = c.now, l.way, c.index, append(c.queue, &g)
		l.flights, l.queued, l.inLane = append(l.flights, &g), l.queued-g.count, l.inLane+g.count
	}
}

// serve has the bottleneck work for a step, and so fixes when those commands are saved.
func (c *cluster) serve() {
	for len(c.queue) > 0 && c.freeAt < c.now+ms {
		taken, count := c.queue[:1], 0
		if c.sync > 0 {
			taken = c.queue
		}
		for _, g := range taken {
			count += g.count
		}
		work, from := c.sync+time.Duration(float64(count)/c.capacity*float64(time.Second)), max(c.freeAt, c.now)
		if c.freeAt, c.queue = from+work, c.queue[len(taken):]; c.hosts != nil {
			c.freeAt = c.hosts[0].finish(from, work, c.now)
		}
		for _, g := range taken {
			g.done = c.travel(c.freeAt, g.way+c.extra+time.Duration(c.random.Float64()*float64(c.jitter)))
		}
	}
}

func (c *cluster) travel(at, way time.Duration) time.Duration {
	if c.hosts == nil {
		return at + way
	}
	for i := 1; i < len(c.hosts); i++ {
		at = c.hosts[i].finish(at+way/time.Duration(len(c.hosts)-1), 0, c.now)
	}
	return at
}
