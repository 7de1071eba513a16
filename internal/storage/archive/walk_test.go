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
	const packs = 64
	log := logtest.New("archive")
	log.Fill(packs * pack)
	source := sourceOf(log)
	objects, anchor := saved(t, source), anchorAt(source, packs*pack)
	synctest.Test(t, func(t *testing.T) {
		a, began := logtest.Must(archive.New(distant{objects}, log.Genesis)), time.Now()
		// The first pass finds the entries, and the second proves them.
		for n := range uint64(packs) {
			logtest.Must(a.Record(t.Context(), anchor, (packs-1-n)*pack+7))
		}
		for index := uint64(7); index < anchor.Size(); index += pack {
			if r := logtest.Must(a.Record(t.Context(), anchor, index)); r.Entry.ID != log.Entries[index].ID {
				t.Fatalf("entry %d is %v", index, r.Entry.ID)
			}
			for level, want := range log.Tree.Inclusion(index, anchor.Size()) {
				logtest.Must(a.Hash(t.Context(), anchor, archive.ResultTree, level, index>>level^1))
				if got := logtest.Must(a.Hash(t.Context(), anchor, archive.EntryTree, level, index>>level^1)); got != want {
					t.Fatalf("hash %d of the proof of entry %d is wrong", level, index)
				}
			}
		}
		if trips := time.Since(began) / roundTrip; trips > packs*5/4 {
			t.Errorf("%d entries with their proofs took %d round trips", packs, trips)
		}
		time.Sleep(time.Second)
	})
}
