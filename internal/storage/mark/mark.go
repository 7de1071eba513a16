// Package mark keeps a continuity mark: a few bytes that outlive a process but not a boot,
// and that no backup holds. A node compares its data folder with its mark to tell an ordinary
// restart from a rollback (R9, R12).
//
// A write is atomic against the death of the process, and makes no system call. Losing a mark
// is always safe, since the node then proves itself the slow way. Bringing an old one back is
// not, so Open refuses any storage but memory.
package mark

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DefaultDir is memory-backed on every Linux host, and systemd leaves it alone when a service restarts.
const DefaultDir = "/dev/shm/tally"

// MaxSize is the most that a mark holds.
const MaxSize = slotSize - slotHeader

// The file is a selector word and two slots. A write fills the slot that is not selected and
// then selects it, so a killed writer leaves the previous mark whole.
const (
	version    = 1
	slotsAt    = 64
	slotSize   = 2016
	slotHeader = 8 // checksum (4), version (2), length (2)
	fileSize   = slotsAt + 2*slotSize
	noSlot     = 0
)

var (
	// ErrNotMemory means that the folder is on storage that a backup or a reboot could keep.
	ErrNotMemory = errors.New("the continuity mark must be in memory-backed storage")
	// ErrLocked means that another process runs as this node.
	ErrLocked = errors.New("another process holds this node's continuity mark")

	errClosed  = errors.New("the continuity mark is closed")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Mark is one node's mark, locked until Close or the end of the process. It is safe for concurrent use.
type Mark struct {
	mu     sync.Mutex
	file   *os.File
	memory []byte
}

// Open locks the mark called name in dir, or in DefaultDir if dir is empty, and makes it if there is none.
func Open(dir, name string) (*Mark, error) {
	file, err := openLocked(dir, name)
	if err != nil {
		return nil, err
	}
	// Reserve the page now: a store to a hole in a full tmpfs would kill the process.
	if err := reserve(file); err != nil {
		return nil, errors.Join(fmt.Errorf("no room for the continuity mark %s: %w", file.Name(), err), file.Close())
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map the continuity mark %s: %w", file.Name(), err), file.Close())
	}
	return &Mark{file: file, memory: memory}, nil
}

func reserve(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == fileSize {
		return err
	}
	_, err = file.WriteAt(make([]byte, fileSize), 0)
	return errors.Join(err, file.Truncate(fileSize))
}

// Read returns what was last written, or nil if there is no mark or it is damaged.
func (m *Mark) Read() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.memory == nil {
		return nil
	}
	selected := m.selector().Load()
	if selected != 1 && selected != 2 {
		return nil
	}
	slot := m.slot(selected)
	end := slotHeader + int(binary.BigEndian.Uint16(slot[6:]))
	if end > slotSize || binary.BigEndian.Uint16(slot[4:]) != version ||
		binary.BigEndian.Uint32(slot) != crc32.Checksum(slot[4:end], castagnoli) {
		return nil
	}
	return slices.Clone(slot[slotHeader:end])
}

// Write replaces the mark. Once it returns, every later process of this boot reads value.
func (m *Mark) Write(value []byte) error {
	if len(value) > MaxSize {
		return fmt.Errorf("a continuity mark of %d bytes is over the limit of %d", len(value), MaxSize)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.memory == nil {
		return errClosed
	}
	next := uint32(1)
	if m.selector().Load() == 1 {
		next = 2
	}
	slot := m.slot(next)
	binary.BigEndian.PutUint16(slot[4:], version)
	binary.BigEndian.PutUint16(slot[6:], uint16(len(value)))
	end := slotHeader + copy(slot[slotHeader:], value)
	binary.BigEndian.PutUint32(slot, crc32.Checksum(slot[4:end], castagnoli))
	m.selector().Store(next)
	return nil
}

// Erase removes the mark and keeps the lock. It cannot fail, so it serves when a disk has.
func (m *Mark) Erase() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.memory != nil {
		m.selector().Store(noSlot)
	}
}

// Close gives up the lock, and leaves the mark for the next process.
func (m *Mark) Close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.memory == nil {
		return nil
	}
	memory := m.memory
	m.memory = nil
	return errors.Join(unix.Munmap(memory), m.file.Close())
}

// selector is atomic so that neither the compiler nor the processor selects a slot before it is filled.
func (m *Mark) selector() *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&m.memory[0])) //nolint:gosec // A mapping is page-aligned.
}

func (m *Mark) slot(n uint32) []byte {
	return m.memory[slotsAt+(n-1)*slotSize:][:slotSize]
}
