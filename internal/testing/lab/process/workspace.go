package process

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tally/internal/storage/disk"
)

const (
	workspacePattern = "tally-lab-run-*"
	// ownerFile is locked by the lab that uses a folder. A folder without one is being made, or was kept on purpose.
	ownerFile    = "owner"
	memoryFolder = "/dev/shm"

	// The lab gives up, rather than take the machine down, when less than this is left.
	leastFreeMemory = 256 << 20
	leastFreeDisk   = 256 << 20
)

// Workspace is a run's scratch space.
type Workspace struct {
	// Dir is on disk and MemoryDir is in memory.
	Dir, MemoryDir string
	locks          []io.Closer
}

// NewWorkspace makes a workspace under parent, or under the temporary folder if parent is empty.
func NewWorkspace(parent string) (*Workspace, error) {
	if parent == "" {
		parent = temporaryDisk()
	}
	parent, err := filepath.Abs(parent)
	if err != nil {
		return nil, err
	}
	w := new(Workspace)
	if w.Dir, err = w.claim(parent); err == nil {
		w.MemoryDir, err = w.claim(memoryFolder)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make a scratch folder: %w", err), w.Remove())
	}
	return w, nil
}

// temporaryDisk avoids a temporary folder that is in memory, where syncs would be free.
func temporaryDisk() string {
	if InMemory(os.TempDir()) && unix.Access("/var/tmp", unix.W_OK) == nil {
		return "/var/tmp"
	}
	return os.TempDir()
}

func (w *Workspace) claim(parent string) (string, error) {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	sweep(parent)
	dir, err := os.MkdirTemp(parent, workspacePattern)
	if err != nil {
		return "", err
	}
	// The file gets its name only once it is locked, or another lab's sweep could come in between.
	lock, err := disk.OS{}.Lock(filepath.Join(dir, "claim"))
	if err != nil {
		return dir, err
	}
	w.locks = append(w.locks, lock)
	return dir, os.Rename(filepath.Join(dir, "claim"), filepath.Join(dir, ownerFile))
}

// sweep deletes the workspaces of labs that were killed.
func sweep(parent string) {
	owners, _ := filepath.Glob(filepath.Join(parent, workspacePattern, ownerFile))
	for _, owner := range owners {
		file, err := os.Open(owner)
		if err != nil {
			continue
		}
		if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			_ = os.RemoveAll(filepath.Dir(owner))
		}
		_ = file.Close()
	}
}

// Remove deletes the workspace.
func (w *Workspace) Remove() error {
	err := errors.Join(os.RemoveAll(w.Dir), os.RemoveAll(w.MemoryDir))
	for _, lock := range w.locks {
		_ = lock.Close()
	}
	return err
}

// Keep gives up the workspace and leaves its folder on disk for the user to delete.
func (w *Workspace) Keep() error {
	err := os.Remove(filepath.Join(w.Dir, ownerFile))
	w.Dir = ""
	return errors.Join(err, w.Remove())
}

// CheckRoom fails if the disk cannot take the given bytes, or the machine is nearly out of disk or memory.
func (w *Workspace) CheckRoom(bytes uint64) error {
	space, err := disk.OS{}.Space(w.Dir)
	if err != nil {
		return err
	}
	if space.Free < bytes+leastFreeDisk {
		return fmt.Errorf("the run needs %s more in %s, which has %s free: choose another disk with --dir, or set the scenario's retain",
			humanize.IBytes(bytes+leastFreeDisk), filepath.Dir(w.Dir), humanize.IBytes(space.Free))
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	memory, err := proc.Meminfo()
	if err != nil {
		return err
	}
	if free := memory.MemAvailableBytes; free != nil && *free < max(leastFreeMemory, *memory.MemTotalBytes/32) {
		return fmt.Errorf("the machine has only %s of memory left: use fewer learners or accounts, or a larger machine", humanize.IBytes(*free))
	}
	return nil
}
