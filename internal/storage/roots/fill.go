package roots

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

// restPerRun keeps a pass through years of log at about 20 MB/s, since a voter's syncs share the disk.
const restPerRun = time.Millisecond

// Filler makes Files hold the roots of every pack that a node has pruned or skipped.
//
// It starts from the node's own trees, and takes a subtree's children from the first source whose claim hashes to it,
// the Files first. So one rule fills them for a new voter, after an upgrade, after a restore and after damage.
type Filler struct {
	Files Files

	// Every subtree before the pack checked is stored in full, unless it meets one of the holes.
	checked uint64
	holes   map[Subtree]Node
	dry     bool // it writes nothing
}

// Fill takes one pass through all whole packs below the trees of entries and results, but for those that earlier passes
// have found stored. It returns the holes, in order: the subtrees whose packs' roots no source has.
func (f *Filler) Fill(ctx context.Context, entries, results verify.Frontier, sources []Source) ([]Subtree, error) {
	stored, unread := f.Files.holes() // Once, so that no read error hides a hole from the pass that replaces them.
	own := func(_ context.Context, first Subtree, count int) ([]Node, error) {
		return f.Files.readWith(stored, first, count)
	}
	p := pass{Filler: f, ctx: ctx, sources: append([]Source{own}, sources...), found: map[Subtree]Node{}, changed: map[int]bool{}}
	packs, first := entries.Size()>>PackLevel, uint64(0)
	for i := 0; first < packs; i++ {
		height := bits.Len64(packs-first) - 1
		p.peak(Subtree{height, first >> height}, [2]verify.Hash{entries.Peaks()[i], results.Peaks()[i]})
		first += 1 << height
	}
	for height := range p.changed {
		p.fail(f.Files.sync(height))
	}
	if p.fail(errors.Join(unread, ctx.Err())); p.err != nil { // The holes that this pass found may only show where it stopped.
		return nil, p.err
	}
	if !f.dry {
		if err := f.Files.writeHoles(stored, p.found); err != nil {
			return nil, err
		}
	}
	f.checked, f.holes = packs, p.found
	return slices.SortedFunc(maps.Keys(p.found), func(a, b Subtree) int { return cmp.Compare(a.First(), b.First()) }), nil
}

type pass struct {
	*Filler
	ctx     context.Context
	sources []Source
	found   map[Subtree]Node // the holes
	changed map[int]bool     // the heights whose files need a sync
	err     error
}

func (p *pass) fail(err error) { p.err = errors.Join(p.err, err) }

// peak fills a subtree that the node's own trees vouch for. They do not say which ids it has.
func (p *pass) peak(s Subtree, hashes [2]verify.Hash) {
	proved := Node{hashes, AnyIDs}
	if run := p.findRun(s, 1, proved); run != nil {
		proved = run[0]
	}
	p.store(s, []Node{p.descend(s, proved)})
}

// descend stores all that can be found below a proved subtree. It returns that with the ids that its packs turn out to have.
func (p *pass) descend(s Subtree, proved Node) Node {
	if s.Height == 0 || p.isStored(s) || p.err != nil || p.ctx.Err() != nil {
		return proved
	}
	levels := (s.Height-1)%tierHeight + 1
	var children []Node
	if levels > 1 {
		wait.Sleep(p.ctx, restPerRun)
		children = p.findRun(s.Below(levels), 1<<levels, proved)
	}
	if children == nil { // No one source has them all, so each half is looked for by itself.
		levels, children = 1, p.findPair(s.Below(1), proved)
	}
	if children == nil {
		p.found[s] = proved
		return proved
	}
	for i, child := range children {
		children[i] = p.descend(s.Below(levels).After(i), child)
	}
	p.store(s.Below(levels), children)
	return fold(children)
}

func (p *pass) isStored(s Subtree) bool {
	for hole := range p.holes {
		if hole.First() < s.End() && s.First() < hole.End() {
			return false
		}
	}
	return s.End() <= p.checked
}

func (p *pass) store(first Subtree, nodes []Node) {
	if first.Height%tierHeight == 0 && p.err == nil && !p.dry {
		changed, err := p.Files.put(first, nodes)
		if p.fail(err); changed {
			p.changed[first.Height] = true
		}
	}
}

// findRun returns the subtrees under a proved node from one source, or nil.
func (p *pass) findRun(first Subtree, count int, proved Node) []Node {
	for _, source := range p.sources {
		if run, err := source(p.ctx, first, count); err == nil && len(run) == count && fold(run).Hashes == proved.Hashes {
			return run
		}
	}
	return nil
}

// findPair returns a proved node's children, each from any source, or nil.
func (p *pass) findPair(left Subtree, proved Node) []Node {
	var claims [2][]Node
	for _, source := range p.sources {
		for side := range claims {
			if run, err := source(p.ctx, left.After(side), 1); err == nil {
				claims[side] = append(claims[side], run...)
			}
		}
		for _, l := range claims[0] {
			for _, r := range claims[1] {
				if Parent(l, r).Hashes == proved.Hashes {
					return []Node{l, r}
				}
			}
		}
	}
	return nil
}
