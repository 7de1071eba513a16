//go:build knownbugs

package store

import (
	"errors"
	"path/filepath"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestDamageToTheLastSyncedRecordsBeforeAPowerCutIsNoticed(t *testing.T) {
	h, fsys := newHistory(100, 10), disk.NewMem()
	o := h.options(fsys)
	o.Boot[0], o.SegmentSize = 1, 1<<20
	s := open(t, o)
	h.fill(t, s)
	testkit.Must(t, s.Sync())
	last := s.Stage([]byte("a vote that was synced"))
	testkit.Must(t, s.Sync())
	cut := fsys.Crash(nil)
	edit(t, cut, s.log.name(0), func(data []byte) []byte { data[last] ^= 1; return data })
	o = h.options(cut)
	o.Boot[0] = 2
	if !open(t, o).Damaged() {
		knownbugs.Show(t, "a synced record was cut off as a torn tail")
	}
}

func TestAMendedLogOutlivesItsIndex(t *testing.T) {
	h := newHistory(2700, 9)
	fsys, s := h.stopped(t)
	testkit.Must(t, fsys.Remove(s.log.name(s.log.length)))
	o := h.options(fsys)
	o.Fetch = h.fetch
	s = open(t, o)
	testkit.Must(t, errors.Join(s.mendFiles(), s.Close()))
	index := filepath.Join(testDir, indexDir)
	for _, file := range logtest.Must(fsys.List(index)) {
		testkit.Must(t, fsys.Remove(filepath.Join(index, file.Name)))
	}
	if size := open(t, h.options(fsys)).Size(); size < h.Tree.Size() {
		knownbugs.Show(t, "the log was cut from %d entries to %d", h.Tree.Size(), size)
	}
}
