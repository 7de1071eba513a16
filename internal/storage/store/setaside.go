package store

import (
	"cmp"
	"encoding/binary"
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

// shortName is an empty file in such a folder whose log may have been synced beyond its files' end.
const shortName = "short"

// syncedName is a file in such a folder that says how far its log was synced. Zeros past that were only written ahead of the log.
const syncedName = "synced"

// setAside keeps all that settle is about to cut off or give up, and returns the folder, or "" if nothing is to go.
// A crash part of the way leaves the loss for the next Open to find, which sets the rest aside.
func (r *recovery) setAside() (dir string, err error) {
	s := r.store
	from := r.givenUpFrom()
	_, end := bounds(r.log)
	if end <= from || r.loss == nil && s.log.onlyZerosFrom(r.log, from) {
		return "", nil
	}
	if dir, err = s.newSetAside(); err != nil {
		return "", err
	}
	files := filepath.Join(dir, logDir)
	if err = s.log.copyBetween(r.log, from, r.end, files); err == nil {
		err = s.keepLabels(dir)
	}
	if err == nil {
		err = disk.WriteFile(s.options.FS, filepath.Join(dir, syncedName), seal(binary.BigEndian.AppendUint64(nil, uint64(r.found.synced))))
	}
	if err == nil && (end < r.found.synced || r.endUnknown) {
		err = disk.WriteFile(s.options.FS, filepath.Join(dir, shortName), nil)
	}
	if err != nil && (r.loss != nil || !disk.IsFull(err)) { // The start fails, and the next sets all aside in one folder. This one has only copies.
		return "", errors.Join(err, disk.RemoveAll(s.options.FS, dir))
	}
	return dir, cmp.Or(err, s.log.moveFrom(r.log, r.end, files))
}

// synced reads that file. Without it, all of the log may have been synced.
func (f CutFolder) synced() Position {
	file, _ := disk.ReadFile(f.fs, filepath.Join(f.Dir, syncedName))
	if data, sound := unseal(file); sound && len(data) == 8 {
		return Position(binary.BigEndian.Uint64(data))
	}
	return endless
}

// givenUpFrom is where the log is cut, or after a loss where the journal starts. Its sound records may hold the last copy of what a voter signed.
func (r *recovery) givenUpFrom() Position {
	if r.journalDamaged {
		return r.journal
	} else if records := r.store.journal.records; r.loss != nil && len(records) > 0 {
		return records[0].at - headerSize
	}
	return r.end
}

// OpenSetAside opens one of those folders for reading.
func (s *Store) OpenSetAside(dir string) (*Store, error) {
	return Open(Options{FS: s.options.FS, Dir: dir, Genesis: s.options.Genesis, ReadOnly: true})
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

// copyBetween makes dir, and copies into it the files that reach past one position and start before another.
func (s *segments) copyBetween(existing []extent, from, end Position, dir string) error {
	err := s.fs.MkdirAll(dir)
	for _, e := range existing {
		if err == nil && e.at < end && e.end() > from {
			err = s.transfer(e.at, dir, copyFile)
		}
	}
	return err
}

// moveFrom moves the files from end on into dir.
func (s *segments) moveFrom(existing []extent, end Position, dir string) error {
	for _, e := range existing {
		if e.at >= end {
			if err := s.transfer(e.at, dir, disk.FS.Rename); err != nil {
				return err
			}
		}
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
