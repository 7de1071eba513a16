package archive_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"path"
	"slices"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestEveryAnchorReadsEverythingBelowIt(t *testing.T) {
	source := sample()
	a := saved(t, source).open()
	for _, size := range []uint64{1, 7, pack, pack + 1, 3*pack - 5, 5 * pack} {
		if reached, err := readBack(t, a, source, 0, size); err != nil {
			t.Fatalf("anchor %d, index %d: %v", size, reached, err)
		}
		anchor := anchorAt(source, size)
		for tree, want := range []*logtest.Tree{&source.Tree, &source.ResultTree} {
			for level := range 16 {
				for n := uint64(0); n < size>>level; n += 1 + size>>level/9 {
					if got, err := a.Hash(t.Context(), anchor, archive.Tree(tree), level, n); err != nil || got != want.Hash(level, n) {
						t.Fatalf("anchor %d, tree %d, level %d, node %d: %v", size, tree, level, n, err)
					}
				}
				if _, err := a.Hash(t.Context(), anchor, archive.Tree(tree), level, size>>level); err == nil {
					t.Fatalf("anchor %d vouched for a subtree past its end", size)
				}
			}
		}
		if _, err := a.Records(t.Context(), anchor, size, 1); err == nil {
			t.Fatalf("anchor %d vouched for a record past its end", size)
		}
	}
}

func TestLargeEntriesAreSplitIntoParts(t *testing.T) {
	log := logtest.New("archive")
	log.Fill(100)
	for i := range 10 {
		e := logtest.Entry(-1 - i)
		e.Attachment = make([]byte, verify.MaxPayload-len(e.Command))
		log.Append(e)
	}
	log.Fill(pack)
	source := sourceOf(log)
	m := saved(t, source)
	if _, err := readBack(t, m.open(), source, 0, pack); err != nil || len(m.named(0, false)) != 2 {
		t.Fatalf("parts %v: %v", m.named(0, false), err)
	}
}

func TestARangeIsNotFoundWhileAnyPackLacksOneOfItsParts(t *testing.T) {
	log := logtest.New("archive")
	log.Fill(3 * pack)
	for i := range 10 {
		e := logtest.Entry(-1 - i)
		e.Attachment = make([]byte, verify.MaxPayload-len(e.Command))
		log.Append(e)
	}
	log.Fill(9 * pack)
	m := saved(t, sourceOf(log))
	check := func() error {
		return logtest.Must(archive.New(listed{m}, log.Genesis)).CheckRange(t.Context(), 0, 12*pack)
	}
	if err := check(); err != nil || len(m.named(3, false)) != 2 {
		t.Fatalf("parts %v: %v", m.named(3, false), err)
	}
	delete(m.objects, m.named(3, false)[1])
	for range 10 { // No process has seen the pack whole, and none may depend on drawing it.
		if gone, ok := errors.AsType[archive.VanishedError](check()); !ok || gone.First != 3*pack {
			t.Fatalf("it misses %+v", gone)
		}
	}
}

// listed is a bucket in memory that can be listed.
type listed struct{ *memory }

func (l listed) List(_ context.Context, folder string) (names []string, _ error) {
	for _, name := range slices.Sorted(maps.Keys(l.objects)) {
		if path.Dir(name) == folder {
			names = append(names, path.Base(name))
		}
	}
	return names, nil
}

func TestLookup(t *testing.T) {
	log := logtest.New("archive")
	log.Fill(3 * pack)
	late := logtest.Entry(5) // resent long after it was made
	late.ID[15] ^= 0xff
	log.Append(late)
	log.Fill(2 * pack)
	source := sourceOf(log)
	m := saved(t, source)
	anchor := anchorAt(source, 4*pack+50)
	for _, want := range []uint64{0, 5, pack - 1, pack, 3 * pack, 4*pack + 49} {
		if got, found, err := m.open().Lookup(t.Context(), anchor, log.Entries[want].ID); !found || got != want || err != nil {
			t.Errorf("entry %d: %d, %v, %v", want, got, found, err)
		}
	}
	for _, id := range []verify.ID{log.Entries[4*pack+50].ID, verify.NewID(logtest.Start+9, [10]byte{1}), {}} {
		if got, found, err := m.open().Lookup(t.Context(), anchor, id); found || err != nil {
			t.Errorf("%v: %d, %v, %v", id, got, found, err)
		}
	}
	m.gets = 0
	if _, found, _ := m.open().Lookup(t.Context(), anchor, logtest.Entry(10*pack).ID); found || m.gets > 2 {
		t.Errorf("an id newer than the archive took %d requests", m.gets)
	}
	m.flip(m.named(0, true)[0], 1000)
	if _, _, err := m.open().Lookup(t.Context(), anchor, log.Entries[5].ID); !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("a damaged index of ids gave %v", err)
	}
}

func TestDamageIsNeverServedAndCostsOnePack(t *testing.T) {
	source := sample()
	whole := saved(t, source)
	head, part := whole.named(3, true)[0], whole.named(3, false)[0]
	for name, spoil := range map[string]func(*memory){
		"a flipped record": func(m *memory) { m.flip(part, len(m.objects[part])/2) },
		"a flipped result": func(m *memory) { m.flip(part, 5) },
		"a short part":     func(m *memory) { m.objects[part] = m.objects[part][:len(m.objects[part])-1] },
		"a missing part":   func(m *memory) { delete(m.objects, part) },
		"another's part":   func(m *memory) { m.objects[part] = m.objects[m.named(2, false)[0]] },
		"a flipped leaf":   func(m *memory) { m.flip(head, 100_000) },
		"an empty head":    func(m *memory) { m.objects[head] = nil },
		"a missing head":   func(m *memory) { delete(m.objects, head) },
		"another's head":   func(m *memory) { m.objects[head] = m.objects[m.named(2, true)[0]] },
	} {
		t.Run(name, func(t *testing.T) {
			m := whole.clone()
			spoil(m)
			a := m.open()
			reached, err := readBack(t, a, source, 2*pack, 5*pack)
			if reached/pack != 3 || !errors.Is(err, archive.ErrDamaged) && !errors.Is(err, archive.ErrMissing) {
				t.Fatalf("read up to %d: %v", reached, err)
			}
			if _, err := readBack(t, a, source, 4*pack, 5*pack); err != nil {
				t.Fatalf("the next pack: %v", err)
			}
			save(t, m.open(), source, 3*pack, 5*pack)
			if _, err := readBack(t, a, source, 3*pack, 5*pack); err != nil || !sameObjects(m, whole) {
				t.Fatalf("after a node with the records saved again: %v", err)
			}
		})
	}
}

// Checksums are no defence against someone who rewrites the archive. The anchor is.
func TestAWellFormedForgeryIsNeverServed(t *testing.T) {
	source := sample()
	forgedLog := logtest.New("archive")
	entries := slices.Clone(source.Entries[:pack])
	entries[7].Command = []byte("forged")
	forgedLog.Append(entries...)
	forgedResults := sourceOf(source.Log)
	forgedResults.Results[7] = []byte("forged")
	for name, forged := range map[string]*memory{
		"entry":  saved(t, sourceOf(forgedLog)),
		"result": saved(t, archivetest.NewSource(source.Log, forgedResults.Results)),
	} {
		m := saved(t, source)
		maps.Copy(m.objects, forged.objects)
		for _, size := range []uint64{8, pack, 5 * pack} {
			if reached, err := readBack(t, m.open(), source, 0, size); reached > 7 || !errors.Is(err, archive.ErrDamaged) {
				t.Errorf("a forged %s under anchor %d: read up to %d: %v", name, size, reached, err)
			}
		}
		before := m.clone()
		if held, err := m.open().Save(t.Context(), source, 0, pack); held != 0 || !errors.Is(err, archive.ErrConflict) || !sameObjects(m, before) {
			t.Errorf("saving over a forged %s holds %d: %v", name, held, err)
		}
	}
}

// FuzzSpoiledObjects overwrites some bytes of an object, and may then mend the checksum of the
// section that they are in, so that the decoders behind the checksums are reached.
func FuzzSpoiledObjects(f *testing.F) {
	source := sample()
	whole := newMemory()
	save(f, whole.open(), source, 0, 2*pack)
	names := slices.Sorted(maps.Keys(whole.objects))
	for i := range names {
		for _, at := range []int{11, 30, 400, 20_000, len(whole.objects[names[i]]) - 70} {
			f.Add(uint8(i), uint32(at), []byte{0xff, 0, 7}, at%2 == 0)
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, at uint32, junk []byte, mend bool) {
		m, name := whole.clone(), names[int(which)%len(names)]
		object := slices.Clone(m.objects[name])
		start := int(at) % len(object)
		from, to := sectionAround(object, start)
		copy(object[start:], junk)
		if sum := sha256.Sum256(object[from:to]); mend {
			copy(object[to:], sum[:])
		}
		m.objects[name] = object
		a := m.open()
		_, _ = readBack(t, a, source, 0, 2*pack)
		if index, found, _ := a.Lookup(t.Context(), anchorAt(source, 2*pack), source.Entries[9].ID); found && index != 9 {
			t.Fatalf("entry 9 was found at %d", index)
		}
		if held, _ := a.Save(t.Context(), source, 0, 2*pack); held > 0 {
			if _, err := readBack(t, m.open(), source, 0, held); err != nil {
				t.Fatalf("Save let go of records that cannot be read: %v", err)
			}
		}
	})
}

// sectionAround finds the checksummed bytes around an offset, from the sizes that spec/storage-formats.md gives.
func sectionAround(object []byte, at int) (from, to int) {
	const ids = 4 * pack
	for _, preface := range []int{20 + 80, 20 + 3*80} {
		if len(object) < preface+ids || sha256.Sum256(object[:preface]) != [32]byte(object[preface:]) {
			continue
		}
		switch table := preface + 32 + ids + 32; {
		case at < preface+32:
			return 0, preface
		case at < table:
			return preface + 32, table - 32
		default:
			return table, len(object) - 32
		}
	}
	return 0, len(object) - 32
}
