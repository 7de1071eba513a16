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
type Agreement struct {
	open    []checkpoint
	pinned  uint64  // one more than the checkpoint that never gives way
	counted [2]Vote // for the newest hash that counts
	newest  uint64  // one more than its checkpoint
	matched uint64  // one more than the newest checkpoint at which the node held the agreed state
}

type checkpoint struct {
	size   uint64
	own    *verify.State
	votes  []Vote // the latest of each seat
	agreed *[2]Vote
}

// Checkpoint starts to follow the checkpoint at index size.
func (a *Agreement) Checkpoint(size uint64) {
	if len(a.open) == maxOpen {
		oldest := slices.IndexFunc(a.open, func(c checkpoint) bool { return c.size+1 != a.pinned })
		a.open = slices.Delete(a.open, oldest, oldest+1)
	}
	a.open = append(a.open, checkpoint{size: size})
}

// Hashing says that the node is taking its hash at a checkpoint, which is then followed however many come after it.
func (a *Agreement) Hashing(size uint64) { a.pinned = size + 1 }

// Counted returns the newest checkpoint whose hash counts, whether or not the node has its own there.
func (a *Agreement) Counted() (size uint64, votes [2]Vote, found bool) {
	return max(a.newest, 1) - 1, a.counted, a.newest > 0
}

// Matches reports whether the node has held the agreed state at a checkpoint, or at a later one.
func (a *Agreement) Matches(size uint64) bool { return a.matched > size }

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
		if size >= a.newest {
			a.newest, a.counted = size+1, *c.agreed
		}
	}
	c.votes = append(c.votes, v)
	return a.settle(i)
}

// Owed returns the claims that a seat has still to log. Unless its state is known to continue the agreed ones, it
// only seconds another seat's. So two voters that have both gone wrong cannot outvote what was proved before.
func (a *Agreement) Owed(seat string, continues bool) []verify.Claim {
	var owed []verify.Claim
	for _, c := range a.open {
		if c.own == nil {
			continue
		}
		hash := c.own.Hash()
		allowed := continues || slices.ContainsFunc(c.votes, func(v Vote) bool { return v.Hash == hash })
		if allowed && !slices.ContainsFunc(c.votes, func(v Vote) bool { return v.Seat == seat && v.Hash == hash }) {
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
	v := Verdict{*c.own, *c.agreed}
	if v.Match() {
		a.matched = c.size + 1
	}
	return v, true
}
