package transport

import (
	"context"
	"maps"
	"sync"
	"time"
)

const (
	// An HTTP/2 caller is pinged once it has sent nothing for pingAfter, so one that is there and reads is heard within silentAfter.
	pingAfter   = 30 * time.Second
	silentAfter = 45 * time.Second
	never       = 100 * 365 * 24 * time.Hour
	// sweepTime is the least time between two searches for one name.
	sweepTime = 2 * time.Second
)

// sweeps remembers, by name, the searches for silent connections of the last sweepTime.
type sweeps struct {
	mu     sync.Mutex
	recent map[string]sweep
}

type sweep struct {
	at      time.Time
	dropped bool
}

// DropSilent closes the other HTTP/2 connections of a request's caller that take all that is sent and answer no ping,
// as those do that a proxy has forgotten. A reader that has paused looks the same until its sockets are full,
// so this is only for a caller who would otherwise be refused. It reports whether any has just been closed.
func DropSilent(ctx context.Context) bool {
	own, ok := ctx.Value(linkKey{}).(*link)
	if !ok {
		return false
	}
	s, name := &own.transport.sweeps, own.peer.Name
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.recent[name]; time.Since(last.at) < sweepTime {
		return last.dropped
	}
	dropped := false
	for _, l := range own.transport.openLinks() {
		if c := l.web.Load(); c != nil && l != own && l.peer.Name == name && c.silent() {
			_, dropped = l.Close(), true
		}
	}
	maps.DeleteFunc(s.recent, func(_ string, old sweep) bool { return time.Since(old.at) >= sweepTime })
	s.recent[name] = sweep{time.Now(), dropped}
	return dropped
}

func (c *webConn) silent() bool {
	return time.Since(c.openedAt)-time.Duration(c.heardAt.Load()) > silentAfter && !c.batcher.heldUpWithin(silentAfter)
}
