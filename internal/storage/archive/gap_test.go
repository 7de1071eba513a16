package archive_test

import (
	"os"
	"path/filepath"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestASealBeforeAGapSaysNothingOfTheIDsInIt(t *testing.T) {
	l, folder := logtest.New("ids"), t.TempDir()
	var source *archivetest.Source
	var times []int64
	for n := range uint64(5) {
		l.Tail.Time += 2 * l.Genesis.HorizonMS
		times = append(times, l.Fill(archive.PackSize).Certificate.Time)
		source = archivetest.NewSource(l, make([][]byte, len(l.Entries)))
		logtest.Must(logtest.Must(archive.Open(folder, l.Genesis)).Save(t.Context(), source, n*archive.PackSize, (n+1)*archive.PackSize))
	}
	for _, name := range logtest.Must(filepath.Glob(folder + "/*/packs/*/*08192.*")) {
		testkit.Must(t, os.Remove(name))
	}
	a, anchor := logtest.Must(archive.Open(folder, l.Genesis)), logtest.Must(source.Anchor(5*archive.PackSize))
	testkit.Must(t, a.Label(t.Context()))
	testkit.Must(t, a.GiveUp(t.Context(), 2*archive.PackSize, 3*archive.PackSize))
	cleared := times[3] + l.Genesis.HorizonMS
	if from, _, err := a.IDsFrom(t.Context(), anchor, cleared); err != nil || from != 4*archive.PackSize {
		t.Errorf("the ids start at %d: %v", from, err)
	}
	if from, _, err := a.IDsFrom(t.Context(), anchor, times[2]+l.Genesis.HorizonMS-1); err == nil && from > 2*archive.PackSize {
		t.Errorf("the ids start at %d, though no seal clears the lost pack", from)
	}
}
