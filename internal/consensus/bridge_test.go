package consensus

import (
	"math/rand/v2"
	"testing"

	"tally/verify"
)

func TestAWindowListsTheIDsOfARangeAsTheyWereAdded(t *testing.T) {
	w, random := newWindow(60_000), rand.NewChaCha8([32]byte{})
	const first = 1 << 41 // beyond the bits that a bucket keeps of an index
	added := map[uint64]verify.ID{}
	for index := uint64(first); index < first+3000; index++ {
		var rest [10]byte
		_, _ = random.Read(rest[:])
		added[index] = verify.NewID(1_800_000_000_000+int64(random.Uint64()%5000), rest)
		w.add(added[index], index)
	}
	ids, all := w.between(first+1000, first+2500, 1500)
	for _, got := range ids {
		if got.ID != added[got.Index] || got.Index < first+1000 || got.Index >= first+2500 {
			t.Fatalf("it lists %v at index %d", got.ID, got.Index)
		}
	}
	if _, allOfMore := w.between(first+1000, first+2501, 1500); !all || len(ids) != 1500 || allOfMore {
		t.Errorf("it lists %d ids, all: %v; and more than the bound: %v", len(ids), all, allOfMore)
	}
}

func TestABridgeIsWholeOnlyWithAllItsOwnPartsInOrder(t *testing.T) {
	part := func(from uint64, number uint8) *Bridge { return &Bridge{From: from, Part: number, Parts: 3} }
	var b bridges
	for i, m := range []*Bridge{part(1, 1), part(1, 0), part(1, 2), part(1, 1), part(2, 2), part(2, 0), part(1, 1), part(2, 1), part(2, 1)} {
		if b.gather(m) != nil {
			t.Fatalf("message %d made a whole bridge", i)
		}
	}
	if whole := b.gather(part(2, 2)); len(whole) != 3 || whole[0].From != 2 || whole[1].From != 2 {
		t.Errorf("the last part gave %v", whole)
	}
}
