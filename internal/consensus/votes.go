package consensus

import (
	"slices"

	"tally/internal/consensus/position"
	"tally/verify"
)

// Votes are a stopped voter's uncertified slots, which it knew to be decided or voted for.
// By R5 every certificate that bears its signature is of one of them, or lies before them.
type Votes struct {
	Tails []verify.Tail `json:"tails,omitempty"`
	// Decided is how many of the first tails it knew to be decided. AlsoDecided are the places of later ones whose own slots were.
	Decided     int   `json:"decided,omitempty"`
	AlsoDecided []int `json:"also_decided,omitempty"`
}

// Lose reports whether another voter knew that one of these slots was decided otherwise. No certificate has the votes from there on.
func (v Votes) Lose(other Votes) bool {
	for i, tail := range v.Tails {
		j := slices.IndexFunc(other.Tails, func(t verify.Tail) bool { return position.Of(t) == position.Of(tail) })
		if j >= 0 && other.Tails[j] != tail {
			return other.isDecided(j) && !v.isDecided(i)
		}
	}
	return false
}

func (v Votes) isDecided(place int) bool {
	return place < v.Decided || slices.Contains(v.AlsoDecided, place)
}
