// Package runs stores sealed runs of references in a folder, and searches them.
//
// Each run is one sorted file that never changes, named by its root. Every byte that is read is checked against that
// root, and every part of the index in memory against a checksum. So damage is an error, and never an absence.
// Files are not merged, which lets a copy from anywhere stand in for any other. Only their indexes are.
//
// spec/storage-formats.md has the layout of a file.
package runs

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"tally/internal/references"
	"tally/verify"
)

// A file is its rows, a summary of each page of them, and a trailer. The root is the hash of all but the rows.
const (
	rowSize  = references.RowSize
	pageRows = 128
	pageSize = pageRows * rowSize

	// A page's summary is its hash, and the first bytes of each key. An index is built from those alone.
	// Six bytes leave room for one index of 90 days at 40,000 a second, where five would match 28% of new keys.
	pageSumSize = 16
	stubSize    = 6

	magic       = "tally run v1\n\x00\x00\x00"
	trailerSize = len(magic) + 8 + 8

	// MaxSize is more than any file has.
	MaxSize = 96 << 20
	// DiskPerRow and MemoryPerRow are what a row costs, in bytes.
	DiskPerRow   = rowSize + stubSize + 1.0*pageSumSize/pageRows
	MemoryPerRow = cellSize + 8.0/bucketRows + (pageSumSize+4.0)/pageRows

	// Dir is where a data folder has its runs.
	Dir = "runs"
)

// ErrDamaged means that bytes are not those that a root stands for.
var ErrDamaged = errors.New("it does not match its root")

// ID names a run's file.
type ID struct {
	Number uint64
	Root   verify.Hash
}

// IDOf is that of a stored run.
func IDOf(r references.Run) ID { return ID{r.Number, r.Root} }

// String is the file's name.
func (id ID) String() string { return fmt.Sprintf("%012d-%x.run", id.Number, id.Root[:]) }

// ParseID reads a file's name.
func ParseID(name string) (id ID, ok bool) {
	number, root, _ := strings.Cut(strings.TrimSuffix(name, ".run"), "-")
	id.Number, _ = strconv.ParseUint(number, 10, 64) // The comparison finds every mistake.
	raw, _ := hex.DecodeString(root)
	copy(id.Root[:], raw)
	return id, id.String() == name
}

type pageSum [pageSumSize]byte

func sumPage(page []byte) pageSum {
	sum := sha256.Sum256(page)
	return pageSum(sum[:])
}

func pagesOf(rows int) int { return (rows + pageRows - 1) / pageRows }
func sizeOf(rows int) int  { return rows*(rowSize+stubSize) + pagesOf(rows)*pageSumSize + trailerSize }

func rowAt(data []byte, i int) *references.Row { return (*references.Row)(data[i*rowSize:]) }

// Encode makes a run's file from its rows, in any order.
func Encode(number uint64, rows []references.Row) (ID, []byte) {
	data := appendSorted(make([]byte, 0, sizeOf(len(rows))), rows)
	end := len(data)
	for page := range slices.Chunk(data[:end], pageSize) {
		sum := sumPage(page)
		data = append(data, sum[:]...)
		for row := range slices.Chunk(page, rowSize) {
			data = append(data, row[:stubSize]...)
		}
	}
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(data, magic...), number), uint64(end/rowSize))
	return ID{number, sha256.Sum256(data[end:])}, data
}

// appendSorted fills an empty slice with the greatest row of each key, in order.
func appendSorted(data []byte, rows []references.Row) []byte {
	// Keys are spread evenly, so dealing them into small buckets leaves each a few places from its own.
	next := make([]uint32, len(rows)/2+2)
	bucket := func(r *references.Row) uint64 {
		b, _ := bits.Mul64(uint64(r.Prefix()), uint64(len(next)-1))
		return b
	}
	for i := range rows {
		next[bucket(&rows[i])+1]++
	}
	for b := 1; b < len(next); b++ {
		next[b] += next[b-1]
	}
	data = data[:len(rows)*rowSize]
	for i := range rows {
		at := &next[bucket(&rows[i])]
		*rowAt(data, int(*at)) = rows[i]
		*at++
	}
	for i := 1; i < len(rows); i++ {
		for j := i; j > 0 && bytes.Compare(rowAt(data, j-1)[:], rowAt(data, j)[:]) > 0; j-- {
			*rowAt(data, j-1), *rowAt(data, j) = *rowAt(data, j), *rowAt(data, j-1)
		}
	}
	kept := 0
	for i := range rows {
		if i+1 == len(rows) || rowAt(data, i).Key() != rowAt(data, i+1).Key() {
			*rowAt(data, kept) = *rowAt(data, i)
			kept++
		}
	}
	return data[:kept*rowSize]
}

// Check proves that data is the whole file of a run.
func Check(id ID, data []byte) error {
	s, err := readSummary(id, bytes.NewReader(data), int64(len(data)))
	for err == nil && !s.done() {
		err = s.nextPage()
	}
	for page := 0; err == nil && page < len(s.sums); page++ {
		if sumPage(data[page*pageSize:][:s.rowsIn(page)*rowSize]) != s.sums[page] {
			err = ErrDamaged
		}
	}
	return err
}

// file is what stays in memory of one run, beside its part of an index.
type file struct {
	ID
	rows   int
	sums   []pageSum
	firsts []uint32 // the start of each page's first key, as a hint
}

func (f *file) rowsIn(page int) int { return min(pageRows, f.rows-page*pageRows) }

// summary reads a file's summaries in order. Nothing that it has given is proved before it is done.
type summary struct {
	*file
	in    *bufio.Reader
	hash  hash.Hash
	room  [pageSumSize + pageRows*stubSize]byte
	stubs []byte // of the last page
}

func readSummary(id ID, from io.ReaderAt, size int64) (*summary, error) {
	var trailer [trailerSize]byte
	if size < int64(sizeOf(0)) || size > MaxSize {
		return nil, ErrDamaged
	}
	if n, err := from.ReadAt(trailer[:], size-int64(trailerSize)); n < trailerSize {
		return nil, err
	}
	rows := int(min(MaxSize, binary.BigEndian.Uint64(trailer[len(magic)+8:])))
	if rows == 0 || int64(sizeOf(rows)) != size || binary.BigEndian.Uint64(trailer[len(magic):]) != id.Number {
		return nil, ErrDamaged
	}
	s := &summary{file: &file{id, rows, make([]pageSum, 0, pagesOf(rows)), make([]uint32, 0, pagesOf(rows))}, hash: sha256.New()}
	start := int64(rows) * rowSize
	s.in = bufio.NewReaderSize(io.TeeReader(io.NewSectionReader(from, start, size-start), s.hash), int(min(size-start, 256<<10)))
	return s, nil
}

func (s *summary) done() bool { return len(s.sums) == pagesOf(s.rows) }

func (s *summary) nextPage() error {
	page := s.room[:pageSumSize+s.rowsIn(len(s.sums))*stubSize]
	if _, err := io.ReadFull(s.in, page); err != nil {
		return err
	}
	s.stubs = page[pageSumSize:]
	if s.sums, s.firsts = append(s.sums, pageSum(page)), append(s.firsts, binary.BigEndian.Uint32(s.stubs)); !s.done() {
		return nil
	}
	if _, err := s.in.Discard(trailerSize); err != nil {
		return err
	}
	if verify.Hash(s.hash.Sum(nil)) != s.Root {
		return ErrDamaged
	}
	return nil
}

// find gives the rows with a prefix. Only a lower and a higher key in checked pages end the search, so no wrong hint can hide one.
func (f *file) find(from io.ReaderAt, prefix references.Prefix) (found []references.Found, _ error) {
	room := make([]byte, pageSize)
	page, _ := slices.BinarySearch(f.firsts, uint32(prefix>>32))
	page = max(0, page-1)
	for begun := false; page < len(f.sums); {
		rows := room[:f.rowsIn(page)*rowSize]
		if _, err := from.ReadAt(rows, int64(page)*pageSize); err != nil {
			return nil, err
		}
		if sumPage(rows) != f.sums[page] {
			return nil, ErrDamaged
		}
		if begun = begun || page == 0 || rowAt(rows, 0).Prefix() < prefix; !begun {
			page--
			continue
		}
		for i := range f.rowsIn(page) {
			if row := rowAt(rows, i); row.Prefix() > prefix {
				return found, nil
			} else if row.Prefix() == prefix {
				found = append(found, references.Found{Run: f.Number, Row: *row})
			}
		}
		page++
	}
	return found, nil
}
