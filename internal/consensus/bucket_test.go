package consensus

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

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

// A bucket keeps only part of each index, and ids are not loaded in the log's order.
func TestAWindowKnowsWholeIndexes(t *testing.T) {
	for _, middle := range []uint64{1 << 30, 1 << 40, 5<<40 - 1, 1 << 62} {
		w, indexes := newWindow(60_000), []uint64{middle, middle - 1<<30, middle + 1<<30}
		for i, index := range indexes {
			w.add(verify.NewID(int64(i), [10]byte{}), index)
		}
		for i, want := range indexes {
			if got, _ := w.find(verify.NewID(int64(i), [10]byte{})); got != want {
				t.Errorf("got index %d, want %d", got, want)
			}
		}
	}
}

// BenchmarkWindow takes a million ids a second, with other work between the batches that empties the processor's caches.
func BenchmarkWindow(b *testing.B) {
	const batch = 1000
	w, entries, other := newWindow(2000), make([]verify.Entry, batch), make([]byte, 4<<20)
	var took time.Duration
	for now := int64(1); b.Loop(); now++ {
		for i := range entries {
			var random [10]byte
			binary.BigEndian.PutUint64(random[2:], rand.Uint64())
			entries[i] = verify.Entry{ID: verify.NewID(now, random), Kind: verify.KindOpaque, Submitter: "a"}
		}
		run := must(verify.NewRun(entries...))
		copy(other, other[len(other)/2:])
		began := time.Now()
		for i := range batch {
			w.prefetch(run, i)
			w.admit(run.ID(i), uint64(now*batch)+uint64(i), 0, now)
		}
		w.forget(w.boundary(0, now))
		took += time.Since(began)
	}
	b.ReportMetric(float64(took)/float64(b.N*batch), "ns/id")
}
