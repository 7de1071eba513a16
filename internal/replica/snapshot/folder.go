package snapshot

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tally/internal/base/wait"
	"tally/internal/storage/disk"
	"tally/machine"
)

// Dir is the folder of snapshots, inside a data folder.
const Dir = "snapshots"

const (
	suffix = ".snap"
	// CoveredSuffix ends the name of an empty file, which says that the archive holds every entry before the index in its name.
	CoveredSuffix = ".covered"
	damagedName   = "damaged"
	takingName    = "taking" + disk.TempSuffix
	deltaName     = "delta" + disk.TempSuffix
	treesName     = "trees" + disk.TempSuffix
	fetchingName  = "fetching" + disk.TempSuffix
)

// Folder holds a node's snapshots, each named for its index.
type Folder struct {
	fs  disk.FS
	dir string
}

// OpenFolder makes the folder if need be, and drops a snapshot that was being taken or exported.
func OpenFolder(fsys disk.FS, dataDir string) (*Folder, error) {
	f := &Folder{fsys, filepath.Join(dataDir, Dir)}
	if err := fsys.MkdirAll(f.dir); err != nil {
		return nil, err
	}
	return f, errors.Join(f.remove(takingName), f.remove(deltaName), f.remove(treesName), f.dropSpools())
}

func indexedName(size uint64, suffix string) string { return fmt.Sprintf("%020d%s", size, suffix) }

func fileName(size uint64) string { return indexedName(size, suffix) }

func (f *Folder) remove(name string) error {
	if err := f.fs.Remove(filepath.Join(f.dir, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ReadFolder is for List and Open in a data folder that must stay as it is.
func ReadFolder(fsys disk.FS, dataDir string) *Folder {
	return &Folder{fs: fsys, dir: filepath.Join(dataDir, Dir)}
}

// List returns the snapshots' indexes, newest first.
func (f *Folder) List() ([]uint64, error) { return f.list(suffix) }

func (f *Folder) list(suffix string) ([]uint64, error) {
	files, err := f.fs.List(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var sizes []uint64
	for _, file := range slices.Backward(files) {
		if size, err := strconv.ParseUint(strings.TrimSuffix(file.Name, suffix), 10, 64); err == nil && file.Name == indexedName(size, suffix) {
			sizes = append(sizes, size)
		}
	}
	return sizes, err
}

// Covered returns what Cover last noted, or zero.
func (f *Folder) Covered() (uint64, error) {
	sizes, err := f.list(CoveredSuffix)
	return slices.Max(append(sizes, 0)), err
}

// Cover notes that the archive holds every entry before an index. It renames the last note, which needs no room on the disk.
func (f *Folder) Cover(size uint64) error {
	path := func(size uint64) string { return filepath.Join(f.dir, indexedName(size, CoveredSuffix)) }
	last, err := f.Covered()
	switch {
	case err != nil || last == size:
		return err
	case last == 0:
		return disk.WriteFile(f.fs, path(size), nil)
	}
	if err := f.fs.Rename(path(last), path(size)); err != nil {
		return err
	}
	return f.fs.SyncDir(f.dir)
}

// Open opens the snapshot at an index.
func (f *Folder) Open(size uint64) (*File, error) {
	return OpenFile(f.fs, filepath.Join(f.dir, fileName(size)))
}

// Remove removes the snapshot at an index.
func (f *Folder) Remove(size uint64) error { return f.remove(fileName(size)) }

// SetAside takes a damaged snapshot out of the list. It stays on the disk until another is committed.
func (f *Folder) SetAside(size uint64) error {
	if err := f.fs.Rename(filepath.Join(f.dir, fileName(size)), filepath.Join(f.dir, damagedName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// DropFetched deletes the parts that an unfinished fetch has left.
func (f *Folder) DropFetched() error { return f.remove(fetchingName) }

// Draft is a snapshot's bytes on disk, with no name yet. A folder has at most one that
// is being taken and one that is being fetched.
type Draft struct {
	folder *Folder
	name   string
	file   disk.File
}

func (f *Folder) draft(name string) (*Draft, error) {
	if err := f.fs.MkdirAll(f.dir); err != nil { // It may have been removed.
		return nil, err
	}
	file, err := f.fs.OpenFile(filepath.Join(f.dir, name), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	return &Draft{f, name, file}, nil
}

// AtOnce is the rate for a disk that has nothing else to do.
const AtOnce = math.MaxInt64

// diskShare is the part of the disk's time that a paced snapshot may take: one in so many.
const diskShare = 4

// Take writes a machine's snapshot at no more than the given bytes a second, and more slowly if the disk is slow or
// busy, so that the log's syncs never queue behind much of it. It checks each part against the manifest on the way.
func (f *Folder) Take(ctx context.Context, m Manifest, s io.ReaderAt, bytesPerSecond int64) (*Draft, error) {
	return f.take(ctx, takingName, m, s, bytesPerSecond)
}

func (f *Folder) take(ctx context.Context, name string, m Manifest, s io.ReaderAt, bytesPerSecond int64) (*Draft, error) {
	d, err := f.draft(name)
	if err != nil {
		return nil, err
	}
	buf := make([]byte, machine.PartSize)
	for part := range m.Parts {
		data, err := readPart(s, m, part, buf)
		if err == nil {
			offset, _ := m.span(part)
			err = d.writePaced(ctx, offset, data, bytesPerSecond)
		}
		if err != nil {
			return nil, errors.Join(err, d.Discard())
		}
	}
	return d, nil
}

func (d *Draft) writePaced(ctx context.Context, offset int64, data []byte, bytesPerSecond int64) error {
	if bytesPerSecond == AtOnce {
		return cmp.Or(ctx.Err(), d.write(offset, data))
	}
	for piece := range slices.Chunk(data, disk.Piece) {
		began := time.Now()
		if err := d.write(offset, piece); err != nil {
			return err
		}
		took, due := time.Since(began), time.Duration(int64(len(piece))*int64(time.Second)/bytesPerSecond)
		if !wait.Sleep(ctx, min(max(due, diskShare*took)-took, time.Second)) {
			return ctx.Err()
		}
		offset += int64(len(piece))
	}
	return nil
}

func (d *Draft) writePart(m Manifest, part int, data []byte) error {
	offset, _ := m.span(part)
	return d.write(offset, data)
}

func (d *Draft) write(offset int64, data []byte) error {
	_, err := d.file.WriteAt(data, offset)
	disk.Drain(d.folder.fs, filepath.Join(d.folder.dir, d.name), offset, int64(len(data)))
	return err
}

// Commit makes the draft a snapshot, given its manifest with the witnesses.
// A crash leaves the whole snapshot or none, and a failure leaves nothing.
func (d *Draft) Commit(m Manifest) error {
	text, err := json.Marshal(m)
	if err != nil {
		return errors.Join(err, d.Discard())
	}
	if err := d.commitAs(fileName(m.Size), m.Bytes, text); err != nil {
		return err
	}
	return d.folder.remove(damagedName)
}

// commitAs ends the file with a trailer at an offset, and gives it its name.
func (d *Draft) commitAs(name string, offset int64, trailer []byte) error {
	fsys, dir, trailer := d.folder.fs, d.folder.dir, appendFooter(trailer)
	_, err := d.file.WriteAt(trailer, offset)
	if err == nil {
		err = d.file.Truncate(offset + int64(len(trailer)))
	}
	if err == nil {
		err = d.file.Sync()
	}
	if err == nil {
		err = fsys.Rename(filepath.Join(dir, d.name), filepath.Join(dir, name))
	}
	if err != nil {
		return errors.Join(err, d.Discard())
	}
	return errors.Join(d.file.Close(), fsys.SyncDir(dir))
}

// Discard deletes the draft.
func (d *Draft) Discard() error { return errors.Join(d.file.Close(), d.folder.remove(d.name)) }

// Suspend closes a fetched draft, and leaves its parts for the next fetch.
func (d *Draft) Suspend() error { return d.file.Close() }
