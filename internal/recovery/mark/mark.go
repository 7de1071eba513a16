// Package mark keeps a rollback marker: a few bytes that outlive a process but not a boot,
// and that no backup holds. A node compares its data folder with its mark to tell an ordinary
// restart from a rollback (R9, R12).
//
// A write is atomic against the death of the process, and makes no system call. Losing a mark
// is always safe, since the node then proves itself the slow way. Bringing an old one back is
// not, so Open refuses any storage but memory, and a mark is void once it has been copied.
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
)

// DefaultDir is memory-backed on every Linux host, and systemd leaves it alone when a service restarts.
const DefaultDir = "/dev/shm/tally"

// MaxSize is the most that a mark holds.
const MaxSize = slotSize - slotHeader

// Version is the format of a mark. Version 1 had no binding, and is never trusted.
const Version = 2

// The file is a selector word, its binding and two slots. A write fills the slot that is not selected and
// then selects it, so a killed writer leaves the previous mark whole.
const (
	bindingAt  = 32
	slotsAt    = 64
	slotSize   = 2016
	slotHeader = 8 // checksum (4), version (2), length (2)
	fileSize   = slotsAt + 2*slotSize
	noSlot     = 0
)

var (
	// ErrNotMemory means that the folder is on storage that a backup or a reboot could keep.
	ErrNotMemory = errors.New("the rollback marker must be in memory-backed storage")
	// ErrLocked means that another process runs as this node.
	ErrLocked = errors.New("another process holds this node's rollback marker")

	errEnded   = errors.New("the rollback marker is closed or erased")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Mark is one node's mark, locked until Close or the end of the process. It is safe for concurrent use.
type Mark struct {
	path string
	boot Digest

	mu             sync.Mutex
	file           *os.File
	memory         []byte
	place, binding Digest
	value          []byte // nil if there is none; the file's own bytes may be overwritten from outside
	erased         bool
	ifResumed      []byte
}

// Open locks the mark called name in dir, or in DefaultDir if dir is empty, and makes it if there is none.
func Open(dir, name string) (*Mark, error) {
	boot, err := Boot()
	if err != nil {
		return nil, err
	}
	m := &Mark{path: Path(dir, name), boot: boot}
	if err := m.attach(); err != nil {
		return nil, err
	}
	m.value = m.load()
	return m, nil
}

// attach locks and maps the file, and voids what it holds unless that was written to this very file in this boot.
func (m *Mark) attach() error {
	file, err := openLocked(m.path)
	if err != nil {
		return err
	}
	// Reserve the page now: a store to a hole in a full tmpfs would kill the process.
	if err := reserve(file); err != nil {
		return errors.Join(fmt.Errorf("no room for the rollback marker %s: %w", file.Name(), err), file.Close())
	}
	stat, err := inodeOfFile(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	memory, err := mapFile(file)
	if err != nil {
		return errors.Join(fmt.Errorf("map the rollback marker %s: %w", file.Name(), err), file.Close())
	}
	m.file, m.memory, m.place, m.binding = file, memory, placeOf(stat), bindingOf(m.boot, stat)
	if Digest(memory[bindingAt:slotsAt]) != m.binding {
		m.selector().Store(noSlot)
		copy(memory[bindingAt:], m.binding[:])
	}
	return nil
}

func reserve(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == fileSize {
		return err
	}
	_, err = file.WriteAt(make([]byte, fileSize), 0)
	return errors.Join(err, file.Truncate(fileSize))
}

func (m *Mark) load() []byte {
	selected := m.selector().Load()
	if selected != 1 && selected != 2 {
		return nil
	}
	slot := m.slot(selected)
	end := slotHeader + int(binary.BigEndian.Uint16(slot[6:]))
	if end > slotSize || binary.BigEndian.Uint16(slot[4:]) != Version ||
		binary.BigEndian.Uint32(slot) != crc32.Checksum(slot[4:end], castagnoli) {
		return nil
	}
	return slices.Clone(slot[slotHeader:end])
}

// Read returns what was last written, or nil if there is no mark or it is damaged or void.
func (m *Mark) Read() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.value)
}

// Place names the mark's file. While it stays the same, this boot has had no other mark of the name there.
func (m *Mark) Place() Digest {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.place
}

// Write replaces the mark. Once it returns, every later process of this boot reads value, or no mark.
func (m *Mark) Write(value []byte) error {
	if len(value) > MaxSize {
		return fmt.Errorf("a rollback marker of %d bytes is over the limit of %d", len(value), MaxSize)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.memory == nil || m.erased {
		return errEnded
	}
	m.value = append(m.value[:0], value...)
	m.store()
	return nil
}

func (m *Mark) store() {
	// This load comes first, since a page that a store faults in would move the file's change time.
	next := uint32(1)
	if m.selector().Load() == 1 {
		next = 2
	}
	slot := m.slot(next)
	binary.BigEndian.PutUint16(slot[4:], Version)
	binary.BigEndian.PutUint16(slot[6:], uint16(len(m.value)))
	end := slotHeader + copy(slot[slotHeader:], m.value)
	binary.BigEndian.PutUint32(slot, crc32.Checksum(slot[4:end], castagnoli))
	m.selector().Store(next)
}

// Erase removes the mark for the rest of this process, and keeps the lock. It cannot fail, so it serves when a disk has.
func (m *Mark) Erase() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.value, m.erased = nil, true
	if m.memory != nil && m.selector().Load() != noSlot {
		m.selector().Store(noSlot)
	}
}

// IfResumed sets what the mark is left to say if the machine is resumed from a snapshot. By default it is erased, which says only "rebooted".
func (m *Mark) IfResumed(value []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ifResumed = value
}

func (m *Mark) resumed() {
	m.mu.Lock()
	if m.ifResumed == nil || m.memory == nil {
		m.mu.Unlock()
		m.Erase()
		return
	}
	defer m.mu.Unlock()
	m.value, m.erased = m.ifResumed, true
	m.store()
}

// Mend makes the mark again if its file has been removed, replaced or written to from outside, and reports whether it had.
func (m *Mark) Mend() (bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	stat, err := inodeAt(m.path)
	if m.memory == nil || m.erased || err == nil && bindingOf(m.boot, stat) == m.binding {
		return false, nil
	}
	// The old file may only have been moved, and a key must never have two marks.
	if _, err := m.file.WriteAt(make([]byte, slotsAt), 0); err != nil {
		return true, err
	}
	if err := m.detach(); err != nil {
		return true, err
	}
	if err := m.attach(); err != nil {
		return true, err
	}
	if m.load() != nil {
		return true, errors.New("another process has run as this node meanwhile")
	}
	if m.value != nil {
		m.store()
	}
	return true, nil
}

// Close gives up the lock, and leaves the mark for the next process.
func (m *Mark) Close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.value = nil
	return m.detach()
}

func (m *Mark) detach() error {
	if m.memory == nil {
		return nil
	}
	memory := m.memory
	m.memory = nil
	return errors.Join(unmap(memory), m.file.Close())
}

// selector is atomic so that neither the compiler nor the processor selects a slot before it is filled.
func (m *Mark) selector() *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&m.memory[0])) //nolint:gosec // A mapping is page-aligned.
}

func (m *Mark) slot(n uint32) []byte {
	return m.memory[slotsAt+(n-1)*slotSize:][:slotSize]
}
