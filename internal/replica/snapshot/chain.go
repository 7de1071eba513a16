package snapshot

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"tally/internal/base/cells"
	"tally/internal/state"
)

// DeltaSuffix ends the name of a delta. Deltas only shorten a replay, so any may be deleted at any time.
const DeltaSuffix = ".delta"

// step is a delta, as the folder lists it.
type step struct {
	from, to uint64
	bytes    int64
}

func (s step) name() string { return indexedName(s.from, "-") + indexedName(s.to, DeltaSuffix) }

// steps lists the deltas, in the order of their starts and then of their ends.
func (f *Folder) steps() (steps []step, _ error) {
	files, err := f.fs.List(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		s := step{bytes: file.Size}
		if _, err := fmt.Sscanf(file.Name, "%d-%d", &s.from, &s.to); err == nil && s.from <= s.to && file.Name == s.name() {
			steps = append(steps, s)
		}
	}
	return steps, err
}

// Chain is a whole snapshot, and deltas that lead from it to a later state.
type Chain struct {
	Base, End uint64
	steps     []step
}

// Len is the number of deltas.
func (c Chain) Len() int { return len(c.steps) }

// Bytes is what the deltas after the base take.
func (c Chain) Bytes() (total int64) {
	for _, s := range c.steps {
		if s.to > c.Base {
			total += s.bytes
		}
	}
	return total
}

// Chain finds the one from a snapshot that goes furthest, up to an index.
func (f *Folder) Chain(base, limit uint64) (Chain, error) {
	steps, err := f.steps()
	c, ways := Chain{Base: base, End: base}, map[uint64][]step{base: nil}
	for _, s := range steps {
		if way, reached := ways[s.from]; reached && (s.to == base || s.from < s.to && s.to <= limit) {
			ways[s.to], c.End = append(slices.Clip(way), s), max(c.End, s.to)
		}
	}
	c.steps = ways[c.End]
	return c, err
}

// RemoveDeltas removes those that start before an index.
func (f *Folder) RemoveDeltas(before uint64) error {
	steps, err := f.steps()
	for _, s := range steps {
		if s.from < before {
			err = errors.Join(err, f.remove(s.name()))
		}
	}
	return err
}

// OpenChain opens the state at a chain's end, which reads like a whole snapshot.
func (f *Folder) OpenChain(c Chain) (*File, error) {
	file, err := f.Open(c.Base)
	if err != nil || len(c.steps) == 0 {
		return file, err
	}
	for _, s := range c.steps {
		d, err := openDelta(f.fs, filepath.Join(f.dir, s.name()))
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		file.deltas = append(file.deltas, d)
	}
	if c.End == c.Base {
		return file, nil
	}
	// Only tally state adopt makes a state with no witnesses, and that writes no delta.
	if file.Manifest, err = parseManifest(file.deltas[len(c.steps)-1].manifest); err != nil || file.Manifest.Size != c.End || file.Manifest.Witnesses[0].Seat == "" {
		return nil, errors.Join(fmt.Errorf("%w: the delta to index %d is of no agreed state there", ErrDamaged, c.End), err, file.Close())
	}
	return file, nil
}

// Array implements state.Arrays. It is read in whole chunks, and nothing checks those against the manifest.
func (f *File) Array(name string) io.ReaderAt { return array{f, name} }

type array struct {
	*File
	name string
}

var sectionRoom = sync.Pool{New: func() any { return new([maxSection]byte) }}

// errNoTrees means that the folder has no hashes for a snapshot's tables, as it has none for a small one, a peer's or an earlier release's.
var errNoTrees = errors.New("no hashes of its rows were saved")

func (a array) ReadAt(b []byte, offset int64) (int, error) {
	if offset%cells.ChunkSize != 0 || len(b) > cells.ChunkSize {
		panic("snapshot: an array is read in whole chunks")
	}
	inBase := 0
	if a.name == state.MachineArray {
		inBase = int(max(0, min(int64(len(b)), a.baseBytes-offset)))
		if n, err := a.file.ReadAt(b[:inBase], offset); n < inBase {
			return 0, err
		}
	} else if len(a.deltas) == 0 {
		return 0, errNoTrees
	}
	clear(b[inBase:])
	room := sectionRoom.Get().(*[maxSection]byte)
	defer sectionRoom.Put(room)
	for _, d := range a.deltas {
		if err := d.apply(a.name, int(offset/cells.ChunkSize), b, room[:]); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}
