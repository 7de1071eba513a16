package store

import (
	"bytes"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestASkippedLogIsReadWhereTheArchiveHasOnlyThePacksHead(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.jump(t, s, 8, 2*pack+7) // Less than a pack.
	end := logtest.Must(s.skips())[0].end.Size()
	want := logtest.Must(s.Record(end - 1))
	removeObjects(t, objects, "*00000.[0-9a-f]*")
	next := uint64(0)
	testkit.Must(t, s.Records(0, end, func(index uint64, r Record) error {
		if next++; r.Entry.Leaf() != h.Entries[index].Leaf() || index == end-1 && !bytes.Equal(r.Result, want.Result) {
			t.Errorf("entry %d is %+v", index, r)
		}
		return nil
	}))
	if _, err := s.Record(end); err == nil || next != end {
		t.Errorf("it served %d of %d entries, and the next gave %v", next, end, err)
	}
}
