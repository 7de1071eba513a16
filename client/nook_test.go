package client

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAQueueInANookIsLikeAnyOther(t *testing.T) {
	t.Parallel()
	var room nook[int]
	var got, want []int
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 10_000 {
		got, want = room.push(got, i), append(want, i)
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		if random.IntN(4) == 0 {
			gone := random.IntN(len(want) + 1)
			got, want = got[gone:], want[gone:]
		}
	}
}
