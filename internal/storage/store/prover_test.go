package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"tally/internal/storage/disk"
	"tally/verify"
)

func TestAProverGivesEachProofWhateverItProvedLast(t *testing.T) {
	t.Parallel()
	h := newHistory(700, 40)
	o := h.options(disk.OS{})
	o.Dir = t.TempDir()
	s := open(t, o)
	h.fill(t, s)
	var p Prover
	random := rand.New(rand.NewPCG(1, 2))
	for _, b := range h.Blocks {
		tail := b.Certificate.Tail
		if _, err := p.Append(nil, s, tail.Size, &tail); !errors.Is(err, ErrAhead) {
			t.Fatalf("a proof of the entry after the tail: %v", err)
		}
		for step := range min(tail.Size, 30) {
			index := tail.Size - 1 - step
			if step%3 == 2 {
				index = random.Uint64N(tail.Size)
			}
			want := []byte("before")
			for _, hash := range h.Tree.Inclusion(index, tail.Size) {
				want = append(want, hash[:]...)
			}
			if got, err := p.Append([]byte("before"), s, index, &tail); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("the proof of %d in %d is wrong: %v", index, tail.Size, err)
			}
		}
	}
	if _, err := p.Append(nil, s, 0, &verify.Tail{Size: s.Size() + 1, Root: verify.Hash{1}}); !errors.Is(err, ErrAhead) {
		t.Fatalf("a proof under a tail that the store has not reached: %v", err)
	}
}
