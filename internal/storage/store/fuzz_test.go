package store

import (
	"bytes"
	"testing"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func FuzzParseBlock(f *testing.F) {
	h := newHistory(30, 3)
	for _, v := range h.verified[9:13] {
		b := v.Block()
		f.Add(blockRecord{1, b.First, Ending{b.Certificate, b.Order}, v.Handover(), []extent{{9, 40}}, resultsOf(b)}.encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := parseBlock(data); err == nil && !bytes.Equal(b.encode(), data) {
			t.Fatal("a block has two encodings")
		}
	})
}

func FuzzParseCheckpoint(f *testing.F) {
	_, s := newHistory(260, 30).stopped(f)
	f.Add(s.capture().encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := parseCheckpoint(data); err == nil && !bytes.Equal(c.encode(), data) {
			t.Fatal("a checkpoint has two encodings")
		}
	})
}

func FuzzReadTile(f *testing.F) {
	_, s := newHistory(520, 30).stopped(f)
	for level, t := range s.view.Load().edge[:2] {
		f.Add([]byte(t.append(nil, 2)), uint8(level), uint8(2))
	}
	f.Fuzz(func(t *testing.T, data []byte, level, count uint8) {
		r := wire.NewReader(data)
		if tile := readTile(r, int(level), int(count)); r.Done() == nil && !bytes.Equal(tile.append(nil, int(count)), data) {
			t.Fatal("a tile has two encodings")
		}
	})
}

func FuzzParseHead(f *testing.F) {
	f.Add([]byte(label{segmentSize: DefaultSegmentSize, synced: 99}.append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		body := append(bytes.Clone(data), make([]byte, disk.SectorSize)...)[:disk.SectorSize-4]
		if l, found, err := parseHead(seal(body)); err == nil && (!found || !bytes.HasPrefix(body, l.append(nil))) {
			t.Fatalf("read %+v", l)
		}
	})
}

// FuzzRecord gives Open one record of any kind and contents, under a good checksum.
func FuzzRecord(f *testing.F) {
	h := newHistory(20, 5)
	fsys, _ := h.stopped(f)
	f.Add(uint8(kindInstall), []byte(appendHandovers(appendAnchor(nil, h.anchor(7)), h.Handovers)))
	f.Add(uint8(kindResults), []byte(appendResults(make([]byte, 8), [][]byte{{1}})))
	f.Add(uint8(kindIDs), make([]byte, 1+knownSize))
	f.Add(uint8(kindBlock), blockRecord{first: h.Tree.Size(), ending: Ending{Certificate: h.Certificate()}}.encode())
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		left := fsys.Clone()
		s := open(t, h.options(left))
		s.log.appendRecord(recordKind(kind), data)
		testkit.Must(t, s.Sync())
		if s, err := Open(h.options(left.Clone())); err == nil {
			h.checkEntries(t, s)
			testkit.Must(t, s.Close())
		}
	})
}

// FuzzFolder overwrites any part of any file. Whatever is then served must be right.
func FuzzFolder(f *testing.F) {
	h, fsys := newHistory(300, 40), disk.NewMem()
	s := open(f, h.options(fsys))
	for n := range h.verified {
		if testkit.Must(f, h.add(s, n)); n == len(h.verified)-3 {
			testkit.Must(f, s.checkpoint())
		}
	}
	testkit.Must(f, s.Sync())
	names, _ := files(f, fsys, testDir)
	for i := range names {
		f.Add(uint8(i), uint16(40), []byte{0xff, 0})
	}
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, junk []byte) {
		left := fsys.Clone()
		edit(t, left, names[int(file)%len(names)], func(data []byte) []byte {
			copy(data[int(offset)%len(data):], junk)
			return data
		})
		o := h.options(left)
		o.Fetch = h.fetch
		s := open(t, o)
		if s.Size() != h.Tree.Size() && !s.Damaged() {
			t.Fatalf("%d entries are left, with no word of damage", s.Size())
		}
		h.check(t, s, 0)
	})
}

func (h *history) checkEntries(t *testing.T, s *Store) {
	for index := s.First(); index < s.Size(); index++ {
		if got := logtest.Must(s.Record(index)).Entry; got.Leaf() != h.Entries[index].Leaf() {
			t.Fatalf("entry %d is %+v", index, got)
		}
	}
}
