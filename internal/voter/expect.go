package voter

import (
	"sync"
	"time"

	"tally/verify"
)

// An expectation is kept for between one and two generations. Once a generation holds maxExpectations,
// it takes more only from submitters that have less than an equal share of that.
const (
	expectGeneration = time.Second
	maxExpectations  = 1 << 17
)

// Expect calls done if a command of this submitter with this leaf is certified within about a second.
// Otherwise, or if the submitter expects too many, it never does. done must not block.
func (v *Voter) Expect(leaf verify.Hash, submitter string, done func(Outcome)) {
	v.expected.add(leaf, expectation{submitter, done}, time.Since(v.started))
}

func (s *session) meetExpectations(b verify.Block) {
	s.voter.expected.meet(b, time.Since(s.voter.started))
}

type expectation struct {
	submitter string // leaves are public, in other entries' proofs, and results are not
	done      func(Outcome)
}

// expectations are the commands whose clients sent them to another voter, and want this one's receipt.
type expectations struct {
	mu          sync.Mutex
	young, old  generation
	youngExpiry time.Duration
}

type generation struct {
	leaves map[verify.Hash]expectation
	held   map[string]int // by submitter
}

func (g generation) remove(leaf verify.Hash) {
	if x, ok := g.leaves[leaf]; ok {
		delete(g.leaves, leaf)
		g.held[x.submitter]--
	}
}

func (e *expectations) add(leaf verify.Hash, x expectation, now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.age(now)
	if e.young.leaves == nil {
		e.young = generation{map[verify.Hash]expectation{}, map[string]int{}}
	}
	if g := e.young; len(g.leaves) < maxExpectations || g.held[x.submitter] < maxExpectations/len(g.held) {
		g.remove(leaf)
		g.leaves[leaf] = x
		g.held[x.submitter]++
	}
}

func (e *expectations) age(now time.Duration) {
	if now >= e.youngExpiry {
		e.young, e.old, e.youngExpiry = generation{}, e.young, now+expectGeneration
	}
}

// meet answers the expectations of a block that the replica has applied.
func (e *expectations) meet(b verify.Block, now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.age(now)
	for _, g := range [...]generation{e.young, e.old} {
		index := b.First
		for _, run := range b.Runs {
			for i := 0; i < run.Len() && len(g.leaves) > 0; i++ {
				leaf := run.Leaf(i)
				if x, ok := g.leaves[leaf]; ok && run.Kind(i).FromClient() && run.Entry(i).Submitter == x.submitter {
					g.remove(leaf)
					x.done(Outcome{Index: index + uint64(i), Leaf: leaf})
				}
			}
			index += uint64(run.Len())
		}
	}
}
