package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
)

// A record of the log stream is a header and its data:
//
//	kind u8 | length u32 | checksum u32 | data
//
// The checksum also covers the record's position, so a misplaced write cannot pass for a record.
const headerSize = 9

// recordKind says what a record's data is. Zero is none, so a hole is never a record.
type recordKind uint8

const (
	kindJournal recordKind = 1 + iota // the voter's own bytes
	kindRelease                       // the journal before a position is no longer needed
	kindEntries                       // runs that no journal record holds
	kindBlock                         // a blockRecord
	kindInstall                       // a Base
	kindIDs                           // ids from before the base
	kindResults                       // replacements for wrong results
	kindNotice                        // the folder was damaged or restored
	kindGap                           // its data, which the checksum leaves out, was empty blocks and released journal records
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func encodeHeader(kind recordKind, e extent, dataSum uint32) (header [headerSize]byte) {
	header[0] = byte(kind)
	binary.BigEndian.PutUint32(header[1:], e.length)
	covered := binary.BigEndian.AppendUint64(append(make([]byte, 0, 13), header[:5]...), uint64(e.at))
	binary.BigEndian.PutUint32(header[5:], crc32.Update(dataSum, castagnoli, covered))
	return header
}

// parseHeader gives what a header claims of the data at a position.
func parseHeader(header []byte, at Position) (recordKind, extent) {
	return recordKind(header[0]), extent{at, binary.BigEndian.Uint32(header[1:])}
}

// appendRecord appends one record made of parts, and returns where its data lies.
func (s *stream) appendRecord(kind recordKind, parts ...[]byte) extent {
	var sum uint32
	for _, p := range parts {
		sum = crc32.Update(sum, castagnoli, p)
	}
	length := recordLength(parts...)
	s.mu.Lock()
	defer s.mu.Unlock()
	e := extent{s.end + headerSize, length}
	header := encodeHeader(kind, e, sum)
	s.put(header[:])
	for _, p := range parts {
		s.put(p)
	}
	return e
}

func recordLength(parts ...[]byte) uint32 {
	length := 0
	for _, p := range parts {
		length += len(p)
	}
	if length > math.MaxInt32 {
		panic(fmt.Sprintf("store: a record of %d bytes", length))
	}
	return uint32(length)
}

// record reads the record whose data is at a position. Of a gap it gives only the extent.
func (r *reader) record(at Position) (kind recordKind, e extent, data []byte, err error) {
	var header [headerSize]byte
	if err := r.read(header[:], at-headerSize); err != nil {
		return 0, e, nil, err
	}
	kind, e = parseHeader(header[:], at)
	if kind != 0 && kind != kindGap {
		if data, err = r.extent(e); err != nil {
			return 0, e, nil, err
		}
	}
	if kind == 0 || header != encodeHeader(kind, e, checksum(data)) || e.end() > r.stream.progress().end {
		return 0, e, nil, fmt.Errorf("the record at byte %d of %s is %w", at, r.stream.dir, ErrDamaged)
	}
	return kind, e, data, nil
}

// seal appends a checksum to the contents of a small file.
func seal(data []byte) []byte { return binary.BigEndian.AppendUint32(data, checksum(data)) }

// unseal undoes seal, if the checksum holds.
func unseal(sealed []byte) ([]byte, bool) {
	n := len(sealed) - crc32.Size
	if n < 1 || checksum(sealed[:n]) != binary.BigEndian.Uint32(sealed[n:]) {
		return nil, false
	}
	return sealed[:n], true
}
