package roots

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
)

const (
	// tierHeight is the distance between the heights that are stored. So the files take 84 bytes a pack, and no other subtree takes over 128 records.
	tierHeight = 8
	// RecordSize is the length of what AppendRecord writes.
	RecordSize = NodeSize + crc32.Size

	namePrefix = "roots-1." // with the format's version
	holesName  = namePrefix + "holes"
)

// Files are the roots in a folder. Each stored height has a file, with each subtree's record at a fixed place.
// A record that fails its checksum is unknown, so a crash, a full disk or damage costs only what is then filled in again.
// They are safe for concurrent use, also by several processes.
type Files struct {
	FS  disk.FS
	Dir string
}

// IsFile reports whether a name in their folder is one of the Files.
func IsFile(name string) bool {
	height, ours := strings.CutPrefix(name, namePrefix)
	_, notNumber := strconv.ParseUint(height, 10, 8)
	return name == holesName || ours && notNumber == nil
}

func (f Files) path(height int) string { return filepath.Join(f.Dir, namePrefix+strconv.Itoa(height)) }

// checksum covers the record's place too, so one that was written elsewhere is unknown.
func checksum(s Subtree, node []byte) uint32 {
	place := binary.BigEndian.AppendUint64([]byte{byte(s.Height)}, s.N)
	return crc32.Update(crc32.ChecksumIEEE(place), crc32.IEEETable, node)
}

// AppendRecord encodes a subtree's node with a checksum.
func AppendRecord(w wire.Writer, s Subtree, n Node) wire.Writer {
	w = n.Append(w)
	w.U32(checksum(s, w[len(w)-NodeSize:]))
	return w
}

// ParseRecord decodes what AppendRecord wrote of the same subtree.
func ParseRecord(s Subtree, record []byte) (_ Node, sound bool) {
	r := wire.NewReader(record)
	n := ReadNode(r)
	sum := r.U32()
	return n, r.Err() == nil && sum == checksum(s, record[:NodeSize])
}

// Read is a Source.
func (f Files) Read(_ context.Context, first Subtree, count int) ([]Node, error) {
	return f.readWith(nil, first, count)
}

// readWith takes the holes as given, unless they are nil.
func (f Files) readWith(holes map[Subtree]Node, first Subtree, count int) ([]Node, error) {
	r := reader{files: f, blocks: map[int]block{}, holes: holes}
	return Each(first, count, r.node)
}

// reader holds the last block that it has read of each file.
type reader struct {
	files  Files
	blocks map[int]block
	holes  map[Subtree]Node // nil until they are read
}

// block is MaxRun records, or fewer where the file ends.
type block struct {
	n       uint64
	records []byte
}

func (r *reader) node(s Subtree) (Node, error) {
	if s.Height%tierHeight == 0 {
		b, held := r.blocks[s.Height]
		if !held || b.n != s.N/MaxRun {
			b = block{s.N / MaxRun, r.files.read(Subtree{s.Height, s.N - s.N%MaxRun}, MaxRun)}
			r.blocks[s.Height] = b
		}
		if n, sound := ParseRecord(s, b.records[min(len(b.records), int(s.N%MaxRun)*RecordSize):]); sound {
			return n, nil
		}
	}
	if s.Height > 0 {
		if children, err := Each(s.Below(1), 2, r.node); err == nil {
			return fold(children), nil
		}
	}
	if r.holes == nil {
		r.holes, _ = r.files.holes() // What cannot be read is unknown.
	}
	if n, known := r.holes[s]; known {
		return n, nil
	}
	return Node{}, fmt.Errorf("%v: %w", s, ErrUnknown)
}

// read returns as many records as can be read. The others are unknown, whatever the cause.
func (f Files) read(first Subtree, count int) []byte {
	file, err := disk.Open(f.FS, f.path(first.Height))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }() // It is only read.
	records := make([]byte, count*RecordSize)
	n, _ := io.ReadFull(io.NewSectionReader(file, int64(first.N)*int64(RecordSize), int64(len(records))), records)
	return records[:n]
}

// Write durably stores the roots of consecutive packs, which the caller has verified.
func (f Files) Write(firstPack uint64, packs []Node) error {
	if _, err := f.put(Subtree{0, firstPack}, packs); err != nil {
		return err
	}
	return f.sync(0)
}

// put stores subtrees of a stored height, and reports whether that has changed the file.
func (f Files) put(first Subtree, nodes []Node) (changed bool, _ error) {
	var records wire.Writer
	for i, n := range nodes {
		records = AppendRecord(records, first.After(i), n)
	}
	if bytes.Equal(records, f.read(first, len(nodes))) {
		return false, nil
	}
	file, err := f.FS.OpenFile(f.path(first.Height), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return false, err
	}
	_, err = file.WriteAt(records, int64(first.N)*int64(RecordSize))
	return true, errors.Join(err, file.Close())
}

func (f Files) sync(height int) error {
	file, err := f.FS.OpenFile(f.path(height), os.O_RDWR)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), f.FS.SyncDir(f.Dir))
}

// holes are the subtrees whose own roots are proved, and nothing below them. Other packs' proofs need no more.
func (f Files) holes() (map[Subtree]Node, error) {
	holes := map[Subtree]Node{}
	raw, err := disk.ReadFile(f.FS, filepath.Join(f.Dir, holesName))
	if err != nil && !disk.IsLost(err) {
		return holes, err
	}
	for r := wire.NewReader(raw); r.Len() > 0 && r.Err() == nil; {
		s := Subtree{int(r.U8()), r.U64()}
		if n, sound := ParseRecord(s, r.Raw(RecordSize)); sound {
			holes[s] = n
		}
	}
	return holes, nil
}

func (f Files) writeHoles(stored, holes map[Subtree]Node) error {
	path := filepath.Join(f.Dir, holesName)
	if maps.Equal(holes, stored) {
		return nil
	} else if len(holes) == 0 {
		if err := f.FS.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	var w wire.Writer
	for s, n := range holes {
		w.U8(uint8(s.Height))
		w.U64(s.N)
		w = AppendRecord(w, s, n)
	}
	return disk.WriteFile(f.FS, path, w)
}
