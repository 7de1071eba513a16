package voter

import (
	"context"
	"fmt"
	"time"

	"tally/internal/base/wait"
	"tally/internal/net/link"
	"tally/internal/net/transport"
)

// Fallback is why a link is on TCP.
type Fallback string

// The reasons for TCP.
const (
	FallbackDown    Fallback = "the other voter does not answer"
	FallbackProxy   Fallback = "this voter has a proxy"
	FallbackChosen  Fallback = "this voter was started with --tcp-only"
	FallbackBlocked Fallback = "UDP does not get through"
)

// LinkStatus describes what this voter sends to another seat. Over TCP only Backlog, Rate and Congested are set.
type LinkStatus struct {
	link.Status
	Fallback Fallback // empty over UDP
	Address  string   // where it is dialled
}

// Links describes the link to each other seat, by its name. It is cheap enough to call every few milliseconds.
func (v *Voter) Links() map[string]LinkStatus {
	v.links.mu.Lock()
	defer v.links.mu.Unlock()
	all := make(map[string]LinkStatus, len(v.links.out))
	for _, l := range v.links.out {
		s := l.status()
		s.Address = l.where.address()
		all[l.seatName()] = s
	}
	return all
}

func (l *peerLink) status() (s LinkStatus) {
	if conn := l.working(); conn != nil {
		s.Status = conn.Status()
		s.Backlog += l.udp.queued()
		return s
	}
	p := l.tcp[l.current.Load()]
	conn, up := p.connected().(*transport.Conn)
	switch {
	case !up:
		return LinkStatus{Fallback: FallbackDown}
	case l.cfg.TCPOnly:
		s.Fallback = FallbackChosen
	case !l.cfg.Transport.Direct():
		s.Fallback = FallbackProxy
	default:
		s.Fallback = FallbackBlocked
	}
	sending := conn.Sending()
	s.Backlog, s.Rate, s.Congested = sending.Unsent+p.queued(), sending.Rate, sending.Unsent > 0
	return s
}

// fallbackAlarmAfter outlasts linkSilence, so that a peer that is simply gone does not raise this alarm too.
const fallbackAlarmAfter = 2 * linkSilence

// keepAlarm raises an alarm while the link stays on TCP for a reason that an operator can mend.
func (l *peerLink) keepAlarm(ctx context.Context) {
	for l.seatName() == "" && ctx.Err() == nil {
		wait.Tick(ctx, ackEvery)
	}
	code := "link_on_tcp_" + l.seatName()
	defer l.cfg.Alarms.Clear(code)
	actions := map[Fallback]string{
		FallbackProxy:   "Let the voters reach each other directly, and take `proxy` out of this voter's settings.",
		FallbackBlocked: "Let UDP reach that voter's port from the other voters, and let its answers back.",
	}
	since := time.Now()
	for ctx.Err() == nil {
		switch reason := l.status().Fallback; {
		case actions[reason] == "":
			since = time.Now()
			l.cfg.Alarms.Clear(code)
		case time.Since(since) >= fallbackAlarmAfter:
			l.cfg.Alarms.Raise(code, fmt.Sprintf("the link to seat %s at %s is on TCP, where each lost packet delays commands: %s", l.seatName(), l.seat.Address, reason), actions[reason])
		}
		wait.Tick(ctx, ackEvery)
	}
}
