package machine

import (
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"tally/internal/base/cacheline"
	"tally/internal/base/cells"
	"tally/internal/base/manysha"
)

// frozen is a Memory as it was. A page is read from old if it has been written since, and otherwise in place.
type frozen struct {
	parts    []frozenPart
	size     int64
	number   int // counts the snapshots of its Memory
	released atomic.Bool
}

// frozenPart finds a snapshot's pages in its part's list of saved ones. Readers keep this index, so the writer's work does not grow with the snapshots that are held.
type frozenPart struct {
	*part
	changed cellSet // between the snapshot before and this one

	indexing  sync.Mutex // taken before the part's lock
	indexed   int64      // the length of the list when it was last read, or when the snapshot was taken
	preserved pageSet    // the pages in old
	old       []*[PageSize]byte
	// places says where each is in old. A pointer for every page would be 5 MB to make after each snapshot of ten million accounts.
	places *[pagesInPart]uint16
}

// pageSet has one bit for each page of a part.
type pageSet [pagesInPart / 64]uint64

func (s *pageSet) add(page int)      { s[page/64] |= 1 << (page % 64) }
func (s *pageSet) has(page int) bool { return s[page/64]&(1<<(page%64)) != 0 }

// pagesPerLock bounds how long a reader of a snapshot can keep the writer waiting.
const pagesPerLock = 32

// lock brings the index up to date, and keeps it so. It reads a long list without keeping the writer out.
func (p *frozenPart) lock() {
	p.indexing.Lock()
	p.mu.Lock()
	if saved := p.saved; saved.count-p.indexed > pagesPerLock {
		p.mu.Unlock()
		p.index(saved)
		p.mu.Lock()
	}
	p.index(p.saved)
}

func (p *frozenPart) unlock() {
	p.mu.Unlock()
	p.indexing.Unlock()
}

// index enters the pages that have been saved since the last call. Of several copies of one, the oldest is this snapshot's.
func (p *frozenPart) index(saved savedList) {
	if p.indexed >= saved.count {
		return
	}
	if p.places == nil {
		p.places = new([pagesInPart]uint16)
	}
	earlier := len(p.old)
	for s := saved.newest; p.indexed < saved.count; s, p.indexed = s.before, p.indexed+1 {
		if !p.preserved.has(s.page) {
			p.preserved.add(s.page)
			p.places[s.page], p.old = uint16(len(p.old)), append(p.old, s.bytes)
		} else if place := int(p.places[s.page]); place >= earlier {
			p.old[place] = s.bytes
		}
	}
}

// overwritten reports whether the page at an offset has changed since the snapshot.
func (f *frozen) overwritten(offset int64) bool {
	p := &f.parts[offset/PartSize]
	p.lock()
	defer p.unlock()
	return p.preserved.has(pageAt(offset))
}

// page gives a page of part i. It needs that part's lock, and its result is good only while that is held.
func (f *frozen) page(i, page int) []byte {
	p := &f.parts[i]
	b := p.live(page)
	if p.preserved.has(page) {
		b = p.old[p.places[page]]
	}
	return b[:min(PageSize, f.size-int64(i)*PartSize-int64(page)*PageSize)]
}

func (f *frozen) Size() int64 { return f.size }

func (f *frozen) ReadAt(b []byte, offset int64) (int, error) {
	if offset < 0 || f.released.Load() {
		return 0, errors.New("read of a released snapshot, or at a negative offset")
	}
	const stretch = pagesPerLock * PageSize // It divides PartSize.
	n := 0
	for n < len(b) && offset < f.size {
		i, end := int(offset/PartSize), min(f.size, offset-offset%stretch+stretch)
		f.parts[i].lock()
		for n < len(b) && offset < end {
			copied := copy(b[n:], f.page(i, pageAt(offset))[offset%PageSize:])
			n += copied
			offset += int64(copied)
		}
		f.parts[i].unlock()
	}
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

// Prefetch asks for the memory at some offsets that are about to be read.
func (f *frozen) Prefetch(offsets []int64) {
	for _, offset := range offsets {
		cacheline.Fetch(&f.parts[offset/PartSize].data[offset%PartSize])
	}
}

// Digests takes an eighth of the processors at most, so that it leaves a node's other work alone.
func (f *frozen) Digests() []Digest {
	digests, workers := make([]Digest, len(f.parts)), max(1, runtime.GOMAXPROCS(0)/8)
	var hashing sync.WaitGroup
	for worker := range workers {
		hashing.Go(func() {
			sums, room := manysha.Get(), new(hashingRoom)
			defer sums.Done()
			for i := worker; i < len(f.parts); i += workers {
				if p := &f.parts[i]; !p.changed.empty() {
					sums.Add(&p.digest, f.rehash(i, room))
				}
			}
		})
	}
	hashing.Wait()
	for i := range digests {
		digests[i] = f.parts[i].digest
	}
	return digests
}

// hashingRoom is for one part at a time.
type hashingRoom struct {
	pages   [pagesPerLock][PageSize]byte
	written [pagesInPart]int
}

// rehash brings the sums of a part's pages up to date, and returns them.
func (f *frozen) rehash(i int, room *hashingRoom) []byte {
	p, first := &f.parts[i], int64(i)*pagesInPart
	pages := int(min(pagesInPart, (f.size+PageSize-1)/PageSize-first))
	if p.pageSums == nil {
		p.pageSums = make([]byte, pagesInPart*sha256.Size)
	}
	written := room.written[:0]
	for cell := range p.changed.cells(0, pages*cellsInPage) {
		if page := cell / cellsInPage; len(written) == 0 || written[len(written)-1] != page {
			written = append(written, page)
		}
	}
	sums := manysha.Get()
	defer sums.Done()
	var lengths [pagesPerLock]int
	for batch := range slices.Chunk(written, pagesPerLock) {
		for _, page := range batch {
			cacheline.FetchAll(p.live(page)[:])
			cacheline.Fetch(&p.pageSums[page*sha256.Size])
		}
		p.lock()
		for n, page := range batch {
			lengths[n] = copy(room.pages[n][:], f.page(i, page))
		}
		p.unlock()
		for n, page := range batch {
			sums.Add((*[sha256.Size]byte)(p.pageSums[page*sha256.Size:]), room.pages[n][:lengths[n]])
		}
		sums.Flush()
	}
	return p.pageSums[:pages*sha256.Size]
}

// AddWritten adds the cells that were written between the snapshot before and this one. A node saves those as a delta.
func (f *frozen) AddWritten(to *cells.Set) {
	for i := range f.parts {
		if changed := f.parts[i].changed; !changed.empty() {
			to.AddChunk(i, (*cells.Mask)(changed))
		}
	}
}

func (f *frozen) Release() {
	defer f.released.Store(true) // Only when no reader can follow a list any more may its room be used again.
	for i := range f.parts {
		p := &f.parts[i]
		p.indexing.Lock()
		changed := p.changed
		p.old, p.places, p.changed, p.indexed = nil, nil, unwritten, math.MaxInt64
		p.indexing.Unlock()
		if !changed.empty() {
			clear(changed)
			spareMasks.Put((*cells.Mask)(changed))
		}
	}
}
