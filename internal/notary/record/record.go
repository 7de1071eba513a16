// Package record keeps a small value on disk that is replaced very often, at the cost of one write and one sync.
//
// The file has two pages, which take the values in turn. A write never touches the newest durable value, so a power cut
// leaves that one or the next. Each sector of a page holds the same version, sequence number, value and CRC-32C, so one
// that rots does not bring an older value back. A power cut leaves each sector old or new, so a page with no sound sector
// is damage, and may have held the newest value. The file never changes its size, so a sync has no metadata to write.
//
// A value may end with an annex. That lies where the fifth release has padding, so it reads the value without.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
)

const (
	version              = 1
	pageSize, sectorSize = 4096, 512
	summed               = sectorSize - 4
	// MaxValue leaves room for the version, the sequence number and the lengths of the value's two parts.
	MaxValue = summed - 1 - 8 - 2*4
)

// ErrDamaged means that the file may have lost the last value that was saved.
var ErrDamaged = errors.New("it is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record is an open file. Page sequence%2 holds the newest durable value, and the other one is free.
// It is not safe for concurrent use.
type Record struct {
	file     disk.File
	sequence uint64
	failure  error
	page     [pageSize]byte // is used again, or it would be half of a notary's garbage
}

// Create durably makes the file with its first value, in place of any other.
func Create(fsys disk.FS, path string, value []byte) error {
	pages := make([]byte, 2*pageSize)
	encode(pages[pageSize:], 1, value, nil)
	return disk.WriteFile(fsys, path, pages)
}

func encode(page []byte, sequence uint64, value, annex []byte) {
	if size := len(value) + len(annex); size > MaxValue {
		panic(fmt.Sprintf("record: a value of %d bytes does not fit a sector", size))
	}
	sector := page[:sectorSize]
	clear(sector)
	w := wire.Writer(sector[:0])
	w.U8(version)
	w.U64(sequence)
	w.Bytes(value)
	w.Bytes(annex)
	binary.BigEndian.PutUint32(sector[summed:], crc32.Checksum(sector[:summed], castagnoli))
	for other := range slices.Chunk(page[sectorSize:], sectorSize) {
		copy(other, sector)
	}
}

// Open returns the record at a path and its value with the annex, which are durable.
func Open(fsys disk.FS, path string) (_ *Record, value []byte, err error) {
	r := &Record{}
	if r.file, err = fsys.OpenFile(path, os.O_RDWR); err != nil {
		return nil, nil, err
	}
	if value, err = r.load(); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), r.file.Close())
	}
	return r, value, nil
}

func (r *Record) load() ([]byte, error) {
	// The cache may hold a write that an earlier process never synced, or one whose sync failed.
	if err := r.file.Sync(); err != nil {
		return nil, err
	}
	r.file.Evict(0, 0)
	pages := make([]byte, 2*pageSize)
	if _, err := r.file.ReadAt(pages, 0); errors.Is(err, io.EOF) {
		return nil, ErrDamaged
	} else if err != nil {
		return nil, err
	}
	var value, annex []byte
	var sound [2]bool // by page
	copies := map[uint64]int{}
	for i, sector := range slices.Collect(slices.Chunk(pages, sectorSize)) {
		if crc32.Checksum(sector[:summed], castagnoli) != binary.BigEndian.Uint32(sector[summed:]) {
			continue
		}
		in := wire.NewReader(sector[:summed])
		in.Version("a notary's file", version)
		sequence, held, annexed := in.U64(), in.Bytes(), in.Bytes()
		if err := in.Err(); err != nil {
			return nil, err
		}
		sound[i*sectorSize/pageSize] = true
		if copies[sequence]++; sequence > r.sequence {
			r.sequence, value, annex = sequence, held, annexed
		}
	}
	isNew := r.sequence == 1 && slices.Max(pages[:pageSize]) == 0
	if !isNew && sound != [2]bool{true, true} {
		return nil, ErrDamaged
	}
	// Or the next value's page could be wiped, and the file pass for new; or the only sector of a torn write could rot.
	if isNew || copies[r.sequence] < pageSize/sectorSize {
		return slices.Concat(value, annex), r.Save(value, annex...)
	}
	return slices.Concat(value, annex), nil
}

// Save replaces the value durably. After a failure nobody knows what the disk holds, so every later call fails too.
func (r *Record) Save(value []byte, annex ...byte) error {
	if r.failure == nil {
		r.sequence++
		encode(r.page[:], r.sequence, value, annex)
		r.failure = r.write(r.page[:])
	}
	return r.failure
}

func (r *Record) write(page []byte) error {
	if _, err := r.file.WriteAt(page, int64(r.sequence%2)*pageSize); err != nil {
		return err
	}
	if err := r.file.Sync(); err != nil {
		return err
	}
	// The next start would not find what goes to a file that was removed or replaced.
	return r.file.Linked()
}

// Close closes the file.
func (r *Record) Close() error { return r.file.Close() }
