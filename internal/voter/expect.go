package voter

import (
	"sync"
	"time"

	"tally/verify"
)

// An expectation is kept for between one and two generations. The bound is on each generation.
const (
	expectGeneration = time.Second
	maxExpectations  = 1 << 17
)

// Expect calls done if a command of this submitter with this leaf is certified within about a second.
// Otherwise, or if too many are expected, it never does. done must not block.
func (v *Voter) Expect(leaf verify.Hash, submitter string, done func(Outcome)) {
	v.expected.add(leaf, expectation{submitter, done}, time.Since(v.started))
}

type expectation struct {
	submitter string // leaves are public, in other entries' proofs, and results are not
	done      func(Outcome)
}

// expectations are the commands whose clients sent them to another voter, and want this one's receipt.
type expectations struct {
	mu          sync.Mutex
	young, old  map[verify.Hash]expectation
	youngExpiry time.Duration
}

func (e *expectations) add(leaf verify.Hash, x expectation, now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.age(now)
	if e.young == nil {
		e.young = map[verify.Hash]expectation{}
	}
	if len(e.young) < maxExpectations {
		e.young[leaf] = x
	}
}

func (e *expectations) age(now time.Duration) {
	if now >= e.youngExpiry {
		e.young, e.old, e.youngExpiry = nil, e.young, now+expectGeneration
	}
}

// meet answers the expectations of a block that the replica has applied.
func (e *expectations) meet(b verify.Block, now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.age(now)
	for _, expected := range [...]map[verify.Hash]expectation{e.young, e.old} {
		index := b.First
		for _, run := range b.Runs {
			for i := 0; i < run.Len() && len(expected) > 0; i++ {
				leaf := run.Leaf(i)
				if x, ok := expected[leaf]; ok && run.Kind(i).FromClient() && run.Entry(i).Submitter == x.submitter {
					delete(expected, leaf)
					x.done(Outcome{Index: index + uint64(i), Leaf: leaf})
				}
			}
			index += uint64(run.Len())
		}
	}
}
