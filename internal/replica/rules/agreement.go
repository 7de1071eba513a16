package rules

import (
	"slices"

	"tally/verify"
)

// maxOpen bounds the checkpoints that wait for claims. The oldest gives way.
const maxOpen = 64

// Vote is a state-hash entry.
type Vote struct {
	ID    verify.ID
	Seat  string
	Index uint64
	Hash  verify.Hash
}

// Verdict compares a node's own state with the hash that two seats have logged for it.
type Verdict struct {
	Own   verify.State
	Votes [2]Vote
}

// Match reports whether the node holds the agreed state.
func (v Verdict) Match() bool { return v.Own.Hash() == v.Votes[0].Hash }

// Agreement follows checkpoints until two seats have logged one hash for them, and the node knows
// its own. Claims and its own hash may come in either order. The zero value is ready.
type Agreement struct{ open []checkpoint }

type checkpoint struct {
	size   uint64
	own    *verify.State
	votes  []Vote // the latest of each seat
	agreed *[2]Vote
}

// Checkpoint starts to follow the checkpoint at index size.
func (a *Agreement) Checkpoint(size uint64) {
	if len(a.open) == maxOpen {
		a.open = slices.Delete(a.open, 0, 1)
	}
	a.open = append(a.open, checkpoint{size: size})
}

// Own gives the node's state at a checkpoint.
func (a *Agreement) Own(s verify.State) (Verdict, bool) {
	i := a.find(s.Size)
	if i < 0 {
		return Verdict{}, false
	}
	a.open[i].own = &s
	return a.settle(i)
}

// Vote gives a seat's claim for the checkpoint at index size.
func (a *Agreement) Vote(size uint64, v Vote) (Verdict, bool) {
	i := a.find(size)
	if i < 0 || a.open[i].agreed != nil {
		return Verdict{}, false
	}
	c := &a.open[i]
	c.votes = slices.DeleteFunc(c.votes, func(o Vote) bool { return o.Seat == v.Seat })
	if other := slices.IndexFunc(c.votes, func(o Vote) bool { return o.Hash == v.Hash }); other >= 0 {
		c.agreed = &[2]Vote{c.votes[other], v}
	}
	c.votes = append(c.votes, v)
	return a.settle(i)
}

// Owed returns the claims that a seat has still to log.
func (a *Agreement) Owed(seat string) []verify.Claim {
	var owed []verify.Claim
	for _, c := range a.open {
		if c.own == nil {
			continue
		}
		hash := c.own.Hash()
		if !slices.ContainsFunc(c.votes, func(v Vote) bool { return v.Seat == seat && v.Hash == hash }) {
			owed = append(owed, verify.Claim{Size: c.size, Hash: hash})
		}
	}
	return owed
}

// Disputed returns a checkpoint for which seats have logged different hashes and no two the same,
// with the number of those hashes. That is zero if there is none.
func (a *Agreement) Disputed() (size uint64, hashes int) {
	for _, c := range a.open {
		if c.agreed == nil && len(c.votes) > max(1, hashes) {
			size, hashes = c.size, len(c.votes)
		}
	}
	return size, hashes
}

func (a *Agreement) find(size uint64) int {
	return slices.IndexFunc(a.open, func(c checkpoint) bool { return c.size == size })
}

// settle also drops earlier checkpoints: a state hash commits to every result before it.
func (a *Agreement) settle(i int) (Verdict, bool) {
	c := a.open[i]
	if c.own == nil || c.agreed == nil {
		return Verdict{}, false
	}
	a.open = slices.Delete(a.open, 0, i+1)
	return Verdict{*c.own, *c.agreed}, true
}
