package rollback

import (
	"testing"

	"tally/internal/consensus/position"
	"tally/verify"
)

// unprovenVoter holds the first seat, and has one word from both peers.
type unprovenVoter struct {
	Voter
	word Word
}

func (unprovenVoter) Seat() int                   { return 0 }
func (unprovenVoter) Key() verify.PublicKey       { return verify.PublicKey{1} }
func (unprovenVoter) Members() *verify.Membership { return &verify.Membership{} }
func (v unprovenVoter) Word(int) (Word, bool)     { return v.word, true }

func TestOnlyPeersThatSayHowFarTheyHaveComeCanBeVetoed(t *testing.T) {
	witnessed := verify.Certificate{Tail: verify.Tail{Term: 1, Slot: 7}}
	for name, c := range map[string]struct {
		word   Word
		vetoed bool
	}{
		"they are behind":       {Word{HasNotary: true, Held: position.Of(witnessed.Tail)}, true},
		"they hold the slot":    {Word{HasNotary: true, Held: position.Of(witnessed.Tail).Plus(1)}, false},
		"they have no notaries": {Word{}, false},
	} {
		g := Guard{voter: unprovenVoter{word: c.word}, origin: NewOrigin(position.Position{}, nil, position.Position{}), wait: witnessWait{witnessed: witnessed}}
		if vetoed := g.Veto() != nil; vetoed != c.vetoed {
			t.Errorf("%s: vetoed is %v", name, vetoed)
		}
	}
}
