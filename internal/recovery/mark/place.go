package mark

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tally/internal/storage/disk"
)

// Path is the file that holds the mark called name. Deleting it has the effect of a reboot.
func Path(dir, name string) string {
	if dir == "" {
		dir = DefaultDir
	}
	return filepath.Join(dir, url.PathEscape(name)+".mark")
}

// CheckApart refuses a mark folder inside the data folder. Both may be in memory, and then
// a copy of the data folder would bring its own mark back with it.
func CheckApart(dir, dataDir string) error {
	data, err := os.Stat(dataDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	at, err := nearestExisting(filepath.Dir(Path(dir, "")))
	if err != nil {
		return err
	}
	for ; ; at = filepath.Dir(at) {
		if info, err := os.Stat(at); err == nil && os.SameFile(info, data) {
			return fmt.Errorf("%w outside the data folder, and %s is inside %s; use %s", ErrNotMemory, dir, dataDir, DefaultDir)
		}
		if at == filepath.Dir(at) {
			return nil
		}
	}
}

// nearestExisting resolves dir, or its closest ancestor that exists.
func nearestExisting(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	for {
		resolved, err := filepath.EvalSymlinks(dir)
		if !errors.Is(err, fs.ErrNotExist) {
			return resolved, err
		}
		dir = filepath.Dir(dir)
	}
}

func openLocked(path string) (*os.File, error) {
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := disk.WithDescriptor(func() (*os.File, error) { return os.OpenFile(path, os.O_RDWR|os.O_CREATE|noFollow, 0o600) })
	if err != nil {
		return nil, fmt.Errorf("open the rollback marker: %w", err)
	}
	if err := checkAndLock(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func makeFolder(dir string) error {
	existing, err := nearestExisting(dir)
	if err != nil {
		return fmt.Errorf("find the folder for the rollback marker: %w", err)
	}
	if err := checkMemory(existing); err != nil {
		return err
	}
	_, missing := os.Stat(dir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("make the folder for the rollback marker: %w", err)
	}
	if missing != nil && dir == DefaultDir {
		// Every user of the host shares the default folder, as they share /dev/shm itself.
		return os.Chmod(dir, 0o777|fs.ModeSticky)
	}
	return nil
}

func checkMemory(path string) error {
	inMemory, err := isInMemory(path)
	if err != nil {
		return fmt.Errorf("inspect %s: %w", path, err)
	}
	if !inMemory {
		return fmt.Errorf("%w, and %s is on a file system that a backup or a reboot could keep; use a folder on tmpfs, such as %s",
			ErrNotMemory, path, DefaultDir)
	}
	return nil
}

func checkAndLock(file *os.File) error {
	// The file may be a mount of its own, on other storage than its folder.
	if err := checkMemory(file.Name()); err != nil {
		return err
	}
	stat, err := inodeOfFile(file)
	if err != nil {
		return fmt.Errorf("inspect %s: %w", file.Name(), err)
	}
	if stat.owner != os.Geteuid() {
		return fmt.Errorf("the rollback marker %s belongs to user %d; run as that user, or delete the file", file.Name(), stat.owner)
	}
	return lock(file)
}

// lockPatience covers a predecessor that is dead, but whose mapping the kernel has not yet torn down.
const lockPatience = time.Second

func lock(file *os.File) error {
	for start := time.Now(); time.Since(start) < lockPatience; {
		err := tryLock(file)
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		time.Sleep(5 * time.Millisecond)
	}
	return fmt.Errorf("%w (%s); stop it first", ErrLocked, file.Name())
}
