// Package backup copies a node's log while the node runs, and puts a copy back.
//
// A backup is a folder: a store that was written anew from verified blocks, the node's snapshots,
// the genesis, and a manifest of them all. It never holds a signing key or the voter's journal,
// and a node that starts from one knows it (see store.Store.Restored). The manifest is written
// last, so a folder that has one is complete.
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tally/internal/base/jsonfile"
	"tally/internal/references/runs"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/verify"
)

const (
	manifestName = "backup.json"
	version      = 1
	evidenceDir  = "evidence"
)

// ErrDamaged means that a backup is not what was written, or not what the cluster certified.
var ErrDamaged = errors.New("the backup is damaged")

// Manifest describes a backup.
type Manifest struct {
	Version int            `json:"version"`
	Genesis verify.Genesis `json:"genesis"`
	Taken   time.Time      `json:"taken"`
	First   uint64         `json:"first"`          // the oldest index that it holds
	Size    uint64         `json:"size"`           // the number of entries in the log
	Thin    bool           `json:"thin,omitempty"` // attachments are left out
	Files   []File         `json:"files"`
	// Lacks says what the voter should have had beside its log, and did not give.
	Lacks []string `json:"lacks,omitempty"`
	// Stock is what a backup or a check has found wrong with the other files. A restore can do without those.
	Stock Stock `json:"-"`
	// Unvouched lists the snapshots, by index, whose state a check could not compare with two seats' hashes.
	Unvouched []uint64 `json:"-"`
}

// File is one file of a backup.
type File struct {
	Name   string      `json:"name"` // inside the backup, with slashes
	Bytes  int64       `json:"bytes"`
	SHA256 verify.Hash `json:"sha256"`

	holes int64 // the bytes that take no room where it lies
}

// Bytes is the backup's size on disk.
func (m Manifest) Bytes() (total int64) {
	for _, f := range m.Files {
		total += f.Bytes
	}
	return total
}

// Progress is told how much of a task is done, out of a total. It may be nil.
type Progress func(done, total uint64)

func (p Progress) report(done, total uint64) {
	if p != nil {
		p(done, total)
	}
}

// replaced lists what a restore deletes from a data folder.
func replaced() []string { return append(store.Names(), snapshot.Dir) }

// belongs reports whether a backup may hold a file of this name. No other is ever copied, in either direction.
func belongs(name string) bool {
	top, _, _ := strings.Cut(name, "/")
	return fs.ValidPath(name) && strings.Count(name, "/") <= 1 && (top == evidenceDir || top == runs.Dir || slices.Contains(replaced(), top))
}

func parseManifest(data []byte) (m Manifest, err error) {
	var header struct{ Version int }
	if json.Unmarshal(data, &header) == nil && header.Version > version {
		return m, fmt.Errorf("the backup has format version %d, and this build reads version %d; use a newer tally", header.Version, version)
	}
	if err := jsonfile.Decode(data, &m); err != nil {
		return m, fmt.Errorf("%w: %s: %w", ErrDamaged, manifestName, err)
	}
	if err := m.Genesis.Check(); err != nil || m.Version != version {
		return m, errors.Join(fmt.Errorf("%w: %s is not a manifest of version %d", ErrDamaged, manifestName, version), err)
	}
	for _, f := range m.Files {
		if !belongs(f.Name) || f.Bytes < 0 {
			return m, fmt.Errorf("%w: %s lists %q, which is no file of a backup", ErrDamaged, manifestName, f.Name)
		}
	}
	return m, nil
}

func readManifest(fsys disk.FS, dir string) (Manifest, error) {
	if dir == "" {
		return Manifest{}, errNoFolder
	}
	data, err := disk.ReadFile(fsys, filepath.Join(dir, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return Manifest{}, fmt.Errorf("%s is not a finished backup: it has no %s", dir, manifestName)
	} else if err != nil {
		return Manifest{}, err
	}
	return parseManifest(data)
}

// listFiles returns the files of a data folder or a backup that belong in a backup, with no hashes.
func listFiles(fsys disk.FS, dir string) (files []File, err error) {
	top, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range top {
		if !belongs(e.Name) {
			continue
		} else if !e.IsDir {
			files = append(files, File{Name: e.Name, Bytes: e.Size})
			continue
		}
		below, err := fsys.List(filepath.Join(dir, e.Name))
		if err != nil {
			return nil, err
		}
		for _, f := range below {
			if !f.IsDir && !strings.HasPrefix(f.Name, ".") { // File managers leave hidden files about.
				files = append(files, File{Name: path.Join(e.Name, f.Name), Bytes: f.Size, holes: f.Holes})
			}
		}
	}
	return files, err
}

// pour writes a file's contents to w, and returns their hash.
func pour(ctx context.Context, w io.Writer, f disk.File) (verify.Hash, error) {
	size, err := f.Size()
	hash, buffer := sha256.New(), make([]byte, 1<<20)
	for at := int64(0); at < size && err == nil; at += int64(len(buffer)) {
		if err = ctx.Err(); err == nil {
			_, err = io.CopyBuffer(io.MultiWriter(w, hash), io.NewSectionReader(f, at, int64(len(buffer))), buffer)
		}
	}
	return verify.Hash(hash.Sum(nil)), err
}

func pourFile(ctx context.Context, w io.Writer, fsys disk.FS, name string) (verify.Hash, error) {
	f, err := disk.Open(fsys, name)
	if err != nil {
		return verify.Hash{}, err
	}
	defer f.Close()
	return pour(ctx, w, f)
}

// writeFile durably makes a file, and its folder.
func writeFile(fsys disk.FS, name string, fill func(io.Writer) error) error {
	if err := fsys.MkdirAll(filepath.Dir(name)); err != nil {
		return err
	}
	return disk.WriteWith(fsys, name, fill)
}

// Holds reports whether a folder is a backup, finished or not.
func Holds(fsys disk.FS, dir string) bool {
	files, _ := fsys.List(dir) // Its reader says why it cannot be read.
	return slices.ContainsFunc(files, func(f disk.Info) bool { return f.Name == manifestName || f.Name == claimName })
}

func hashFile(ctx context.Context, fsys disk.FS, name string) (verify.Hash, error) {
	return pourFile(ctx, io.Discard, fsys, name)
}
