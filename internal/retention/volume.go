package retention

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"tally/internal/storage/mark"
)

// Volume is what a node's disk holds besides entries.
type Volume struct {
	// ID is the same for two nodes only if their data folders are on one file system of one running machine.
	ID string
	// RootsEnd is the index up to which the node keeps the roots of packs that it has pruned or skipped.
	RootsEnd uint64
	// RunsEnd is the number from which the node has no run of old references, and needs none.
	RunsEnd uint64
	// Archive is the archive's folder, if that lies on the same file system, or within the data folder.
	Archive       string
	ArchiveWithin bool
}

// Volume describes the disk of the data folder.
func (h Holder) Volume(ctx context.Context) (v Volume, err error) {
	if h.Log.KeepsRoots() {
		v.RootsEnd = packStart(h.Log.First())
	}
	if v.RunsEnd, err = h.runsEnd(); err != nil {
		return v, err
	}
	data, err := realPath(h.Log.Options().Dir)
	if err == nil {
		v.ID, err = mark.FileSystem(data)
	}
	if err != nil || h.Archive == nil || h.Archive.Folder() == "" {
		return v, err
	}
	// No context ends a system call, and a network folder whose server is gone blocks them all.
	found := make(chan error, 1)
	located := v
	go func() { found <- located.locate(h.Archive.Folder(), data) }()
	select {
	case err = <-found:
		return located, err
	case <-ctx.Done():
		return v, errors.New("the archive's folder does not answer")
	}
}

func (v *Volume) locate(archive, data string) error {
	folder, err := realPath(archive)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	id, err := mark.FileSystem(folder)
	rel, _ := filepath.Rel(data, folder) // Both are absolute.
	if v.ArchiveWithin = filepath.IsLocal(rel); v.ArchiveWithin || id == v.ID {
		v.Archive = folder
	}
	return err
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}
