package tcp

import "time"

const (
	// A connection is looked at only after this many bytes and this much time, so a light one costs nothing.
	lookBytes, lookEvery = 32 << 10, 10 * time.Millisecond

	// lease is how long BBR is kept for. It ends before the pause that BBR makes after ten seconds.
	lease = 8 * time.Second
	// queued is a wait on the path that may be a queue.
	queued = 4 * time.Millisecond
	// A wait of up to jittery, or a quarter of the round trip, may also be jitter. It is taken for that while one packet in
	// seldom or more is resent, which holds CUBIC to a crawl, but not one in overrun, as when BBR overflows a short queue.
	jittery         = 20 * time.Millisecond
	seldom, overrun = 2000, 20
	// Those shares are of about the last recentPackets.
	recentPackets = 10_000
	// queueLimit is how long BBR may keep a queue standing.
	queueLimit = time.Second
	// nearby is a round trip so short that CUBIC makes up for any likely loss.
	nearby = time.Millisecond
	// A paced connection that resends one packet in crowded is on a link too narrow for it, and is left to BBR.
	crowded = 50
	// One with room is renewed every pacedLease. That triples its pace, so its bursts take less time and fewer wake-ups.
	pacedLease = time.Second
)

// Steering chooses one connection's congestion control. CUBIC takes each loss for congestion, so over a long path
// that loses one packet in a thousand it carries 2 MB/s. BBR does not, but it pauses every ten seconds and crowds out
// other flows on a full link. So a connection is moved to BBR only while it is held back by losses that come with no queue.
//
// The zero value is ready to use. It is not safe for concurrent use.
type Steering struct {
	paced    bool
	written  int
	lookedAt time.Time
	sent     uint32
	resent   uint32
	recent   struct{ sent, resent float64 }

	usual            string // the congestion control to go back to; empty unless it is on BBR
	refused          bool   // the host does not allow BBR
	leasedAt, lostAt time.Time
	leased           reading   // at leasedAt
	clearAt          time.Time // when it last had no queue
}

// reading is what the kernel knows of a connection.
type reading struct {
	sent, resent   uint32 // packets, since it began
	unsent         int
	trip, quickest time.Duration
}

type move int

const (
	stay move = iota
	toBBR
	toUsual
	renew
)

// due counts bytes that are about to be written, and says whether it is time for a look.
func (s *Steering) due(bytes int) bool {
	s.written += bytes
	if s.refused || s.written < lookBytes || time.Since(s.lookedAt) < lookEvery {
		return false
	}
	s.written, s.lookedAt = 0, time.Now()
	return true
}

func (s *Steering) decide(now time.Time, r reading) move {
	if s.paced {
		return s.decidePaced(now, r)
	}
	lost, clear := r.resent != s.resent, s.unqueued(r)
	s.sent, s.resent = r.sent, r.resent
	if lost {
		s.lostAt = now
	}
	if clear {
		s.clearAt = now
	}
	expired := now.Sub(s.leasedAt) > lease
	switch {
	case s.usual == "" && clear && r.unsent > 0 && r.quickest > nearby && now.Sub(s.lostAt) < 4*r.trip:
		s.leasedAt = now
		return toBBR
	case s.usual == "":
		return stay
	case now.Sub(s.clearAt) > queueLimit, expired && now.Sub(s.lostAt) > lease/2:
		return toUsual
	case expired:
		s.leasedAt = now
		return renew
	}
	return stay
}

// unqueued counts the packets since the last look, and reports whether the path seems to have no queue.
// A round trip does not tell a short queue from jitter, so the losses decide.
func (s *Steering) unqueued(r reading) bool {
	recent := &s.recent
	recent.sent, recent.resent = recent.sent+float64(r.sent-s.sent), recent.resent+float64(r.resent-s.resent)
	if recent.sent > recentPackets {
		recent.sent, recent.resent = recentPackets, recent.resent*recentPackets/recent.sent
	}
	wait := r.trip - r.quickest
	return wait < queued || wait < max(jittery, r.quickest/4) && recent.resent*seldom > recent.sent && recent.resent*overrun < recent.sent
}

// decidePaced differs in two ways. A steady stream never fills its path, so its longer round trips are no sign of congestion.
// And BBR leaves its first phase when a loss has made the stream wait, and then sends no faster than the stream does,
// which never clears that wait. A renewal starts it afresh.
func (s *Steering) decidePaced(now time.Time, r reading) move {
	lost, calm := r.resent != s.resent, now.Sub(s.lostAt)
	s.resent = r.resent
	if lost {
		s.lostAt = now
	}
	roomy := r.trip < 2*r.quickest+queued && (r.resent-s.leased.resent)*crowded < r.sent-s.leased.sent
	m := stay
	switch age := now.Sub(s.leasedAt); {
	case s.usual == "":
		if r.quickest > nearby && (lost && calm < time.Second || r.unsent > 0 && now.Sub(s.lostAt) < 4*r.trip) {
			m = toBBR
		}
	case now.Sub(s.lostAt) > lease/4:
		m = toUsual
	case age > lease, roomy && (age > pacedLease || r.unsent > 0 && age > 4*r.trip):
		m = renew
	}
	if m != stay {
		s.leasedAt, s.leased = now, r
	}
	return m
}
