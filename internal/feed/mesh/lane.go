package mesh

import (
	"os"
	"slices"
	"strconv"
	"time"

	udp "tally/internal/net/link"
	"tally/internal/net/transport"
)

// A link's chunks can travel on further connections, its lanes, in turn. One TCP connection halves its rate at every
// lost packet, so across 30 ms with one packet in a thousand lost it carries less than one stripe of a busy log.
const (
	// laneRate is what a lane is asked to carry, in bytes a second: a third of what TCP does on such a path.
	laneRate = 640 << 10
	// mostLanes are enough for one link to carry the whole of a log at 40 MB/s.
	mostLanes = 64
	// Lanes are added when, for laneTime, a link's chunks have come laneDelay later on average than its quickest do.
	// A link that loses nothing needs none.
	laneTime  = 250 * time.Millisecond
	laneDelay = 20 * time.Millisecond
)

var (
	experiment = os.Getenv("TALLY_LANES")
	endpoint   = udp.NewEndpoint()
)

// gauge measures a link's chunks at the end that called.
type gauge struct {
	since    time.Duration
	bytes    int
	count    time.Duration
	delays   time.Duration
	quickest time.Duration // from sealing to arrival, on unrelated clocks
	sealer   int           // plus one
	lanes    int           // open, or being opened
}

// measure notes a pushed chunk, and opens more lanes if they would help. The caller holds mu.
func (l *learner) measure(now time.Duration, k *link, m chunk) {
	g, delay := &k.gauge, now-time.Duration(m.Sent)*time.Microsecond
	if g.sealer != int(m.Seat)+1 || delay < g.quickest {
		g.sealer, g.quickest = int(m.Seat)+1, delay
	}
	g.bytes, g.count, g.delays = g.bytes+len(m.Bytes), g.count+1, g.delays+delay-g.quickest
	if now-g.since < laneTime {
		return
	}
	// A link that is short of lanes shows less than the rate that it needs, so this goes on growing while it is late.
	wanted := min(mostLanes, int(float64(g.bytes)/(now-g.since).Seconds()/laneRate))
	late := g.delays/g.count > laneDelay
	switch experiment {
	case "none":
		wanted = 0
	case "udp":
		wanted, late = min(wanted, 1), true
	case "tcp-always":
		late = true
	}
	for ; late && g.lanes < wanted; g.lanes++ {
		l.tasks.Go(func() { l.openLane(k) })
	}
	g.since, g.bytes, g.count, g.delays = now, 0, 0, 0
}

// openLane lasts as long as its link. A lane that fails takes the link with it, since chunks may have been lost in it.
func (l *learner) openLane(k *link) {
	conn, err := l.cfg.Dial(k.ctx, k.called, transport.Mesh)
	if err != nil {
		return
	}
	lane, err := l.open(k.ctx, conn, k.called, k.token)
	if err != nil {
		return
	}
	defer k.close()
	err = lane.listen(func(_ *link, m message) error {
		switch m.(type) {
		case chunk, handover, holding:
			return l.handle(k, m)
		}
		return unexpected(m)
	})
	k.fail(err)
}

// serveLane joins a connection to the link that its hello names.
func (n *Node) serveLane(lane *link) {
	var main *link
	n.step(func(time.Duration) {
		if at := slices.IndexFunc(n.callers, func(l *link) bool { return l.Token == lane.Token && l.name() == lane.name() }); at >= 0 {
			main = n.callers[at]
		}
	})
	if main == nil || !main.addLane(lane) {
		lane.close()
		return
	}
	_ = lane.listen(func(_ *link, m message) error { return unexpected(m) }) // Only its end matters.
	main.close()
}

func (l *link) addLane(lane *link) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.lanes) == mostLanes {
		return false
	}
	l.lanes = append(l.lanes, lane)
	return true
}

// nextLane is the connection whose turn it is.
func (l *link) nextLane() *link {
	l.mu.Lock()
	defer l.mu.Unlock()
	if experiment == "udp" && len(l.lanes) > 0 {
		if l.lanes[0].conn.Conn.(*udp.Conn).Works() {
			return l.lanes[0]
		}
		return l
	}
	l.turn = (l.turn + 1) % (len(l.lanes) + 1)
	if l.turn > 0 {
		return l.lanes[l.turn-1]
	}
	return l
}

func (l *link) upgrade() (err error) {
	rate, _ := strconv.ParseFloat(os.Getenv("TALLY_RATE"), 64)
	var c *udp.Conn
	if l.called == "" {
		c, err = endpoint.Dial(l.conn, udp.Options{Rate: rate})
	} else {
		c, err = udp.NewEndpoint().Accept(l.conn, udp.Options{})
	}
	if err == nil {
		l.conn = &transport.Conn{Conn: c, Peer: l.conn.Peer}
		l.reader.Reset(c)
	}
	return err
}
