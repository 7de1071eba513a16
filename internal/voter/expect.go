package voter

import (
	"slices"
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

// Clients begin to expect when their voter has failed, and the others have saved much of what it had taken. Those commands would
// otherwise wait for a new leader, only to learn their indexes. So the first expectations after a lull are also held against the last entries.
const (
	recallTime    = 250 * time.Millisecond
	recallEntries = 1 << 14
)

// Expect calls done if a command of this submitter with this leaf is certified within about a second, and perhaps if it just was.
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
	past        past
}

// past is the log's last entries.
type past struct {
	runs        []pastRun // oldest first
	entries     int
	recalled    map[verify.Hash]pastEntry // nil except for recallTime after a lull
	recallUntil time.Duration
}

type pastRun struct {
	verify.Run
	first uint64
	at    time.Duration
}

type pastEntry struct {
	run   *pastRun
	place int
}

func (p *past) add(r pastRun) {
	p.runs, p.entries = append(p.runs, r), p.entries+r.Len()
	if p.recalled != nil {
		p.recall(r)
	}
}

func (p *past) recall(r pastRun) {
	for i := 0; i < r.Len() && len(p.recalled) < 2*recallEntries; i++ {
		p.recalled[r.Leaf(i)] = pastEntry{&r, i}
	}
}

func (p *past) beginRecall(now time.Duration) {
	p.recalled, p.recallUntil = make(map[verify.Hash]pastEntry, p.entries), now+recallTime
	for _, r := range slices.Backward(p.runs) {
		p.recall(r)
	}
}

func (p *past) forget(now time.Duration) {
	for len(p.runs) > 0 && (p.entries > recallEntries || now-p.runs[0].at > recallTime) {
		p.entries -= p.runs[0].Len()
		p.runs[0], p.runs = pastRun{}, p.runs[1:]
	}
	if now > p.recallUntil {
		p.recalled = nil
	}
}

// meet reports whether the entry is the expected one, and then answers.
func (x expectation) meet(r *pastRun, i int) bool {
	met := r.Kind(i).FromClient() && r.Entry(i).Submitter == x.submitter
	if met {
		x.done(Outcome{Index: r.first + uint64(i), Leaf: r.Leaf(i)})
	}
	return met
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
		if e.young = (generation{map[verify.Hash]expectation{}, map[string]int{}}); e.old.leaves == nil {
			e.past.beginRecall(now)
		}
	}
	if entry, ok := e.past.recalled[leaf]; ok && x.meet(entry.run, entry.place) {
		return
	}
	if g := e.young; len(g.leaves) < maxExpectations || g.held[x.submitter] < maxExpectations/len(g.held) {
		g.remove(leaf)
		g.leaves[leaf] = x
		g.held[x.submitter]++
	}
}

func (e *expectations) age(now time.Duration) {
	e.past.forget(now)
	if now >= e.youngExpiry {
		e.young, e.old, e.youngExpiry = generation{}, e.young, now+expectGeneration
	}
}

// meet answers the expectations of a block that the replica has applied.
func (e *expectations) meet(b verify.Block, now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.age(now)
	index := b.First
	for _, run := range b.Runs {
		r := pastRun{run, index, now}
		for _, g := range [...]generation{e.young, e.old} {
			for i := 0; i < run.Len() && len(g.leaves) > 0; i++ {
				if x, ok := g.leaves[run.Leaf(i)]; ok && x.meet(&r, i) {
					g.remove(run.Leaf(i))
				}
			}
		}
		e.past.add(r)
		index += uint64(run.Len())
	}
}
