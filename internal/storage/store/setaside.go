package store

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"tally/internal/storage/disk"
)

// SetAsideDir holds, in numbered folders, the files that a node gave up because they were damaged, or for a snapshot.
// What follows damage may be the last copy of saved entries, so only the operator deletes it.
const SetAsideDir = "set-aside"

// setAside keeps all that settle is about to cut off, and returns the folder, or "" if nothing is to go.
// A crash part of the way leaves the loss for the next Open to find, which sets the rest aside.
func (s *Store) setAside(r *recovery) (dir string, err error) {
	if _, end := bounds(r.log); end <= r.end {
		return "", nil
	}
	if dir, err = s.newSetAside(); err != nil {
		return "", err
	}
	if err := s.log.setAside(r.log, r.end, filepath.Join(dir, logDir)); err != nil {
		return "", err
	}
	return dir, s.keepLabels(dir)
}

// keepLabels adds what makes files that are set aside a store again.
func (s *Store) keepLabels(dir string) error {
	for _, name := range checkpointNames {
		if err := copyFile(s.options.FS, s.path(name), filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// The node may take part without these files. If they are put back, this empty head makes it count as having lost data.
	return disk.WriteFile(s.options.FS, filepath.Join(dir, headName), nil)
}

func (s *Store) newSetAside() (string, error) {
	taken, err := s.options.FS.List(s.path(SetAsideDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for n := 1; ; n++ {
		if name := strconv.Itoa(n); !slices.ContainsFunc(taken, func(f disk.Info) bool { return f.Name == name }) {
			return filepath.Join(s.path(SetAsideDir), name), nil
		}
	}
}

// setAside moves the files from end on into dir, and copies the one that end lies in.
func (s *segments) setAside(existing []extent, end Position, dir string) error {
	err := s.fs.MkdirAll(dir)
	for i := 0; i < len(existing) && err == nil; i++ {
		e, from := existing[i], s.name(existing[i].at)
		switch to := filepath.Join(dir, filepath.Base(from)); {
		case e.at >= end:
			err = s.fs.Rename(from, to)
		case e.end() > end:
			err = copyFile(s.fs, from, to)
		}
	}
	if err != nil {
		return err
	}
	return s.fs.SyncDir(dir)
}

func copyFile(fsys disk.FS, from, to string) error {
	f, err := disk.Open(fsys, from)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return err
	}
	return disk.WriteWith(fsys, to, func(w io.Writer) error {
		_, err := io.CopyBuffer(w, io.NewSectionReader(f, 0, size), make([]byte, maxChunk))
		return err
	})
}
