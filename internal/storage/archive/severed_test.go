package archive_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// sealedAt saves a log of eight packs and a bit. Each seal has the certificate of the entries that the log had by then.
func sealedAt(t *testing.T, sizes ...uint64) (*archivetest.Source, string) {
	log, dir := logtest.New("severed"), t.TempDir()
	a := logtest.Must(archive.Open(dir, log.Genesis))
	var source *archivetest.Source
	for _, size := range append(sizes, 8*pack+5) {
		saved := log.Tree.Size() / pack * pack
		log.Fill(int(size - log.Tree.Size()))
		source = sourceOf(log)
		save(t, a, source, saved, size)
	}
	return source, dir
}

func TestTwoLostPacksInARowHideNoOtherWithoutAVotersRoots(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sealed, lost, reach uint64 // the log's size at its first seal, the first of the two packs, and the end of what a signature covers
	}{
		"a seal just before the gap":       {3*pack + 9, 3, 3 * pack},
		"a seal of its certificate's size": {3 * pack, 3, 3 * pack},
		"a seal of a power of two":         {pack + 1, 1, pack},
		"a seal whose own head is lost":    {7*pack + 9, 6, 6 * pack},
		"a certificate past its seal":      {2*pack + 2000, 3, 2*pack + 2000},
		"no seal before the gap":           {4*pack + 9, 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, dir := sealedAt(t, c.sealed)
			lose(t, logtest.Must(archive.Open(dir, source.Genesis)), dir, c.lost, c.lost+2)
			a := logtest.Must(archive.Open(dir, source.Genesis))
			for index := uint64(0); index < c.lost*pack; index += 1365 {
				_, err := a.Record(t.Context(), anchorAt(source, 8*pack), index)
				testkit.WantError(t, err, archive.ErrMissing)
				if s, err := a.Severed(t.Context(), source.History(), index); index >= c.reach {
					testkit.WantError(t, err, archive.ErrMissing)
				} else if err != nil || s.Entry.Leaf() != source.Entries[index].Leaf() || !slices.Equal(s.Proof, source.Tree.Inclusion(index, s.Certificate.Size)) {
					t.Errorf("entry %d is %+v: %v", index, s, err)
				}
			}
		})
	}
}

func TestNoSpoiltSealProvesAnEntry(t *testing.T) {
	t.Parallel()
	source, dir := sealedAt(t, pack+9, 3*pack+9)
	a := logtest.Must(archive.Open(dir, source.Genesis))
	lose(t, a, dir, 3, 5)
	seals := logtest.Must(filepath.Glob(dir + "/*/seals/*/*"))
	testkit.Must(t, os.Truncate(seals[0], 100))
	if s := logtest.Must(a.Severed(t.Context(), source.History(), 7)); s.Certificate.Size != 3*pack+9 {
		t.Errorf("the next seal does not stand in: %+v", s)
	}
	if s, err := a.Severed(t.Context(), logtest.New("another").History(), 7); err == nil {
		t.Errorf("another cluster believes %+v", s)
	}
	testkit.Must(t, os.Rename(seals[1], seals[0])) // Its proof is of another size.
	if s, err := a.Severed(t.Context(), source.History(), 7); err == nil {
		t.Errorf("got %+v", s)
	}
}
