package voter

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/consensus/policy"
	"tally/internal/net/transport"
)

// locateEvery paces the search for a peer that does not answer where it is listed.
const locateEvery = time.Second

// whereabouts is where a link dials. A voter may have moved while nothing could be logged, so the membership's address is
// only the first guess. Any other is safe to try, since the handshake names the far end.
type whereabouts struct {
	mu             sync.Mutex
	listed, rumour string
	current        string
	failing        bool
}

func (w *whereabouts) address() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.current
}

func (w *whereabouts) list(address string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if address != w.listed {
		w.listed, w.current = address, address
	}
}

func (w *whereabouts) hear(address string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rumour = address
}

// dialled takes the two addresses in turn for as long as neither works.
func (w *whereabouts) dialled(address string, worked bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failing = !worked
	switch {
	case worked:
		w.current = address
	case address != w.current:
	case address == w.listed && w.rumour != "":
		w.current = w.rumour
	default:
		w.current = w.listed
	}
}

func (w *whereabouts) lost() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.failing
}

// pass moves on to the next of these addresses, and reports whether there is one but the present.
func (w *whereabouts) pass(addresses []string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	ring := slices.Compact(slices.Sorted(slices.Values(append(addresses, w.current))))
	w.current = ring[(slices.Index(ring, w.current)+1)%len(ring)]
	return len(ring) > 1
}

// prefer goes back to the listed address if processes speak from both that and the present one, and reports whether it did.
func (w *whereabouts) prefer(speaking []string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current == w.listed || !slices.Contains(speaking, w.listed) || !slices.Contains(speaking, w.current) {
		return false
	}
	w.current = w.listed
	return true
}

// seekHolders turns a link to another process of its seat, if the one that the core hears has long answered nothing.
// A handshake names only the credential, so a link may lead to an old copy of the voter that still runs.
// While no process holds the listed key, the one at the listed address comes first: that is the one that a permit names.
func (ls *links) seekHolders(r consensus.Report) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for place, seat := range r.Seats {
		identity := r.Membership.Seats[place].Identity
		switch l := ls.out[identity]; {
		case l == nil:
		case seat.Heard && !seat.Proven && l.where.prefer(ls.claimed(identity, place, linkSilence)):
			l.ignoredSince = time.Time{}
			l.redial()
		case !seat.Heard || seat.RoundTrip < policy.Far:
			l.ignoredSince = time.Time{}
		case l.ignoredSince.IsZero():
			l.ignoredSince = time.Now()
		case time.Since(l.ignoredSince) > linkSilence:
			l.ignoredSince = time.Time{}
			if l.where.pass(ls.claimed(identity, place, math.MaxInt64)) {
				l.redial()
			}
		}
	}
}

// claimed lists where the processes that are connected under an identity say that they are, of those that have spoken within a time.
// The caller holds mu.
func (ls *links) claimed(identity string, place int, within time.Duration) (addresses []string) {
	for _, c := range ls.incoming[identity] {
		if address, said := c.address(place); said && time.Since(time.Unix(0, c.spokeAt.Load())) < within {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// keepLocating looks for the peer among the addresses in this voter's settings. That is how voters that have all moved find each other.
func (l *peerLink) keepLocating(ctx context.Context) {
	for wait.Sleep(ctx, locateEvery) {
		if !l.where.lost() {
			continue
		}
		var probes sync.WaitGroup
		for _, address := range l.cfg.Seeds {
			probes.Go(func() { l.probe(ctx, address) })
		}
		probes.Wait()
	}
}

func (l *peerLink) probe(ctx context.Context, address string) {
	conn, err := l.cfg.Transport.Dial(ctx, address, transport.Read)
	if err != nil {
		return
	}
	defer conn.Close()
	if conn.Peer.Name == l.seat.Identity {
		l.where.hear(address)
	}
}
