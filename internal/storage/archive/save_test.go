package archive_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	"tally/internal/storage/archive/s3test"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestPacksDependOnTheLogAlone(t *testing.T) {
	source := sample()
	atOnce, inSteps := saved(t, source), newMemory()
	save(t, inSteps.open(), source, 0, pack+1)
	save(t, inSteps.open(), source, pack, 3*pack)
	save(t, inSteps.open(), source, 2*pack+17, 5*pack) // a node that began at a snapshot
	for name, want := range atOnce.objects {
		if !slices.Equal(inSteps.objects[name], want) {
			t.Errorf("%s differs", name)
		}
	}
	atOnce.puts = 0
	if save(t, atOnce.open(), source, 0, 5*pack); atOnce.puts != 0 {
		t.Errorf("saving again wrote %d objects", atOnce.puts)
	}
}

func TestAFailureAtEveryWriteReleasesNothing(t *testing.T) {
	source := sample()
	whole := newMemory()
	save(t, whole.open(), source, 0, 2*pack)
	for n := 1; n <= whole.puts; n++ {
		for _, storeAnyway := range []bool{false, true} {
			m := newMemory()
			m.failPut, m.storeAnyway = n, storeAnyway
			a := m.open()
			if held, err := a.Save(t.Context(), source, 0, 2*pack); held != 0 || !errors.Is(err, errDown) {
				t.Fatalf("write %d failed, and Save holds %d: %v", n, held, err)
			}
			for p := range uint64(2) {
				if len(m.named(p, true)) > len(m.named(p, false)) {
					t.Fatalf("write %d failed, and left a head without its part", n)
				}
			}
			if save(t, a, source, 0, 2*pack); !sameObjects(m, whole) {
				t.Fatalf("write %d failed, and the retry left another archive", n)
			}
		}
	}
}

func TestANodeWaitsForTheLogBeforeItsOwn(t *testing.T) {
	source, m := sample(), newMemory()
	a := m.open()
	save(t, a, source, 0, pack)
	for _, from := range []uint64{pack + 3, 2 * pack} {
		if held, err := a.Save(t.Context(), source, from, 5*pack); held != from || !errors.Is(err, archive.ErrMissing) {
			t.Errorf("from %d holds %d: %v", from, held, err)
		}
	}
	if err := a.Confirm(t.Context(), anchorAt(source, 2*pack)); !errors.Is(err, archive.ErrMissing) {
		t.Errorf("confirmed a pack that is not there: %v", err)
	}
	if err := a.Confirm(t.Context(), anchorAt(source, pack)); err != nil {
		t.Error(err)
	}
	part := m.named(0, false)[0]
	m.flip(part, len(m.objects[part])-1)
	if held, err := a.Save(t.Context(), source, 100, 5*pack); held != 100 || !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("a node let go of records whose archived copy is damaged: %d, %v", held, err)
	}
}

func TestADamagedNodeDoesNotSpreadItsDamage(t *testing.T) {
	for name, spoil := range map[string]func(*archivetest.Source){
		"entry":  func(s *archivetest.Source) { s.Entries[9].Attachment = []byte("x") },
		"thin":   func(s *archivetest.Source) { s.Entries[9] = s.Entries[9].Thin() },
		"result": func(s *archivetest.Source) { s.Results[9] = nil },
		"seal":   func(s *archivetest.Source) { s.Handovers = nil },
	} {
		source, m := sourceOf(sample().Fork()), newMemory()
		spoil(source)
		if held, err := m.open().Save(t.Context(), source, 0, pack); held != 0 || err == nil {
			t.Errorf("a bad %s was archived", name)
		}
		save(t, m.open(), sample(), 0, pack)
	}
}

func TestANewerFormatIsNotOverwritten(t *testing.T) {
	m := saved(t, sample())
	m.objects[m.named(0, true)[0]] = []byte("tally pack\n\x02")
	if held, err := m.open().Save(t.Context(), sample(), 0, pack); held != 0 || err == nil || !strings.Contains(err.Error(), "newer format") {
		t.Fatalf("holds %d: %v", held, err)
	}
}

func TestASuccessorCarriesOnItsAncestorsArchive(t *testing.T) {
	folder := t.TempDir()
	save(t, logtest.Must(archive.Open(folder, sample().Genesis)), sample(), 0, 5*pack)
	log := sample().Successor()
	log.Fill(pack)
	a := logtest.Must(archive.Open(folder, log.Genesis))
	save(t, a, sourceOf(log), 5*pack, 6*pack)
	checkSeals(t, a, 6*pack)
}

func TestAnotherClusterIsNamed(t *testing.T) {
	folder, other := t.TempDir(), logtest.New("other").Genesis
	save(t, logtest.Must(archive.Open(folder, sample().Genesis)), sample(), 0, pack)
	var err error
	for _, err = range logtest.Must(archive.Open(folder, other)).Seals(t.Context()) {
		continue
	}
	if !errors.Is(err, verify.ErrCluster) || !strings.Contains(err.Error(), other.ID().String()) ||
		!strings.Contains(err.Error(), sample().Genesis.ID().String()) {
		t.Fatalf("got %v", err)
	}
}

func TestNodesRaceOnAFolder(t *testing.T) { checkRace(t, t.TempDir()) }

func TestNodesRaceOnSeaweedFS(t *testing.T) { checkRace(t, s3test.Start(t)) }

func checkRace(t *testing.T, location string) {
	t.Helper()
	source := sample()
	var nodes errgroup.Group
	for node := range uint64(3) {
		nodes.Go(func() error {
			_, err := logtest.Must(archive.Open(location, source.Genesis)).Save(t.Context(), source, 0, (3+node)*pack)
			return err
		})
	}
	if err := nodes.Wait(); err != nil {
		t.Fatal(err)
	}
	a := logtest.Must(archive.Open(location, source.Genesis))
	if _, err := readBack(t, a, source, 0, 5*pack); err != nil {
		t.Fatal(err)
	}
	if index, found, err := a.Lookup(t.Context(), anchorAt(source, 5*pack), source.Entries[9000].ID); index != 9000 || !found {
		t.Fatalf("entry 9000: %d, %v", index, err)
	}
	checkSeals(t, a, 5*pack)
}

func checkSeals(t *testing.T, a *archive.Archive, want uint64) {
	t.Helper()
	var size uint64
	for sealed, err := range a.Seals(t.Context()) {
		for ; err == nil && size < sealed.Anchor.Size(); size += pack {
			err = a.Inspect(t.Context(), sealed.Anchor, size/pack, func([]archive.Record) error { return nil })
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if size != want {
		t.Fatalf("the seals reach %d, want %d", size, want)
	}
}

func TestALostPackIsNotRefilledFromAHistoryThatTheNextHeadContradicts(t *testing.T) {
	t.Parallel()
	source, other := sample(), logtest.New("archive")
	other.Readmit(1)
	other.Fill(pack)
	m := saved(t, source)
	delete(m.objects, m.named(0, true)[0])
	if _, err := m.open().Save(t.Context(), sourceOf(other), 0, pack); !errors.Is(err, archive.ErrConflict) || len(m.named(0, true)) > 0 {
		t.Fatalf("the heads are %q: %v", m.named(0, true), err)
	}
	save(t, m.open(), source, 0, pack)
}
