package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"path/filepath"
	"slices"

	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/verify"
)

// A node is out of service while it is restored. So the pass that hashes the backup's files also copies them,
// into a staging folder beside the old log. Once that log may go, only names are left to change.

func (to Target) staging() string { return filepath.Join(to.Data, store.StagingDir) }

// mayStage reports whether the backup can be copied before the old log is gone, and leave the disk's other users some room.
func (to Target) mayStage(m Manifest) bool {
	space, err := to.FS.Space(to.Data)
	return !to.DryRun && err == nil && space.Free/2 >= uint64(m.Bytes())
}

// stage copies a file of the backup into the staging folder, and compares the copy with the manifest.
func (to Target) stage(ctx context.Context, dir string, f *File) error {
	name, hash := filepath.Join(to.staging(), f.Name), sha256.New()
	if err := to.FS.MkdirAll(filepath.Dir(name)); err != nil {
		return err
	}
	if err := disk.CopyFile(ctx, to.FS, filepath.Join(dir, f.Name), name, hash); err != nil {
		return err
	}
	if f.staged = verify.Hash(hash.Sum(nil)) == f.SHA256; !f.staged {
		return fmt.Errorf("%w: %s changed during the restore", ErrDamaged, f.Name)
	}
	return nil
}

// install copies the files that are not staged yet, and moves all into the data folder. The node's own evidence stays.
func (to Target) install(ctx context.Context, dir string, files, existing []File) error {
	files = slices.DeleteFunc(slices.Clone(files), func(f File) bool {
		return path.Dir(f.Name) == evidenceDir && slices.ContainsFunc(existing, func(e File) bool { return e.Name == f.Name })
	})
	err := eachFile(ctx, files, func(ctx context.Context, f *File) error {
		if f.staged {
			return nil
		}
		return to.stage(ctx, dir, f)
	})
	if err != nil {
		return err
	}
	return move(to.FS, files, to.staging(), to.Data)
}
