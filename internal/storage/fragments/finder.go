package fragments

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tally/internal/base/wait"
	"tally/internal/storage/archive"
	"tally/verify"
)

const (
	nextPeerAfter = 50 * time.Millisecond
	peerTimeout   = 3 * time.Second
	searchTimeout = 5 * time.Second
	// leastRest keeps the readers of what is lost for good from calling every node with every read. It grows with the number of nodes.
	leastRest  = 2 * time.Second
	remembered = 1 << 15
)

var errNotFound = errors.New("the nodes' parts do not prove it")

// Peer is another node.
type Peer struct {
	Address string
	Voter   bool
	Ask     Source
}

// Sources are where a search looks. It asks the Peers only if the Local ones are not enough.
type Sources struct {
	Local []Source
	Peers func() []Peer
}

// Peak is a subtree whose hashes the node trusts.
type Peak struct {
	Name
	Hashes [2]verify.Hash
}

// Finder remembers what its searches have proved, and who was of no help. It is safe for concurrent use.
type Finder struct {
	proved  *lru.Cache[provedUnder, [2]verify.Hash]
	resting *lru.Cache[errand, time.Time] // until when
	helpful atomic.Pointer[string]        // the address that ended the last search
}

type provedUnder struct {
	Name
	peak [2]verify.Hash
}

// errand is a kind of question to one node. With only the address, it is every kind.
type errand struct {
	address string
	pack    Name
	want    Want
}

// NewFinder takes no memory until it is used.
func NewFinder() *Finder {
	proved, _ := lru.New[provedUnder, [2]verify.Hash](remembered) // Only a size below one fails.
	resting, _ := lru.New[errand, time.Time](remembered)
	return &Finder{proved: proved, resting: resting}
}

// Hashes returns those of a subtree under a peak, proved.
func (f *Finder) Hashes(ctx context.Context, from Sources, peak Peak, of Name) ([2]verify.Hash, bool) {
	s := f.begin(peak, Question{From: of, Count: 1})
	s.run(ctx, from)
	s.mu.Lock()
	defer s.mu.Unlock()
	hashes, found := s.known[of]
	return hashes, found
}

// Records returns proved records under a peak, from one index up to at most another.
func (f *Finder) Records(ctx context.Context, from Sources, peak Peak, first, end uint64, want Want) []archive.Record {
	q := Question{From: Name{N: first}, Want: want}
	q.Count = int(min(end, first+MaxRecords, peak.End(), q.Pack().End()) - first)
	s := f.begin(peak, q)
	s.run(ctx, from)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.records
}

// search gathers the claims for one question.
type search struct {
	*Finder
	peak Peak
	q    Question

	mu      sync.Mutex
	known   map[Name][2]verify.Hash
	claims  map[Name][][2]verify.Hash
	offers  [][]archive.Record
	records []archive.Record
}

// begin asks only up to the lowest subtree that is proved already.
func (f *Finder) begin(peak Peak, q Question) *search {
	top := peak
	for level := peak.Level - 1; level >= q.From.Level && q.From.Within(level) == q.last().Within(level); level-- {
		if hashes, found := f.proved.Get(provedUnder{q.From.Within(level), peak.Hashes}); found {
			top = Peak{q.From.Within(level), hashes}
		}
	}
	q.Top = top.Level
	return &search{Finder: f, peak: peak, q: q, known: map[Name][2]verify.Hash{top.Name: top.Hashes}, claims: map[Name][][2]verify.Hash{}}
}

func (s *search) run(ctx context.Context, from Sources) {
	if s.take(Answer{}) {
		return
	}
	for _, ask := range from.Local {
		if a, err := ask(ctx, s.q); err == nil && s.take(a) {
			return
		}
	}
	if from.Peers != nil {
		s.askPeers(ctx, from.Peers())
	}
}

func (s *search) askPeers(ctx context.Context, peers []Peer) {
	rest := max(leastRest, 2*nextPeerAfter*time.Duration(len(peers)))
	peers = slices.DeleteFunc(peers, func(p Peer) bool { return s.rests(errand{address: p.Address}) || s.rests(s.errandTo(p)) })
	if last := s.helpful.Load(); last != nil {
		if i := slices.IndexFunc(peers, func(p Peer) bool { return p.Address == *last }); i > 0 {
			peers[0], peers[i] = peers[i], peers[0]
		}
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	far := make(chan Peer, len(peers))
	ender, err := wait.Hedge(ctx, len(peers), nextPeerAfter, func(err error) bool { return err == nil || ctx.Err() != nil }, func(ctx context.Context, i int) (string, error) {
		asking, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		a, err := peers[i].Ask(asking, s.q)
		switch {
		case err == nil && s.take(a):
			return peers[i].Address, nil
		case err == nil && !a.Near:
			far <- peers[i]
		case err != nil && ctx.Err() == nil:
			s.resting.Add(errand{address: peers[i].Address}, time.Now().Add(rest))
		}
		return "", errNotFound
	})
	if err == nil {
		s.helpful.Store(&ender)
		return
	}
	for until := time.Now().Add(rest); len(far) > 0; { // They wake together, since each may have half of a pair.
		s.resting.Add(s.errandTo(<-far), until)
	}
}

func (s *search) errandTo(p Peer) errand { return errand{p.Address, s.q.Pack(), s.q.Want} }

func (s *search) rests(e errand) bool {
	until, _ := s.resting.Get(e)
	return time.Now().Before(until)
}

// take adds an answer, and reports whether the search is over.
func (s *search) take(a Answer) (done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name := range s.q.Names() {
		if hashes, claimed := a.Hashes[name]; claimed && !slices.Contains(s.claims[name], hashes) {
			s.claims[name] = append(s.claims[name], hashes)
		}
		if name.N%2 == 1 {
			s.provePair(Name{name.Level, name.N - 1}, name)
		}
	}
	if len(a.Records) > 0 {
		s.offers = append(s.offers, a.Records)
	}
	if _, found := s.known[s.q.From]; !found || s.q.Want == NoRecords {
		return found
	}
	for ; len(s.offers) > 0 && len(s.records) == 0; s.offers = s.offers[1:] {
		s.records = s.provedOf(s.offers[0])
	}
	return len(s.records) > 0
}

func (s *search) provePair(left, right Name) {
	parent, found := s.known[left.Within(left.Level+1)]
	if _, done := s.known[left]; done || !found {
		return
	}
	for _, l := range s.claims[left] {
		for _, r := range s.claims[right] {
			if parent == [2]verify.Hash{verify.NodeHash(l[0], r[0]), verify.NodeHash(l[1], r[1])} {
				s.known[left], s.known[right] = l, r
				s.proved.Add(provedUnder{left, s.peak.Hashes}, l)
				s.proved.Add(provedUnder{right, s.peak.Hashes}, r)
				return
			}
		}
	}
}

// provedOf returns some records up to the first that is not proved, or not wanted.
func (s *search) provedOf(records []archive.Record) []archive.Record {
	for i, r := range records {
		if s.known[Name{N: s.q.From.N + uint64(i)}] != [2]verify.Hash{r.Entry.Leaf(), verify.OutcomeLeaf(r.Result)} || s.q.Want == WholeRecords && r.Entry.Withheld != nil {
			return records[:i]
		}
	}
	return records
}
