package state

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tally/internal/base/cacheline"
	"tally/internal/base/cells"
	"tally/machine"
	"tally/verify"
)

// A state is saved as arrays of bytes: the machine's own, and the lowest level of each provable table's tree, under that table's name.

// MachineArray names the machine's own bytes. No table has that name.
const MachineArray = ""

// Arrays gives a state's arrays.
type Arrays interface {
	Array(name string) io.ReaderAt
}

// LevelBytes is the size of a table's array.
func LevelBytes(t verify.TableRoot) int64 { return int64(groups(machine.Slot(t.Rows))) * cells.Size }

// Unsaved is the cells that have been written in each array.
type Unsaved map[string]*cells.Set

func (u Unsaved) of(array string) *cells.Set {
	if u[array] == nil {
		u[array] = new(cells.Set)
	}
	return u[array]
}

// Add adds another's cells.
func (u Unsaved) Add(other Unsaved) {
	for array, set := range other {
		u.of(array).AddAll(set)
	}
}

// tracked is the snapshot of a machine.Memory.
type tracked interface{ AddWritten(to *cells.Set) }

func (h *Hasher) noteWritten(s machine.Snapshot) {
	if tables, ok := s.(*machine.TableSnapshot); ok {
		s = tables.Snapshot
	} else if own, ok := s.(guarded); ok {
		s = own.Snapshot
	}
	if h.unsaved == nil {
		h.unsaved = Unsaved{}
	}
	var memory tracked
	if memory, h.tracks = s.(tracked); h.tracks {
		memory.AddWritten(h.unsaved.of(MachineArray))
	}
}

// UnsavedBytes is the size of what TakeUnsaved would give, and whether the machine tells what it writes at all.
func (h *Hasher) UnsavedBytes() (total int64, known bool) {
	for _, set := range h.unsaved {
		total += set.Bytes()
	}
	return total, h.tracks
}

// TakeUnsaved gives what was written up to the last checkpoint that was hashed, since its last call or since the state was restored.
func (h *Hasher) TakeUnsaved() Unsaved {
	taken := h.unsaved
	h.unsaved = nil
	return taken
}

// Array implements Arrays. A level is read in whole nodes.
func (c *Checkpoint) Array(name string) io.ReaderAt {
	if t, found := c.table(name); found {
		return t
	}
	if tables, ok := c.Snapshot.(*machine.TableSnapshot); ok {
		return tables.Snapshot // It is a Prefetcher.
	}
	return c.Snapshot
}

// Prefetcher is an array in memory, which can be asked for the bytes at some offsets ahead of their reading.
type Prefetcher interface{ Prefetch(offsets []int64) }

// Prefetch implements Prefetcher.
func (v tableVersion) Prefetch(offsets []int64) {
	v.tree.mu.RLock()
	defer v.tree.mu.RUnlock()
	for _, offset := range offsets {
		cacheline.Fetch(v.tree.levels[0].at(int(offset / cells.Size)))
	}
}

// ReadAt reads the lowest level.
func (v tableVersion) ReadAt(b []byte, offset int64) (int, error) {
	first := int(offset / cells.Size)
	v.tree.mu.RLock()
	defer v.tree.mu.RUnlock()
	for i := range len(b) / cells.Size {
		copy(b[i*cells.Size:], v.tree.levels[0].at(first + i)[:])
	}
	v.undo.revert(b, first)
	return len(b), nil
}

// revert takes some of the newest version's lowest nodes back to this one.
func (u *undo) revert(nodes []byte, first int) {
	if u == nil || len(u.levels) == 0 {
		return
	}
	u.next.revert(nodes, first)
	p := u.levels[0]
	for i, _ := slices.BinarySearch(p.places, uint32(first)); i < len(p.places) && int(p.places[i]) < first+len(nodes)/cells.Size; i++ {
		copy(nodes[(int(p.places[i])-first)*cells.Size:], p.nodes[i][:])
	}
}

// Restore gives a new Hasher the trees of the state that its machine was restored to. It keeps only those whose saved
// level leads to their root, and says why not of the others. The first Hash makes those from their rows.
func (h *Hasher) Restore(facts *Facts, tables []verify.TableRoot, saved Arrays) (failures error) {
	h.trees = map[string]*tree{}
	for _, table := range tables {
		t := newTree(facts.rowSalts(table.Name))
		if err := t.restore(table, saved.Array(table.Name)); err != nil {
			failures = errors.Join(failures, fmt.Errorf("the table %q: %w", table.Name, err))
		} else {
			h.trees[table.Name] = t
		}
	}
	return failures
}

func (t *tree) restore(table verify.TableRoot, lowest io.ReaderAt) error {
	width, workers := groups(machine.Slot(table.Rows)), max(1, runtime.GOMAXPROCS(0)/2)
	t.grow(0, width)
	var reading errgroup.Group
	reading.SetLimit(workers)
	for i, slab := range t.levels[0].slabs {
		reading.Go(func() error { return readNodes(slab, lowest, int64(i)*slabNodes*cells.Size) })
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	height := 0
	for width > 1 {
		height, width = height+1, (width+1)/2
		t.grow(height, width)
		if err := t.hashAdded(nil, height, 0, workers); err != nil {
			return err
		}
	}
	if width == 0 || *t.levels[height].at(0) != table.Root {
		return errors.New("its saved hashes do not lead to its root")
	}
	return nil
}

func readNodes(slab []verify.Hash, from io.ReaderAt, offset int64) error {
	buf := make([]byte, min(len(slab), cells.InChunk)*cells.Size)
	for nodes := range slices.Chunk(slab, cells.InChunk) {
		if _, err := from.ReadAt(buf[:len(nodes)*cells.Size], offset); err != nil {
			return err
		}
		for i := range nodes {
			nodes[i] = verify.Hash(buf[i*cells.Size:])
		}
		offset += cells.ChunkSize
	}
	return nil
}
