package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tally/internal/references/runs"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
)

// claimName is a file that stands while a backup is being written. It names the host and data folder, and its writer locks it.
const claimName = "taking"

// Unfinished reports that a folder is a backup which is being written, or whose writer was killed.
func Unfinished(fsys disk.FS, dir string) bool {
	files, _ := fsys.List(dir) // Its reader says why it cannot be read.
	has := func(name string) bool {
		return slices.ContainsFunc(files, func(f disk.Info) bool { return f.Name == name })
	}
	return has(claimName) && !has(manifestName)
}

// claim makes a folder this backup's alone. Two hosts may share it and not their locks, so a free lock shows only that this host's writer is dead.
func claim(from Source, dir string) (io.Closer, error) {
	host, err := os.Hostname()
	data, unknown := filepath.Abs(from.Data)
	if err := errors.Join(err, unknown); err != nil {
		return nil, err
	}
	fsys, name, own := from.FS, filepath.Join(dir, claimName), fmt.Appendf(nil, "%s\n%s\n", host, data)
	if left, _ := disk.ReadFile(fsys, name); bytes.Equal(left, own) {
		return reclaim(fsys, dir, own)
	} else if err := claimEmpty(fsys, dir); err != nil {
		return nil, err
	}
	held, err := fsys.Lock(name)
	if err != nil { // The claim stays unnamed, so nobody takes it over.
		return io.NopCloser(nil), nil //nolint:nilerr // Some network folders have no locks.
	}
	_ = disk.Overwrite(fsys, name, own) // The backup meets the same error.
	return held, nil
}

func errTaken(dir string) error {
	return fmt.Errorf("%s is not empty; a backup goes into a new folder", dir)
}

func claimEmpty(fsys disk.FS, dir string) error {
	if err := fsys.MkdirAll(dir); err != nil {
		return err
	}
	if existing, err := fsys.List(dir); err != nil || len(existing) > 0 {
		return cmp.Or(err, errTaken(dir))
	}
	f, err := fsys.OpenFile(filepath.Join(dir, claimName), os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if errors.Is(err, fs.ErrExist) {
		return errTaken(dir)
	} else if err != nil {
		return err
	}
	existing, err := fsys.List(dir) // Another may have come and finished since the first look.
	if err = errors.Join(err, f.Close()); err != nil || len(existing) > 1 {
		return errors.Join(cmp.Or(err, errTaken(dir)), remove(fsys, dir, []string{claimName}))
	}
	return nil
}

// reclaim empties the folder of a backup that was killed.
func reclaim(fsys disk.FS, dir string, own []byte) (io.Closer, error) {
	name := filepath.Join(dir, claimName)
	held, err := fsys.Lock(name)
	if err != nil {
		return nil, errors.Join(errTaken(dir), err)
	}
	if left, _ := disk.ReadFile(fsys, name); !bytes.Equal(left, own) || !Unfinished(fsys, dir) { // Its writer may have ended meanwhile.
		return nil, errors.Join(errTaken(dir), held.Close())
	} else if err := clearBackup(fsys, dir); err != nil {
		return nil, errors.Join(err, held.Close())
	}
	return held, nil
}

// clearBackup deletes all that a backup writes, but its claim.
func clearBackup(fsys disk.FS, dir string) error {
	return remove(fsys, dir, append(replaced(), evidenceDir, runs.Dir, manifestName, store.LockName))
}
