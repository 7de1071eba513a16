package tracedisk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/storage/disk"
)

// FS is the machine's file system, traced and slowed as its control folder says.
type FS struct {
	disk.FS
	control string
	trace   *os.File // nil if the power will not be cut
	auditor syncAuditor
	platter *platter
	meter   *meter
	stashed atomic.Int64

	mu      sync.Mutex
	records int64
	stashes map[string][]change // by the folder whose sync frees them
}

// Open returns the file system for a node under the [Control] in the given folder.
func Open(control string) (*FS, error) { return open(disk.NewShedding(), control) }

func open(inner disk.FS, control string) (*FS, error) {
	platter, err := openPlatter(control)
	if err != nil {
		return nil, fmt.Errorf("open the lab's disk control: %w", err)
	}
	meter, err := startMeter(control)
	if err != nil {
		return nil, err
	}
	t := &FS{FS: inner, control: control, platter: platter, meter: meter, stashes: map[string][]change{}}
	dir := filepath.Join(control, traceFolder)
	runs, err := filepath.Glob(filepath.Join(dir, runPattern))
	if err != nil {
		return nil, err
	}
	t.trace, err = os.OpenFile(filepath.Join(dir, fmt.Sprintf("run-%06d", len(runs))), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	} else if err != nil {
		return nil, fmt.Errorf("start the disk trace: %w", err)
	}
	t.auditor.calibrate(dir)
	return t, nil
}

func (t *FS) note(r record) error {
	if t.trace == nil {
		return nil
	}
	data := r.frame()
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, err := t.trace.Write(data); err != nil {
		return err
	}
	if r.stash != "" {
		dir := filepath.Dir(r.path)
		t.stashes[dir] = append(t.stashes[dir], change{record: r, place: t.records})
	}
	t.records++
	return nil
}

// beginSync returns how many records the sync will cover, after waiting as a slow disk would.
func (t *FS) beginSync() int64 {
	t.mu.Lock()
	covers := t.records
	t.mu.Unlock()
	// A link's target changes atomically and is read with one system call.
	text, _ := os.Readlink(filepath.Join(t.control, syncDelayFile))
	delay, _ := time.ParseDuration(text) // there may be none
	if delay += t.platter.busyFor(); delay > 0 {
		for rest := unix.NsecToTimespec(int64(delay)); errors.Is(unix.Nanosleep(&rest, &rest), unix.EINTR); {
			continue
		}
	}
	return covers
}

// OpenFile implements disk.FS.
func (t *FS) OpenFile(name string, flag int) (disk.File, error) {
	_, missing := os.Stat(name)
	inner, err := t.FS.OpenFile(name, flag)
	if err != nil {
		return nil, err
	}
	f := &file{File: inner, fs: t, meter: t.meter.forFile(name)}
	if t.trace == nil {
		return f, nil
	}
	if err = f.watch(name); err == nil && missing != nil {
		err = t.note(record{op: opCreate, inode: f.inode, path: absolute(name)})
	} else if err == nil && flag&os.O_TRUNC != 0 {
		err = t.note(record{op: opShrink, inode: f.inode})
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Remove implements disk.FS.
func (t *FS) Remove(name string) error {
	stash := t.stash(name)
	if err := t.FS.Remove(name); err != nil || stash == "" {
		return err
	}
	return t.note(record{op: opRemove, path: absolute(name), stash: stash})
}

// Rename implements disk.FS.
func (t *FS) Rename(from, to string) error {
	stash := t.stash(to)
	if err := t.FS.Rename(from, to); err != nil {
		return err
	}
	return t.note(record{op: opRename, source: absolute(from), path: absolute(to), stash: stash})
}

// stash gives a file that is about to lose its name another one, so that a power cut can bring it back.
// It returns nothing for a folder or a missing file.
func (t *FS) stash(name string) string {
	if t.trace == nil {
		return ""
	}
	stash := filepath.Join(filepath.Dir(t.trace.Name()), fmt.Sprintf("stash-%s-%d", filepath.Base(t.trace.Name()), t.stashed.Add(1)))
	if os.Link(name, stash) != nil {
		return ""
	}
	return absolute(stash)
}

// SyncDir implements disk.FS.
func (t *FS) SyncDir(dir string) error {
	sync := change{record: record{op: opSyncDir, path: absolute(dir), offset: t.beginSync()}}
	if err := t.FS.SyncDir(dir); err != nil {
		return err
	}
	if err := t.note(sync.record); err != nil {
		return err
	}
	t.mu.Lock()
	all := t.stashes[sync.path]
	kept := notCovered(all, sync)
	t.stashes[sync.path] = kept
	t.mu.Unlock()
	for _, freed := range all[:len(all)-len(kept)] {
		_ = os.Remove(freed.stash) // one left behind only takes room until the run ends
	}
	return nil
}

func absolute(path string) string {
	if abs, err := filepath.Abs(path); err == nil {
		return abs
	}
	return path
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }
