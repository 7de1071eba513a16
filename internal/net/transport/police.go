package transport

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
)

// When a certificate expires or its authority is retired, its connection lasts for lapseGrace, so that requests
// in flight finish, plus a random part of lapseSpread, so that a node's links do not all drop at once.
// A revoked certificate gets neither.
const lapseGrace, lapseSpread = 5 * time.Second, 10 * time.Second

const policeEvery = pki.ReloadInterval / 4

// LongestGrace is the most that such a connection lasts.
const LongestGrace = lapseGrace + lapseSpread

// PoliceDialed does for a transport that serves nothing what Serve does: it closes the connections to revoked nodes, until ctx ends.
// It returns at once. A process may have thousands of such transports, so those that share credentials share a goroutine.
func (t *Transport) PoliceDialed(ctx context.Context) {
	credentials := t.config.Credentials
	beats.Lock()
	defer beats.Unlock()
	b := beats.of[credentials]
	if b == nil {
		b = startBeat(credentials)
		beats.of[credentials] = b
	}
	b.transports[t] = struct{}{}
	context.AfterFunc(ctx, func() {
		beats.Lock()
		defer beats.Unlock()
		if delete(b.transports, t); len(b.transports) == 0 {
			delete(beats.of, credentials)
			b.stop()
		}
	})
}

// beat is the transports that one goroutine patrols. The lock of beats guards it.
type beat struct {
	transports map[*Transport]struct{}
	stop       context.CancelFunc
}

var beats = struct {
	sync.Mutex
	of map[*pki.Credentials]*beat
}{of: map[*pki.Credentials]*beat{}}

func startBeat(credentials *pki.Credentials) *beat {
	ctx, stop := context.WithCancel(context.Background())
	b := &beat{map[*Transport]struct{}{}, stop}
	go func() {
		for wait.Sleep(ctx, policeEvery) {
			beats.Lock()
			transports := slices.Collect(maps.Keys(b.transports))
			beats.Unlock()
			patrol(credentials, transports...)
		}
	}()
	return b
}

// police closes connections whose certificate is no longer valid, or whose caller has been barred, until ctx ends.
func (t *Transport) police(ctx context.Context) {
	for wait.Tick(ctx, policeEvery) {
		patrol(t.config.Credentials, t)
	}
}

func patrol(credentials *pki.Credentials, transports ...*Transport) {
	now, digest := time.Now(), credentials.Status().TrustDigest
	for _, t := range transports {
		for _, l := range t.openLinks() {
			if l.inDoubt(digest, now) {
				t.recheck(l, digest, now)
			}
			if l.admitted.Load() && t.bars.reason(l.peer) != nil {
				_ = l.Close()
			}
		}
	}
}

// inDoubt is cheap, unlike verifying the certificate again.
func (l *link) inDoubt(digest string, now time.Time) bool {
	certificate := l.certificate.Load()
	return certificate != nil && (*l.validUnder.Load() != digest || now.After(certificate.NotAfter))
}

func (t *Transport) recheck(l *link, digest string, now time.Time) {
	verify := t.config.Credentials.Verify
	if l.source {
		verify = t.config.Credentials.VerifySource
	}
	_, err := verify(l.certificate.Load())
	if err == nil {
		l.validUnder.Store(&digest)
		l.closeAt.Store(nil)
		return
	}
	l.closeAt.CompareAndSwap(nil, new(now.Add(lapseGrace+rand.N(lapseSpread))))
	if errors.Is(err, pki.ErrRevoked) || now.After(*l.closeAt.Load()) {
		t.config.Logger.Warn("closing a connection", "peer", l.peer.Name, "reason", err)
		_ = l.Close()
	}
}
