package consensus

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"tally/internal/consensus/position"
	"tally/verify"
)

// Votes are a stopped voter's uncertified slots, which it knew to be decided or voted for.
// By R5 every certificate that bears its signature is of one of them, or lies before them.
type Votes struct {
	Tails []verify.Tail `json:"tails,omitempty"`
	// Decided is how many of the first tails it knew to be decided.
	Decided int `json:"decided,omitempty"`
	// Contests has one element for each tail, or none if a release without signed hedges read the journal.
	Contests []Contest `json:"contests,omitempty"`
}

// Contest is how one slot stood at one recorder. Any two recorders are a quorum, so
// if the slot is decided, its value is the favourite of whichever of the two ranks higher.
type Contest struct {
	Vote      verify.Hash `json:"vote"`      // the value in the voter's tail
	Favourite verify.Hash `json:"favourite"` // the only value that its newest answers can have helped to decide
	// The rank of the favourite.
	Step     uint32 `json:"step"`
	Priority uint64 `json:"priority"`
	Proposer int    `json:"proposer"`
}

func (s *slot) contest(vote Value) Contest {
	step, p := s.Step, s.Best
	switch {
	case s.decision != nil:
		step, p = math.MaxUint32, Proposal{Value: *s.decision}
	case step%4 != phaseGather:
	case s.Prior.none():
		step -= 2 // It missed this round's deciding step, and knows only what earlier rounds decided.
	default:
		step, p = step-1, s.Prior // A proposal that lost the deciding step still comes to this one.
	}
	return Contest{sha256.Sum256(vote.encode()), sha256.Sum256(p.Value.encode()), step, p.Priority, p.Proposer}
}

// Valid reports whether votes that were read from a file fit together.
func (v Votes) Valid() bool {
	return 0 <= v.Decided && v.Decided <= len(v.Tails) && (len(v.Contests) == 0 || len(v.Contests) == len(v.Tails))
}

// Tip is the last tail. There must be one.
func (v Votes) Tip() verify.Tail { return v.Tails[len(v.Tails)-1] }

// Compare puts last the one of two voters' votes that leads to every certificate that either has signed, if both journals are current.
func (v Votes) Compare(other Votes) int {
	return cmp.Or(v.compareAtParting(other), count(v.Tip().After(other.Tip()))-count(other.Tip().After(v.Tip())))
}

// compareAtParting judges the first slot in which the two differ. Nothing is certified from a losing vote on.
func (v Votes) compareAtParting(other Votes) int {
	for i, ours := range v.Contests {
		j := slices.IndexFunc(other.Tails[:len(other.Contests)], func(t verify.Tail) bool { return position.Of(t) == position.Of(v.Tails[i]) })
		if j < 0 || other.Tails[j] == v.Tails[i] {
			continue
		}
		theirs, favourite := other.Contests[j], ours.Favourite
		if cmp.Or(cmp.Compare(ours.Step, theirs.Step), cmp.Compare(ours.Priority, theirs.Priority), cmp.Compare(ours.Proposer, theirs.Proposer)) < 0 {
			favourite = theirs.Favourite
		}
		return count(ours.Vote == favourite) - count(theirs.Vote == favourite)
	}
	return 0
}
