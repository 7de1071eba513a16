//go:build knownbugs

package store

import (
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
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
