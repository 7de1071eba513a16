package retention

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func (h *history) checkSevered(t *testing.T, s node, known *verify.History, indexes ...uint64) {
	t.Helper()
	for _, index := range indexes {
		_, err := s.Record(index)
		testkit.WantError(t, err, store.ErrPruned)
		found, err := s.Severed(known, index)
		if err != nil || found.Entry.Leaf() != h.Entries[index].Leaf() || !slices.Equal(found.Proof, h.Tree.Inclusion(index, found.Certificate.Size)) {
			t.Errorf("entry %d is %+v: %v", index, found, err)
		}
	}
}

func TestPartOfALostPackIsServedFromALogThatWasSetAside(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.jump(t, s, 8, 2*pack+7) // Less than a pack.
	end := logtest.Must(s.SkippedLogs())[0].End.Size()
	objects.lose(t, "*00000.*")
	follow(s, 5*pack, false)
	_ = retainAll(s) // It reports the loss.
	h.checkSevered(t, s, h.History(), 0, end-1)
	_, err := s.Severed(h.History(), end)
	testkit.WantError(t, err, store.ErrPruned)

	// A successor that inherits only the first block takes that one, and nothing of the rest.
	inherited := logtest.New("retain")
	inherited.Tail.Forgotten = h.Blocks[0].Certificate.Forgotten
	inherited.Fill(333)
	known := inherited.Successor().History()
	h.checkSevered(t, s, known, 0, 332)
	_, err = s.Severed(known, 333)
	testkit.WantError(t, err, store.ErrPruned)
}

func TestASealCountsOnlyWhereANodeHasNoRoots(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, rooted := h.archived(t)
		rooted.SetFloor(rooted.Size())
		testkit.Must(t, retainAWhile(rooted))

		// Whoever has the keys seals another first pack.
		other := &history{Log: logtest.New("retain")}
		other.Append(logtest.Entry(1 << 20))
		other.Readmit(1)
		other.Fill(pack)
		other.catchUp()
		forged, _ := other.archived(t)
		objects.lose(t, "*")
		for _, name := range slices.Concat(forged.objects("packs/*/*"), forged.objects("seals/*/*")) {
			testkit.Must(t, os.Rename(name, filepath.Join(objects.dir, logtest.Must(filepath.Rel(forged.dir, name)))))
		}
		rootless := open(t, h.retaining(disk.NewMem(), objects))
		testkit.Must(t, rootless.Install(h.anchor(4*pack+7), h.Handovers))
		logtest.Must(rootless.Severed(h.History(), 0))

		fresh := h.retaining(rooted.options.FS, objects)
		testkit.Must(t, rooted.Close())
		if found, err := open(t, fresh).Severed(h.History(), 0); err == nil {
			t.Errorf("against its own roots, a node serves %+v", found)
		}
	})
}
