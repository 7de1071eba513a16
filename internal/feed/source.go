package feed

import (
	"context"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
)

const (
	maxAsked = 7
	// offerTime is the longest wait for any offer, and offerGrace for better ones after a useful one.
	offerTime  = 2 * time.Second
	offerGrace = 25 * time.Millisecond
	// Every third search in a row that finds nothing waits this long, which gets through a very slow link or host.
	longOfferTime = 8 * time.Second
	// A wide gap is worth a longer wait, so that sources in other regions can share the work.
	wideGrace = 200 * time.Millisecond
	// sourcePatience is the longest wait for one frame of a range.
	sourcePatience = 3 * time.Second
)

// source is a connection to a node that has said what it holds.
type source struct {
	*conn
	offer
	address string
	ctx     context.Context
	hangUp  context.CancelFunc
	serial  uint32
	took    time.Duration // to open it, which is a few round trips
	spares  []string      // the learners that it recommends, if one voter has called another
}

// open connects to a node and reads its offer. The connection lasts until hangUp, or the end of ctx.
func open(ctx context.Context, dial Dialer, address string) (*source, error) {
	return openWithin(ctx, dial, address, offerTime, false)
}

func openWithin(ctx context.Context, dial Dialer, address string, limit time.Duration, asVoter bool) (*source, error) {
	s, began := &source{address: address}, time.Now()
	s.ctx, s.hangUp = context.WithCancel(ctx)
	timeout := time.AfterFunc(limit, s.hangUp)
	defer timeout.Stop()
	if err := s.greet(dial, asVoter); err != nil {
		s.hangUp()
		return nil, err
	}
	s.took = time.Since(began)
	return s, nil
}

func (s *source) greet(dial Dialer, asVoter bool) error {
	tc, err := dial(s.ctx, s.address, transport.Feed)
	if err != nil {
		return err
	}
	s.conn = newConn(s.ctx, tc)
	s.patience = sourcePatience
	if err := s.write(nil, ask{}); err != nil {
		return err
	}
	// The survey goes out before the offer is back, and so costs no round trip.
	surveys := asVoter && tc.Peer.Roles.Has(pki.Voter)
	if surveys {
		if err := s.write(nil, survey{}); err != nil {
			return err
		}
	}
	m, err := s.read()
	if err != nil {
		return err
	}
	var ok bool
	s.offer, ok = m.(offer)
	if !ok {
		return unexpected(m)
	}
	s.Voter = s.Voter && tc.Peer.Roles.Has(pki.Voter)
	if surveys {
		return s.readSpares()
	}
	return nil
}

func (s *source) readSpares() error {
	m, err := s.read()
	if err != nil {
		return err
	}
	list, ok := m.(census)
	if !ok {
		return unexpected(m)
	}
	s.spares = list[:min(len(list), maxAsked)]
	return nil
}

// search asks several nodes at once. It returns soon after the first useful offer, or when all
// have answered. The connections last until ctx ends, which the caller must see to.
func (n *Node) search(ctx context.Context, addresses []string, useful func(*source) bool) []*source {
	limit := offerTime
	if n.searches.Add(1)%3 == 0 {
		limit = longOfferTime
	}
	return n.searchWithin(ctx, addresses, limit, useful)
}

func (n *Node) searchWithin(ctx context.Context, addresses []string, limit time.Duration, useful func(*source) bool) (sources []*source) {
	addresses = addresses[:min(len(addresses), maxAsked)]
	answers := make(chan *source, len(addresses))
	for _, address := range addresses {
		go func() {
			s, _ := openWithin(ctx, n.cfg.Dial, address, limit, n.cfg.Voter) // a node that does not answer is no source
			answers <- s
		}()
	}
	var enough <-chan time.Time
	for range addresses {
		select {
		case s := <-answers:
			if s == nil {
				continue
			}
			n.hear(s.offer)
			sources = append(sources, s)
			if enough == nil && useful(s) {
				n.searches.Store(0)
				enough = time.After(offerGrace)
				if s.Size > n.cfg.Log.Head().Size+farBehind/4 {
					enough = time.After(wideGrace)
				}
			}
		case <-enough:
			return sources
		}
	}
	return sources
}

// hear keeps the voters' addresses from a node that is further on. They are only places to try,
// but a voter waits for whatever it tries, and so takes no learner's word.
func (n *Node) hear(o offer) {
	if o.Time > n.cfg.Log.Head().Certificate.Time && (o.Voter || !n.cfg.Voter) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.hearsay = o.Voters
	}
}

// ask sends a request, and numbers it.
func (s *source) ask(r request) error {
	s.serial++
	r.Serial = s.serial
	return s.write(nil, r)
}

// holds reports whether the source can serve the entry at an index, with its attachment.
func (o offer) holds(index uint64) bool { return o.Oldest <= index && index < o.Size && !o.Thin }

func (s *source) holder() Holder { return Holder{s.address, s.Oldest, s.Size} }
