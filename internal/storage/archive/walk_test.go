package archive_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/testing/kit/logtest"
)

const roundTrip = 20 * time.Millisecond

type distant struct{ *memory }

func (d distant) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	time.Sleep(roundTrip)
	return d.memory.Get(ctx, name, offset, length)
}

// A statement learns each entry's index from the one after it, so its cost is counted in round trips.
func TestWalkingBackThroughThePacksTakesLittleOverARoundTripAnEntry(t *testing.T) {
	const packs = 32
	log := logtest.New("archive")
	log.Fill(packs * pack)
	source := sourceOf(log)
	objects, anchor := saved(t, source), anchorAt(source, packs*pack)
	synctest.Test(t, func(t *testing.T) {
		a, began := logtest.Must(archive.New(distant{objects}, log.Genesis)), time.Now()
		for n := range uint64(packs) {
			index := (packs-1-n)*pack + 7
			logtest.Must(a.Records(t.Context(), anchor, index, 1))
			for level := 0; 1<<level < anchor.Size(); level++ {
				for _, tree := range []archive.Tree{archive.EntryTree, archive.ResultTree} {
					logtest.Must(a.Hash(t.Context(), anchor, tree, level, index>>level^1))
				}
			}
		}
		if trips := time.Since(began) / roundTrip; trips > packs*5/4 {
			t.Errorf("%d entries with their proofs took %d round trips", packs, trips)
		}
		time.Sleep(time.Second)
	})
}
