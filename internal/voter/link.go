package voter

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tally/internal/consensus"
	"tally/verify"
)

// Each voter sends on connections that it dialled itself. The first frame lists the addresses of its membership,
// and the others are messages, or empty to keep an idle connection open.
// The receiver sends back only a byte now and then, to show that it reads.
const (
	keepAlive    = time.Minute // rare, since even one frame can get stuck in a spare connection
	ackEvery     = 200 * time.Millisecond
	linkSilence  = 2500 * time.Millisecond // a connection whose receiver is silent this long is given up
	maxQueued    = 64 << 20                // a peer that is this far behind is cut off, and catches up by the feed
	messageCost  = 512
	maxPeerFrame = 2 * maxBacklog
	linkBuffer   = 256 << 10
	maxPushed    = 128 << 10 // more than this is left to the connection's own goroutine
)

// links holds a link to each of the other seats.
type links struct {
	cfg     Config
	running sync.WaitGroup
	out     map[string]*link // by transport identity; only the session's step touches it

	mu       sync.Mutex
	hints    map[string][]string // by transport identity
	incoming map[string]int
}

func newLinks(cfg Config) *links {
	return &links{cfg: cfg, out: map[string]*link{}, hints: map[string][]string{}, incoming: map[string]int{}}
}

// connect keeps links to just the membership's other seats.
func (ls *links) connect(members verify.Membership, self string) {
	for identity, l := range ls.out {
		if _, ok := members.SeatOf(identity); !ok {
			l.stop()
			delete(ls.out, identity)
		}
	}
	var addresses []string
	for _, seat := range members.Seats {
		addresses = append(addresses, seat.Address)
	}
	for _, seat := range members.Seats {
		if seat.Identity != self && ls.out[seat.Identity] == nil {
			ls.out[seat.Identity] = ls.open(seat, []byte(strings.Join(addresses, "\n")))
		}
	}
}

func (ls *links) close() {
	for _, l := range ls.out {
		l.stop()
	}
	ls.running.Wait()
}

// send queues messages, and adds to touched the paths that must now be pushed.
func (ls *links) send(reroute []string, messages []consensus.Envelope, touched []*path) []*path {
	for _, identity := range reroute {
		if l := ls.out[identity]; l != nil {
			l.reroute()
		}
	}
	if len(messages) == 0 {
		return touched
	}
	for _, l := range ls.out {
		l.send(messages)
		touched = append(touched, l.paths[l.current])
	}
	// A quorum is made with the nearest peer, so that one's write goes first.
	slices.SortFunc(touched, func(p, q *path) int { return cmp.Compare(p.distance.Load(), q.distance.Load()) })
	return touched
}

func (ls *links) hint(identity string, hello []byte) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.hints[identity] = strings.SplitN(string(hello), "\n", verify.Seats)
}

func (ls *links) hinted() []string {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	addresses := slices.Concat(slices.Collect(maps.Values(ls.hints))...)
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// countIncoming notes a connection from a peer that begins or ends, and returns how many there are.
func (ls *links) countIncoming(identity string, change int) int {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.incoming[identity] += change
	return ls.incoming[identity]
}

// link sends to one peer on one of its paths, and keeps the others idle, so that nothing is stuck in them.
type link struct {
	paths   [consensus.Paths]*path
	current int
	stop    context.CancelFunc
}

func (ls *links) open(seat verify.Seat, hello []byte) *link {
	ctx, stop := context.WithCancel(context.Background())
	l := &link{stop: stop}
	for i := range l.paths {
		l.paths[i] = &path{cfg: ls.cfg, seat: seat, hello: hello, filled: make(chan struct{}, 1)}
		ls.running.Go(func() { l.paths[i].run(ctx) })
	}
	return l
}

// reroute moves to the path that has been idle for longest.
func (l *link) reroute() { l.current = (l.current + 1) % consensus.Paths }

func (l *link) send(messages []consensus.Envelope) {
	for tried := 0; tried < consensus.Paths && !l.paths[l.current].enqueue(messages); tried++ {
		l.reroute()
	}
}
