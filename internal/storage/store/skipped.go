package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
)

// A snapshot takes the place of a log that may be the last copy of some entries. So that log is set aside, with a note,
// and only retention deletes it, by the rule by which it prunes. The note has the first name until the log's files have been moved.
const (
	skippingName = "skipping"
	skippedName  = "skipped"
	skipVersion  = 1
)

// skip is a log that a snapshot has replaced, or is about to.
type skip struct {
	dir        string
	moved      bool
	first      uint64
	end        Anchor
	log, tiles Position // the files that end by these positions are moved, and the later ones were copied
}

func (k skip) encode() []byte {
	w := wire.Writer{skipVersion}
	w.U64(k.first)
	w.U64(uint64(k.log))
	w.U64(uint64(k.tiles))
	return seal(appendAnchor(w, k.end))
}

func parseSkip(file []byte) (k skip, ok bool) {
	data, ok := unseal(file)
	r := wire.NewReader(data)
	r.Version("the note of a skipped log", skipVersion)
	k.first, k.log, k.tiles, k.end = r.U64(), Position(r.U64()), Position(r.U64()), readAnchor(r)
	return k, ok && r.Done() == nil
}

// skips lists them, oldest first. A folder with a damaged note is left to the operator.
func (s *Store) skips() (skips []skip, _ error) {
	folders, err := s.options.FS.List(s.path(SetAsideDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var numbers []int
	for _, f := range folders {
		if n, err := strconv.Atoi(f.Name); err == nil && f.IsDir {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	for _, n := range numbers {
		dir := filepath.Join(s.path(SetAsideDir), strconv.Itoa(n))
		for _, name := range []string{skippingName, skippedName} {
			file, err := disk.ReadFile(s.options.FS, filepath.Join(dir, name))
			if err != nil && !disk.IsLost(err) {
				return nil, err
			}
			if k, ok := parseSkip(file); ok {
				k.dir, k.moved = dir, name == skippedName
				skips = append(skips, k)
			}
		}
	}
	return skips, err
}

// Skipped is a log that a snapshot has replaced.
type Skipped struct {
	Dir   string
	First uint64
	End   Anchor
	// Moved says that the folder has all of its files. Until then the live log has them.
	Moved bool
}

// SkippedLogs lists them, oldest first.
func (s *Store) SkippedLogs() (logs []Skipped, _ error) {
	skips, err := s.skips()
	for _, k := range skips {
		logs = append(logs, Skipped{k.dir, k.first, k.end, k.moved})
	}
	return logs, err
}

// RemoveSkipped deletes a skipped log. Only package retention may decide that.
func (s *Store) RemoveSkipped(old Skipped) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	return disk.RemoveAll(s.options.FS, old.Dir) // It goes by name, so the note is last.
}

// ReadsSkipped reports that the store only reads, and that its folder is a skipped log, whose head is empty on purpose.
func (s *Store) ReadsSkipped() bool {
	file, _ := disk.ReadFile(s.options.FS, s.path(skippedName)) // Without the note it is any other folder.
	_, noted := parseSkip(file)
	return noted && s.options.ReadOnly
}

// PrepareInstall does the part of Install that needs room, and changes nothing in the log.
// It returns the folder that will keep the entries, or "" if there are none.
func (s *Store) PrepareInstall() (dir string, err error) {
	v := s.view.Load()
	if v.first() == v.size {
		return "", nil
	}
	if dir, err = s.noteSkip(v); err == nil {
		s.keepOnward(dir, v.size)
	}
	return dir, err
}

// noteSkip makes the folder for a log that is about to be skipped, unless that has one.
func (s *Store) noteSkip(v *view) (dir string, err error) {
	end, err := s.Anchor(v.size)
	if err != nil {
		return "", err
	}
	skips, err := s.skips()
	if err != nil {
		return "", err
	}
	if i := slices.IndexFunc(skips, func(k skip) bool { return !k.moved && k.end.Size() == v.size }); i >= 0 {
		return skips[i].dir, nil
	}
	if err := s.checkpoint(); err != nil {
		return "", err
	}
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if dir, err = s.newSetAside(); err != nil {
		return "", err
	}
	c := s.saved
	k := skip{dir: dir, first: c.view.first(), end: end, log: c.journal, tiles: c.tiles}
	err = errors.Join(s.log.copyFrom(k.log, filepath.Join(dir, logDir)), s.tiles.copyFrom(k.tiles, filepath.Join(dir, indexDir)), s.keepLabels(dir))
	if err == nil { // A crash before this leaves only copies.
		err = disk.WriteFile(s.options.FS, filepath.Join(dir, skippingName), k.encode())
	}
	if err != nil {
		return "", errors.Join(err, disk.RemoveAll(s.options.FS, dir))
	}
	return dir, nil
}

// copyFrom copies the files from the one that holds a position on into dir.
func (s *segments) copyFrom(at Position, dir string) error {
	files, err := listSegments(s.fs, s.dir)
	err = errors.Join(err, s.fs.MkdirAll(dir))
	for _, f := range files {
		if err == nil && f.at+s.length > at && f.length > 0 {
			err = s.transfer(f.at, dir, copyFile)
		}
	}
	return err
}

// moveSkipped takes the files of skipped logs away from before two positions, where all is about to be deleted.
// A crash part of the way leaves the note, and the next Open moves the rest. The caller holds checkpointing.
func (s *Store) moveSkipped(first uint64, log, tiles Position) error {
	skips, err := s.skips()
	if err != nil {
		return err
	}
	for _, k := range skips {
		if k.moved {
			continue
		}
		err := errors.Join(s.log.moveBefore(min(log, k.log), filepath.Join(k.dir, logDir)), s.tiles.moveBefore(min(tiles, k.tiles), filepath.Join(k.dir, indexDir)))
		if err == nil && first >= k.end.Size() && log >= k.log {
			err = errors.Join(s.options.FS.Rename(filepath.Join(k.dir, skippingName), filepath.Join(k.dir, skippedName)), s.options.FS.SyncDir(k.dir))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// moveBefore moves the files that end at or before a position into dir.
func (s *segments) moveBefore(at Position, dir string) error {
	files, err := listSegments(s.fs, s.dir)
	err = errors.Join(err, s.fs.MkdirAll(dir))
	for _, f := range files {
		if err == nil && f.at+s.length <= at {
			err = s.transfer(f.at, dir, disk.FS.Rename)
		}
	}
	return errors.Join(err, s.fs.SyncDir(dir), s.fs.SyncDir(s.dir))
}
