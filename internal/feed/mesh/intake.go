package mesh

import "time"

// A learner that lags by loggedLag says why every logTime.
const (
	loggedLag = 500 * time.Millisecond
	logTime   = 5 * time.Second
)

// intake is the bytes that have come in each way since a time, when the log had a size.
type intake struct {
	stripes, repairs, ranges int
	since                    time.Duration
	size                     uint64
}

// logLag shows whether a learner that is behind gets too little, wastes what it gets, or is slow to apply it. The caller holds mu.
func (l *learner) logLag(now time.Duration) {
	in, lag := l.intake, l.ownReport().Lag
	if now-in.since < logTime {
		return
	}
	l.intake = intake{since: now, size: l.held.Size}
	if lag < loggedLag || l.held.Size == in.size {
		return
	}
	perSecond := func(count int) int { return int(float64(count) / (now - in.since).Seconds()) }
	s := l.policy.Status()
	l.cfg.Logger.Info("behind the log", "lag", lag.Round(time.Millisecond), "entries_per_s", perSecond(int(l.held.Size-in.size)),
		"stripes_kb_s", perSecond(in.stripes/1000), "repairs_kb_s", perSecond(in.repairs/1000), "ranges_kb_s", perSecond(in.ranges/1000),
		"waiting_blocks", len(l.parcels), "delay", l.policy.Delay().Round(time.Millisecond), "muted", s.Muted,
		"idle_percent", int(100*l.room), "late_stripes", s.Late.Len(), "children", l.position.Children)
}
