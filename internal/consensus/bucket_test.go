package consensus

import (
	"maps"
	"math/rand/v2"
	"testing"

	"tally/verify"
)

func TestABucketAnswersAsAMapDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() verify.ID { return verify.ID{15: byte(random.Uint32()), 14: byte(random.IntN(64))} }
	b, want, size := newBucket(0), map[verify.ID]uint64{}, uint64(0)
	for range 200_000 {
		id := draw()
		_, known := want[id]
		if added := b.add(id, size); added == known {
			t.Fatalf("add(%v) = %v, and the id was known: %v", id, added, known)
		} else if added {
			want[id] = size
			size++
		}
		if random.IntN(2000) == 0 {
			before := len(want)
			size = random.Uint64N(size + 1)
			maps.DeleteFunc(want, func(_ verify.ID, index uint64) bool { return index >= size })
			if removed := b.truncate(size); removed != before-len(want) {
				t.Fatalf("truncate removed %d ids of %d", removed, before-len(want))
			}
		}
		id = draw()
		index, known := want[id]
		if got, found := b.find(id); got != index || found != known {
			t.Fatalf("find(%v) = %d, %v, want %d, %v", id, got, found, index, known)
		}
	}
}
