package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestASealShowsThatWhatWasGivenUpHadNoRecentIDs(t *testing.T) {
	l, folder := logtest.New("ids"), t.TempDir()
	var source *archivetest.Source
	var times []int64
	for n := range uint64(5) {
		if a := logtest.Must(archive.Open(folder, l.Genesis)); n == 3 {
			testkit.Must(t, errors.Join(os.RemoveAll(filepath.Join(folder, l.Genesis.ID().String())), a.Label(t.Context()), a.GiveUp(t.Context(), 0, n*archive.PackSize)))
		}
		l.Tail.Time += 2 * l.Genesis.HorizonMS
		times = append(times, l.Fill(archive.PackSize).Certificate.Time)
		source = archivetest.NewSource(l, make([][]byte, len(l.Entries)))
		logtest.Must(logtest.Must(archive.Open(folder, l.Genesis)).Save(t.Context(), source, n*archive.PackSize, (n+1)*archive.PackSize))
	}
	a, anchor := logtest.Must(archive.Open(folder, l.Genesis)), logtest.Must(source.Anchor(5*archive.PackSize))
	cleared := times[3] + l.Genesis.HorizonMS
	if from, _, err := a.IDsFrom(t.Context(), anchor, cleared); err != nil || from != 4*archive.PackSize {
		t.Errorf("the ids start at %d: %v", from, err)
	}
	if from, _, err := a.IDsFrom(t.Context(), anchor, cleared-1); err == nil && from > 0 {
		t.Errorf("the ids start at %d, though no seal clears the lost packs", from)
	}
}

func TestASealPastASnapshotShowsThatWhatWasGivenUpHadNoRecentIDs(t *testing.T) {
	source, folder := sample(), t.TempDir()
	a := logtest.Must(archive.Open(folder, source.Genesis))
	testkit.Must(t, errors.Join(a.Label(t.Context()), a.GiveUp(t.Context(), 0, 3*pack)))
	save(t, a, source, 3*pack, 5*pack)
	cleared := logtest.Must(a.Newest(t.Context())).Certificate.Time + source.Genesis.HorizonMS
	for _, size := range []uint64{3*pack + 77, 4 * pack, 4*pack + 1000} {
		if from, _, err := a.IDsFrom(t.Context(), anchorAt(source, size), cleared); err != nil || from != size {
			t.Errorf("the ids before index %d start at %d: %v", size, from, err)
		}
	}
}
