package disk

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Op names an operation that changes a file system.
type Op string

// The operations that a Mem shows to its hook.
const (
	OpCreate   Op = "create"
	OpWrite    Op = "write"
	OpTruncate Op = "truncate"
	OpSync     Op = "sync"
	OpSyncDir  Op = "sync folder"
	OpRename   Op = "rename"
	OpRemove   Op = "remove"
)

// Mem is a file system in memory that knows which of its bytes and names are durable.
// Given the same calls and the same random source, it behaves the same.
type Mem struct {
	mu       sync.Mutex
	files    map[string]*inode
	durable  map[string]*inode // the names as of each folder's last SyncDir
	unsynced []relink          // changes of name since then, in order
	dirs     map[string]bool
	locks    map[string]bool
	capacity int64
	hook     func(Op, string) error
}

// relink is one atomic change of names: from is unlinked, and to is linked to node.
type relink struct {
	from, to string
	node     *inode
}

func (r relink) apply(files map[string]*inode) {
	delete(files, r.from)
	if r.to != "" {
		files[r.to] = r.node
	}
}

// NewMem returns an empty file system.
func NewMem() *Mem {
	return &Mem{
		files: map[string]*inode{}, durable: map[string]*inode{},
		dirs: map[string]bool{".": true, "/": true}, locks: map[string]bool{},
		capacity: 1 << 40,
	}
}

// SetHook has hook called before each change, with no lock held, so it may block or call
// Crash. If it returns an error the operation fails: a write stores its first half, and a
// sync forgets which sectors it had to write, as Linux does.
func (m *Mem) SetHook(hook func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// SetCapacity makes writes fail with ENOSPC when they would take the files past total bytes.
func (m *Mem) SetCapacity(total int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = total
}

// Crash returns what a power cut now might leave: all that is durable, a random prefix
// of the unsynced changes of name, and a random subset of the unsynced sectors.
// With a nil random source nothing unsynced survives. m itself is unchanged.
func (m *Mem) Crash(random *rand.Rand) *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := maps.Clone(m.durable)
	if random != nil {
		for _, r := range m.unsynced[:random.IntN(len(m.unsynced)+1)] {
			r.apply(names)
		}
	}
	after := NewMem()
	after.dirs, after.capacity = maps.Clone(m.dirs), m.capacity
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if m.dirs[filepath.Dir(name)] {
			after.files[name] = names[name].crash(random)
		}
	}
	after.durable = maps.Clone(after.files)
	return after
}

// Clone returns what killing the process now would leave: the same cache and the same
// disk, with no locks and no hook. m itself is unchanged.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := map[*inode]*inode{nil: nil}
	copyOf := func(n *inode) *inode {
		if _, ok := copies[n]; !ok {
			copies[n] = n.clone()
		}
		return copies[n]
	}
	after := NewMem()
	after.dirs, after.capacity = maps.Clone(m.dirs), m.capacity
	for name, n := range m.files {
		after.files[name] = copyOf(n)
	}
	for name, n := range m.durable {
		after.durable[name] = copyOf(n)
	}
	for _, r := range m.unsynced {
		after.unsynced = append(after.unsynced, relink{r.from, r.to, copyOf(r.node)})
	}
	return after
}

// enter runs the hook and then takes the lock, which the caller releases.
func (m *Mem) enter(op Op, name string) error {
	m.mu.Lock()
	hook := m.hook
	if hook == nil {
		return nil
	}
	m.mu.Unlock()
	err := hook(op, name)
	m.mu.Lock()
	return pathError(op, name, err)
}

func pathError(op Op, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(op), Path: name, Err: err}
}

func (m *Mem) relink(r relink) {
	r.apply(m.files)
	m.unsynced = append(m.unsynced, r)
}

// OpenFile implements FS.
func (m *Mem) OpenFile(name string, flag int) (File, error) {
	name = filepath.Clean(name)
	var err error
	if flag&(os.O_CREATE|os.O_TRUNC) != 0 {
		err = m.enter(OpCreate, name)
	} else {
		m.mu.Lock()
	}
	defer m.mu.Unlock()
	node := m.files[name]
	switch {
	case err != nil:
		return nil, err
	case node != nil && flag&os.O_EXCL != 0:
		return nil, pathError("open", name, fs.ErrExist)
	case node == nil && (flag&os.O_CREATE == 0 || !m.dirs[filepath.Dir(name)]):
		return nil, pathError("open", name, fs.ErrNotExist)
	case node == nil:
		node = newInode(nil)
		m.relink(relink{to: name, node: node})
	case flag&os.O_TRUNC != 0:
		node.resize(0)
	}
	return &memFile{fs: m, name: name, node: node, writable: flag&(os.O_WRONLY|os.O_RDWR) != 0}, nil
}

// Remove implements FS.
func (m *Mem) Remove(name string) error {
	name = filepath.Clean(name)
	err := m.enter(OpRemove, name)
	defer m.mu.Unlock()
	switch {
	case err != nil:
		return err
	case m.files[name] != nil:
		m.relink(relink{from: name})
	case !m.dirs[name]:
		return pathError(OpRemove, name, fs.ErrNotExist)
	case len(m.list(name)) > 0:
		return pathError(OpRemove, name, syscall.ENOTEMPTY)
	default:
		m.syncDir(name)
		delete(m.dirs, name)
	}
	return nil
}

// Rename implements FS, for files only.
func (m *Mem) Rename(from, to string) error {
	from, to = filepath.Clean(from), filepath.Clean(to)
	err := m.enter(OpRename, to)
	defer m.mu.Unlock()
	if err != nil {
		return err
	}
	if m.files[from] == nil || !m.dirs[filepath.Dir(to)] {
		return pathError(OpRename, from, fs.ErrNotExist)
	}
	m.relink(relink{from, to, m.files[from]})
	return nil
}

// MkdirAll implements FS.
func (m *Mem) MkdirAll(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for dir = filepath.Clean(dir); !m.dirs[dir]; dir = filepath.Dir(dir) {
		m.dirs[dir] = true
	}
	return nil
}

// List implements FS.
func (m *Mem) List(dir string) ([]Info, error) {
	dir = filepath.Clean(dir)
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.dirs[dir] {
		return nil, pathError("list", dir, fs.ErrNotExist)
	}
	return m.list(dir), nil
}

func (m *Mem) list(dir string) []Info {
	var list []Info
	for name, node := range m.files {
		if filepath.Dir(name) == dir {
			list = append(list, Info{Name: filepath.Base(name), Size: int64(len(node.cache))})
		}
	}
	for name := range m.dirs {
		if name != dir && filepath.Dir(name) == dir {
			list = append(list, Info{Name: filepath.Base(name), IsDir: true})
		}
	}
	slices.SortFunc(list, func(a, b Info) int { return strings.Compare(a.Name, b.Name) })
	return list
}

// SyncDir implements FS.
func (m *Mem) SyncDir(dir string) error {
	dir = filepath.Clean(dir)
	err := m.enter(OpSyncDir, dir)
	defer m.mu.Unlock()
	if err == nil {
		m.syncDir(dir)
	}
	return err
}

func (m *Mem) syncDir(dir string) {
	inside := func(name string) bool { return name != "" && filepath.Dir(name) == dir }
	m.unsynced = slices.DeleteFunc(m.unsynced, func(r relink) bool {
		if !inside(r.from) && !inside(r.to) {
			return false
		}
		r.apply(m.durable)
		return true
	})
}

// Lock implements FS.
func (m *Mem) Lock(name string) (io.Closer, error) {
	name = filepath.Clean(name)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locks[name] {
		return nil, pathError("lock", name, ErrLocked)
	}
	m.locks[name] = true
	return memLock{m, name}, nil
}

type memLock struct {
	fs   *Mem
	name string
}

func (l memLock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	delete(l.fs.locks, l.name)
	return nil
}

// Space implements FS.
func (m *Mem) Space(string) (Space, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return Space{Free: uint64(m.free()), Total: uint64(m.capacity)}, nil
}

func (m *Mem) free() int64 {
	free := m.capacity
	for _, node := range m.files {
		free -= int64(len(node.cache))
	}
	return max(free, 0)
}
