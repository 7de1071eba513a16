package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tally/internal/base/wire"
	"tally/verify"
)

// view is the log at one moment. Readers share it, so it never changes once published.
type view struct {
	size      uint64
	base      *base
	indexed   uint64            // tiles exist from this index on; retention keeps them for ids that are not forgotten
	edge      [tileLevels]*tile // the tile of each level that is not full yet, or nil if it is empty
	last      *Ending
	lastBlock Position // the last block record that has entries
	handovers []verify.Handover
	closings  []Ending // a second copy of each handover's ending, which no read can do without
	imported  []idBatch
	quiet     quiet
	lastEmpty Position // where the newest record starts, if it is an empty block
	installs  int      // since Open
	lacksIDs  bool     // ids from before an installed base are still to come
}

func emptyView() *view { return &view{base: newBase(Anchor{})} }

func (v *view) first() uint64 { return v.base.Entries.Size() }

// filled is the number of places taken in the edge tile of a level.
func (v *view) filled(level int) int { return int(v.size >> (level * tileHeight) % tileWidth) }

func (v *view) edgeTile(level int) *tile {
	if v.edge[level] == nil {
		// Hashing the zeros before the base gives the tile the root that it has when it is read back.
		v.edge[level] = emptyTile(level)
		v.edge[level].hashEntries(v.filled(level))
	}
	return v.edge[level]
}

// tileCache holds full tiles, each in the one place that its number gives it.
// The newest have places of their own, so that reading old entries never slows a receipt.
type tileCache struct {
	newest [maxNewest]atomic.Pointer[tile]
	read   [32]atomic.Pointer[tile]
	upper  [19]atomic.Pointer[tile]
	large  [2]atomic.Pointer[tile] // the newest, and the last that was read

	filled []filledTile // the newest, in order; guarded by Store.appending
}

type filledTile struct {
	place *atomic.Pointer[tile]
	at    time.Time
}

// Receipts and results are proved from the newest tiles, so a voter keeps those for a time, at 80 KB each.
const (
	minNewest, maxNewest = 64, 2048
	newestFor            = 250 * time.Millisecond
)

// fill takes a tile that has just become full, and lets go of those that have been kept for a time.
func (c *tileCache) fill(t *tile, n uint64, bytes uint32, keptFor time.Duration) {
	place, now := c.place(t.level, n, bytes, true), time.Now()
	if t.level == 0 && bytes <= largeTile {
		// Unusually large tiles must not multiply the memory.
		most := max(minNewest, min(maxNewest, minNewest*largeTile/int(bytes)))
		for len(c.filled) >= most || len(c.filled) >= minNewest && now.Sub(c.filled[0].at) >= keptFor {
			c.filled[0].place.Store(nil)
			c.filled = c.filled[1:]
		}
		c.filled = append(c.filled, filledTile{place, now})
	}
	place.Store(t)
}

// largeTile bounds the cache in bytes. A tile holds its entries' whole outcomes, and those can be a thousand times the usual size.
const largeTile = 1 << 20

func (c *tileCache) place(level int, n uint64, bytes uint32, newest bool) *atomic.Pointer[tile] {
	switch {
	case bytes > largeTile && newest:
		return &c.large[0]
	case bytes > largeTile:
		return &c.large[1]
	case level > 0:
		return &c.upper[(n+uint64(level)*31)%uint64(len(c.upper))]
	case newest:
		return &c.newest[n%uint64(len(c.newest))]
	}
	return &c.read[n%uint64(len(c.read))]
}

// tile returns tile n of a level, which must cover some index from v.indexed up to v.size.
func (s *Store) tile(v *view, level int, n uint64) (*tile, error) {
	if n == v.size>>((level+1)*tileHeight) {
		return v.edge[level], nil
	}
	c, err := s.child(v, level, n)
	if err != nil {
		return nil, err
	}
	for _, newest := range [...]bool{true, false} {
		if t := s.cache.place(level, n, c.bytes.length, newest).Load(); t != nil && t.at == c.bytes.at {
			return t, nil
		}
	}
	t, err := s.loadTile(v, level, n, c)
	if err != nil {
		return nil, s.repairs.reportIndex(max(n<<((level+1)*tileHeight), v.indexed), s.overtaken(v, err))
	}
	s.cache.place(level, n, c.bytes.length, false).Store(t)
	return t, nil
}

// child returns what the parent of a full tile says of it.
func (s *Store) child(v *view, level int, n uint64) (*child, error) {
	parent, err := s.tile(v, level+1, n/tileWidth)
	if err != nil {
		return nil, err
	}
	return &parent.children[n%tileWidth], nil
}

func (s *Store) loadTile(v *view, level int, n uint64, c *child) (*tile, error) {
	data, err := s.tileBytes(c.bytes, c.sum)
	if errors.Is(err, ErrDamaged) {
		data, err = s.repairs.mendTile(v, level, n, c)
	}
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(data)
	t := readTile(r, level, tileWidth)
	t.at = c.bytes.at
	return t, r.Done()
}

func (s *Store) tileBytes(e extent, sum uint32) ([]byte, error) {
	r := s.tiles.reader()
	defer r.close()
	data, err := r.extent(e)
	if err == nil && checksum(data) != sum {
		err = fmt.Errorf("the tile at byte %d of %s is %w", e.at, s.tiles.dir, ErrDamaged)
	}
	return data, err
}

// errOvertaken is ErrPruned for data that was still there when the read began.
var errOvertaken = fmt.Errorf("dropped while it was being read: %w", ErrPruned)

// overtaken tells bytes that were dropped on purpose since v from damage.
func (s *Store) overtaken(v *view, err error) error {
	if now := s.view.Load(); errors.Is(err, ErrDamaged) && (now.base != v.base || now.indexed != v.indexed) {
		return errOvertaken
	}
	return err
}

// current runs read on the newest view, and again if retention drops something under it.
func current[T any](s *Store, read func(*view) (T, error)) (T, error) {
	for {
		v := s.view.Load()
		if result, err := read(v); !errors.Is(s.overtaken(v, err), errOvertaken) {
			return result, err
		}
	}
}

// eachTile calls yield for the tiles that hold the entries from index from up to index to, with each one's share of them.
func (s *Store) eachTile(v *view, from, to uint64, yield func(t *tile, first uint64, slots []slot) error) error {
	for from < to {
		t, err := s.tile(v, 0, from/tileWidth)
		if err != nil {
			return err
		}
		n := min(to-from, tileWidth-from%tileWidth)
		if err := yield(t, from, t.slots[from%tileWidth:][:n]); err != nil {
			return err
		}
		from += n
	}
	return nil
}
