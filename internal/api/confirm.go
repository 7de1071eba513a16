package api

import (
	"math"
	"slices"
	"sync"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/storage/store"
	"tally/verify"
)

// confirmPatience is how long streams wait for a second voter while none agrees with this one. Their clients have asked elsewhere by then.
const confirmPatience = 2 * time.Second

// confirming is what a stream owes after its receipts. The session's mu guards it.
type confirming struct {
	wanted   map[uint64]struct{} // the sequence numbers of the unanswered commands that ask for a confirmation
	indexes  []uint64            // of the receipts that were promised one; at most maxUnanswered
	ready    []uint64            // those that attested covers
	attested attested
	listed   bool // it is in the confirmer's list
}

// want makes the map only now, since a look at an empty one would miss the cache for each answer of a crowd.
func (c *confirming) want(sequence uint64) {
	if c.wanted == nil {
		c.wanted = map[uint64]struct{}{}
	}
	c.wanted[sequence] = struct{}{}
}

// attested is an attestation of this voter's results.
type attested struct {
	verify.Statement
	raw []byte
}

// confirmer wakes the streams whose confirmations an attestation covers. One goroutine does that for all, while any waits.
type confirmer struct {
	mu      sync.Mutex
	waiting []*session
	running bool
	added   chan struct{}
}

// promise notes the receipts of a response that said that a confirmation follows. The caller holds mu.
func (n *session) promise(answers []answer) {
	c := &n.confirming
	had := len(c.indexes)
	for _, a := range answers {
		if a.confirm && len(c.indexes)+len(c.ready) < maxUnanswered {
			c.indexes = append(c.indexes, a.Index)
		}
	}
	if len(c.indexes) > had {
		n.confirmer.add(n.Server, n, c.listed)
		c.listed = true
	}
}

func (c *confirmer) add(s *Server, n *session, listed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !listed {
		c.waiting = append(c.waiting, n)
	}
	if !c.running {
		c.running, c.added = true, make(chan struct{}, 1)
		go c.run(s, c.added)
	}
	wait.Nudge(c.added) // The newest attestation may cover them already.
}

func (c *confirmer) run(s *Server, added <-chan struct{}) {
	var newest attested
	var round []*session
	patience := time.NewTimer(confirmPatience)
	for givenUp := false; ; {
		next := s.Replica.NextAttested()
		c.mu.Lock()
		round, c.waiting = c.waiting, round[:0]
		c.mu.Unlock()
		// Countersigning is worth it only for a statement that covers some receipt.
		if statement, raw := s.Replica.Attested(firstUnconfirmed(round) + 1); statement.After(newest.Statement) {
			newest, givenUp = attested{statement, raw}, false
			patience.Reset(confirmPatience)
		}
		round = slices.DeleteFunc(round, func(n *session) bool { return !n.confirmUpTo(newest, givenUp) })
		c.mu.Lock()
		c.waiting = append(c.waiting, round...)
		c.running = len(c.waiting) > 0
		running := c.running
		c.mu.Unlock()
		if clear(round); !running {
			return
		}
		if givenUp { // Those that have come since get their own time.
			givenUp = false
			patience.Reset(confirmPatience)
		}
		select {
		case <-next:
		case <-added:
		case <-patience.C:
			givenUp = true
		}
	}
}

func firstUnconfirmed(sessions []*session) uint64 {
	first := uint64(math.MaxUint64 - 1)
	for _, n := range sessions {
		n.mu.Lock()
		if len(n.confirming.indexes) > 0 {
			first = min(first, slices.Min(n.confirming.indexes))
		}
		n.mu.Unlock()
	}
	return first
}

// confirmUpTo has the confirmations sent that an attestation covers, and reports whether the stream waits for more.
func (n *session) confirmUpTo(a attested, givenUp bool) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	c := &n.confirming
	c.indexes = slices.DeleteFunc(c.indexes, func(index uint64) bool {
		if index < a.Size {
			c.ready = append(c.ready, index)
		}
		return index < a.Size || givenUp || n.err != nil
	})
	if !c.attested.After(a.Statement) {
		c.attested = a
	}
	c.listed = len(c.indexes) > 0
	n.schedule()
	n.flushed.Signal()
	return c.listed
}

// take gives the confirmations for one response.
func (c *confirming) take() (indexes []uint64) {
	count := min(len(c.ready), maxOutcomes)
	indexes, c.ready = c.ready[:count:count], c.ready[count:]
	return indexes
}

// addConfirmations leaves out any that cannot be proved any more, whose client then asks another node.
func (n *session) addConfirmations(r *reply, response *tallyv1.SubmitStreamResponse, indexes []uint64, a attested) {
	tree := verify.Tail{Size: a.Size, Root: a.Results}
	r.results.Tree = store.ResultTree
	for _, index := range indexes {
		if index < n.store.First() { // The archive must not hold up a shared writer.
			continue
		}
		outcome, err := n.store.Outcome(index)
		path, pathErr := r.results.Append(nil, n.store, index, &tree)
		if stamp := outcome.Stamp(); err == nil && pathErr == nil && stamp != nil {
			response.Attestation = a.raw
			response.Confirmations = append(response.Confirmations, &tallyv1.Confirmation{
				Index: index, TimeMs: stamp.Time, Salt: stamp.Salt[:], Lines: stamp.Lines, LinesRoot: stamp.LinesRoot[:], Path: path,
			})
		}
	}
}
