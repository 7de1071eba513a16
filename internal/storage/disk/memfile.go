package disk

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

// SectorSize is the unit that a disk writes whole or not at all.
const SectorSize = 512

// inode is a file of a Mem: what reads see, what the disk holds, and where they may differ.
type inode struct {
	cache, disk []byte
	dirty       map[int]bool // by sector number
}

func newInode(data []byte) *inode {
	return &inode{cache: data, disk: bytes.Clone(data), dirty: map[int]bool{}}
}

func (n *inode) clone() *inode {
	return &inode{cache: bytes.Clone(n.cache), disk: bytes.Clone(n.disk), dirty: maps.Clone(n.dirty)}
}

func resized(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

func (n *inode) touch(from, to int) {
	for sector := from / SectorSize; sector*SectorSize < to; sector++ {
		n.dirty[sector] = true
	}
}

func (n *inode) resize(size int) {
	if size > len(n.cache) { // The zeros hide whatever a truncated file still has on disk.
		n.touch(len(n.cache), min(size, len(n.disk)))
	}
	n.cache = resized(n.cache, size)
}

func copySector(to, from []byte, sector int) {
	if start := sector * SectorSize; start < len(from) && start < len(to) {
		copy(to[start:], from[start:min(start+SectorSize, len(from))])
	}
}

func (n *inode) sync() {
	n.disk = resized(n.disk, len(n.cache))
	for sector := range n.dirty {
		copySector(n.disk, n.cache, sector)
	}
	clear(n.dirty)
}

func (n *inode) crash(random *rand.Rand) *inode {
	data := bytes.Clone(n.disk)
	if random == nil {
		return newInode(data)
	}
	low, high := min(len(n.disk), len(n.cache)), max(len(n.disk), len(n.cache))
	sizes := []int{len(n.disk), len(n.cache), len(n.cache), low + random.IntN(high-low+1)}
	data = resized(data, sizes[random.IntN(len(sizes))])
	survival := []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	for _, sector := range slices.Sorted(maps.Keys(n.dirty)) {
		if random.Float64() < survival {
			copySector(data, n.cache, sector)
		}
	}
	return newInode(data)
}

type memFile struct {
	fs       *Mem
	name     string
	node     *inode
	writable bool
	closed   bool
}

// usable returns the reason, if any, why op cannot be done. The caller holds the lock.
func (f *memFile) usable(op Op) error {
	switch {
	case f.closed:
		return pathError(op, f.name, fs.ErrClosed)
	case !f.writable && (op == OpWrite || op == OpTruncate):
		return pathError(op, f.name, fs.ErrPermission)
	}
	return nil
}

func (f *memFile) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if err := f.usable("read"); err != nil {
		return 0, err
	}
	return bytes.NewReader(f.node.cache).ReadAt(p, offset)
}

func (f *memFile) WriteAt(p []byte, offset int64) (int, error) {
	err := f.fs.enter(OpWrite, f.name)
	defer f.fs.mu.Unlock()
	if err := f.usable(OpWrite); err != nil {
		return 0, err
	}
	if err != nil {
		p = p[:len(p)/2]
	}
	if room := int64(len(f.node.cache)) + f.fs.free() - offset; room < int64(len(p)) {
		p, err = p[:max(room, 0)], pathError(OpWrite, f.name, syscall.ENOSPC)
	}
	if len(p) > 0 {
		end := int(offset) + len(p)
		f.node.resize(max(end, len(f.node.cache)))
		f.node.touch(int(offset), end)
		copy(f.node.cache[offset:], p)
	}
	return len(p), err
}

func (f *memFile) Sync() error {
	err := f.fs.enter(OpSync, f.name)
	defer f.fs.mu.Unlock()
	if err := f.usable(OpSync); err != nil {
		return err
	}
	if err != nil {
		clear(f.node.dirty)
		return err
	}
	f.node.sync()
	return nil
}

func (f *memFile) Truncate(size int64) error {
	err := f.fs.enter(OpTruncate, f.name)
	defer f.fs.mu.Unlock()
	if err == nil {
		err = f.usable(OpTruncate)
	}
	if err == nil {
		f.node.resize(int(size))
	}
	return err
}

func (f *memFile) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return int64(len(f.node.cache)), f.usable("stat")
}

func (f *memFile) Linked() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.fs.files[f.name] != f.node {
		return pathError("check", f.name, ErrReplaced)
	}
	return nil
}

func (*memFile) WriteOut(_, _ int64) {}

func (f *memFile) Evict(offset, length int64) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	n := f.node
	end := len(n.cache)
	if length > 0 {
		end = min(end, int(offset+length))
	}
	for sector := int(offset) / SectorSize; sector*SectorSize < end && sector*SectorSize < len(n.disk); sector++ {
		if !n.dirty[sector] {
			copySector(n.cache, n.disk, sector)
		}
	}
}

// Punch is durable at once, which is the worst that a crash can make of it.
func (f *memFile) Punch(offset, length int64) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	for _, data := range [][]byte{f.node.cache, f.node.disk} {
		clear(data[min(int(offset), len(data)):min(int(offset+length), len(data))])
	}
}

func (f *memFile) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	err := f.usable("close")
	f.closed = true
	return err
}

func (*memFile) Allocate(_, _ int64) {}
