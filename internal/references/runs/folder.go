package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/internal/base/wait"
	"tally/internal/references"
	"tally/internal/storage/disk"
)

// Folder is the runs in one folder, with their indexes. It is safe for concurrent use.
type Folder struct {
	// Damaged, if set, is told of each damage that is found. The file is then put aside, or the index dropped.
	// Without it the folder only reports errors, as a reader of another's files must.
	Damaged func(error)

	fs      disk.FS
	dir     string
	readers chan struct{} // bounds the goroutines that a disk which hangs can keep
	writing sync.Mutex    // held while files change or are listed
	scanned bool          // guarded by writing

	mu      sync.Mutex
	present map[ID]bool
	aside   map[ID]bool              // the runs that have a damaged file
	indexes atomic.Pointer[[]*index] // in order, and apart; changed under mu
}

// NewFolder touches no file. Scan finds those that are there.
func NewFolder(fsys disk.FS, dir string) *Folder {
	f := &Folder{fs: fsys, dir: dir, readers: make(chan struct{}, 16*readersEach), present: map[ID]bool{}, aside: map[ID]bool{}}
	f.indexes.Store(new([]*index))
	return f
}

func (f *Folder) path(id ID) string { return filepath.Join(f.dir, id.String()) }

// damagedSuffix ends the name of a file that was found damaged, which stays until a sound copy has come. It may be the last
// copy, with only one bad page or behind a read error that passes.
const damagedSuffix = ".damaged"

// Scan notes which files are there, once they are durable, and deletes those that Save left unfinished. A file that appears
// after the first scan counts only once it has its end. An operator may still be copying it in, and it would be taken for damaged.
func (f *Folder) Scan() error {
	f.writing.Lock()
	defer f.writing.Unlock()
	files, err := f.fs.List(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	present, aside, foreign := map[ID]bool{}, map[ID]bool{}, false
	for _, file := range files {
		name, unfinished := strings.CutSuffix(file.Name, disk.TempSuffix)
		name, damaged := strings.CutSuffix(name, damagedSuffix)
		switch id, isRun := ParseID(name); {
		case !isRun:
		case unfinished:
			_ = f.fs.Remove(filepath.Join(f.dir, file.Name)) // The next scan tries again.
		case damaged:
			aside[id] = true
		case !f.scanned || f.Has(id) || f.hasEnd(id, file.Size):
			present[id], foreign = true, foreign || !f.Has(id)
		}
	}
	if foreign { // Neither cp nor a process that was killed has synced its files.
		if err := disk.SyncTree(f.fs, f.dir); err != nil {
			return err
		}
	}
	f.scanned = true
	f.mu.Lock()
	defer f.mu.Unlock()
	f.present, f.aside = present, aside
	return nil
}

// List gives the runs that have files, in order. Unlike Scan it changes nothing, so it suits a folder that another writes.
func (f *Folder) List() (ids []ID, _ error) {
	files, err := f.fs.List(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if id, isRun := ParseID(file.Name); isRun {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b ID) int { return cmp.Compare(a.Number, b.Number) })
	return ids, nil
}

func (f *Folder) hasEnd(id ID, size int64) bool {
	file, err := disk.Open(f.fs, f.path(id))
	if err == nil {
		defer file.Close()
		_, err = readSummary(id, file, size)
	}
	return !IsDamage(err) // Index reports any other error, such as a wrong owner.
}

// Has reports whether a run has a file, which may yet turn out to be damaged.
func (f *Folder) Has(id ID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.present[id]
}

// Save stores a file durably, if it is the run's.
func (f *Folder) Save(id ID, data []byte) error {
	if err := Check(id, data); err != nil {
		return fmt.Errorf("run %d: %w", id.Number, err)
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	if err := f.fs.MkdirAll(f.dir); err != nil {
		return err
	}
	if err := disk.WriteFile(f.fs, f.path(id), data); err != nil {
		return err
	}
	_ = f.removeAside(id) // Prune deletes it with the run at the latest.
	f.mu.Lock()
	defer f.mu.Unlock()
	f.present[id] = true
	return nil
}

// ReadAside gives the file of a run that was found damaged, unchecked.
func (f *Folder) ReadAside(id ID) ([]byte, error) {
	return disk.ReadFile(disk.Uncached{FS: f.fs}, f.path(id)+damagedSuffix)
}

// Read gives a run's whole file from the disk itself, once it has proved it. It takes so many bytes a second at most.
func (f *Folder) Read(ctx context.Context, id ID, rate int) (data []byte, err error) {
	defer func() { err = f.blame(id, err) }()
	file, err := disk.Open(disk.Uncached{FS: f.fs}, f.path(id))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil || size > MaxSize {
		return nil, cmp.Or(err, ErrDamaged)
	}
	data = make([]byte, size)
	for at, began := 0, time.Now(); at < len(data); at += disk.Piece {
		if at > 0 && !wait.Sleep(ctx, time.Duration(at)*time.Second/time.Duration(rate)-time.Since(began)) {
			return nil, ctx.Err()
		}
		piece := data[at:min(len(data), at+disk.Piece)]
		if n, err := file.ReadAt(piece, int64(at)); n < len(piece) {
			return nil, err
		}
	}
	if err := Check(id, data); err != nil {
		return nil, err
	}
	return data, nil
}

// blame names the run in an error of reading it, and gives the file up unless the cause may pass.
func (f *Folder) blame(id ID, err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("run %d: %w", id.Number, err)
	if f.Damaged != nil && IsDamage(err) && f.Has(id) {
		f.Damaged(errors.Join(err, f.putAside(id)))
	}
	return err
}

// IsDamage reports whether an error says that a file is gone, short or changed.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || disk.IsUnreadable(err)
}

func (f *Folder) putAside(id ID) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.mu.Lock()
	delete(f.present, id)
	f.aside[id] = true
	f.mu.Unlock()
	return unlessGone(f.fs.Rename(f.path(id), f.path(id)+damagedSuffix))
}

// removeAside is for a caller that holds writing.
func (f *Folder) removeAside(id ID) error {
	f.mu.Lock()
	had := f.aside[id]
	delete(f.aside, id)
	f.mu.Unlock()
	if !had {
		return nil
	}
	return unlessGone(f.fs.Remove(f.path(id) + damagedSuffix))
}

func (f *Folder) remove(id ID) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.mu.Lock()
	delete(f.present, id)
	f.mu.Unlock()
	return errors.Join(unlessGone(f.fs.Remove(f.path(id))), f.removeAside(id))
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Prune deletes the files and indexes of runs that a catalog has forgotten, or has under other roots.
func (f *Folder) Prune(c *references.Catalog) (err error) {
	other := func(id ID) bool {
		run, _ := c.Run(id.Number)
		return run.Stored() && run.Root != id.Root
	}
	f.dropIndexes(func(x *index) bool {
		return x.next() <= c.First || slices.ContainsFunc(x.files, func(file *file) bool { return other(file.ID) })
	})
	f.mu.Lock()
	held := slices.AppendSeq(slices.Collect(maps.Keys(f.present)), maps.Keys(f.aside))
	f.mu.Unlock()
	for _, id := range held {
		if id.Number < c.First || other(id) {
			err = errors.Join(err, f.remove(id))
		}
	}
	return err
}

func (f *Folder) dropIndexes(drop func(*index) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.indexes.Store(new(slices.DeleteFunc(slices.Clone(*f.indexes.Load()), drop)))
}

// indexOf gives the index that has a run, or nil.
func indexOf(indexes []*index, number uint64) *index {
	i, _ := slices.BinarySearchFunc(indexes, number, func(x *index, number uint64) int { return cmp.Compare(x.next()-1, number) })
	if i == len(indexes) || indexes[i].first() > number {
		return nil
	}
	return indexes[i]
}

// Index makes searchable each stored run of a catalog that has a sound file.
func (f *Folder) Index(ctx context.Context, c *references.Catalog) error {
	var builds errgroup.Group
	builds.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for ids := range groups(c, func(id ID) bool { return indexOf(*f.indexes.Load(), id.Number) == nil && f.Has(id) }) {
		builds.Go(func() error { return f.build(ctx, ids) })
	}
	return builds.Wait()
}

// Merge replaces small indexes by larger ones, so that a search has few to ask.
func (f *Folder) Merge(ctx context.Context, c *references.Catalog) (err error) {
	for ids := range groups(c, func(id ID) bool { return indexOf(*f.indexes.Load(), id.Number) != nil && f.Has(id) }) {
		if !spanned(*f.indexes.Load(), ids) {
			err = errors.Join(err, f.build(ctx, ids))
		}
	}
	return err
}

func spanned(indexes []*index, ids []ID) bool {
	x := indexOf(indexes, ids[0].Number)
	return x != nil && x.next() > ids[len(ids)-1].Number
}

// groups divides the chosen ones of a catalog's stored runs among as few indexes as it can.
func groups(c *references.Catalog, chosen func(ID) bool) iter.Seq[[]ID] {
	return func(yield func([]ID) bool) {
		var ids []ID
		for _, run := range c.Runs {
			if run.Stored() && chosen(IDOf(run)) {
				ids = append(ids, IDOf(run))
			}
		}
		for len(ids) > 0 {
			n := indexRuns
			for n > len(ids) || (ids[0].Number-1)%uint64(n) != 0 || ids[n-1].Number != ids[0].Number+uint64(n-1) {
				n /= fanIn
			}
			if !yield(ids[:n]) {
				return
			}
			ids = ids[n:]
		}
	}
}

func (f *Folder) build(ctx context.Context, ids []ID) error {
	summaries := make([]*summary, len(ids))
	for i, id := range ids {
		file, err := disk.Open(f.fs, f.path(id))
		if err != nil {
			return f.blame(id, err)
		}
		defer file.Close()
		size, err := file.Size()
		if err == nil {
			summaries[i], err = readSummary(id, file, size)
		}
		if err != nil {
			return f.blame(id, err)
		}
	}
	built, failed, err := buildIndex(ctx, summaries)
	if err != nil {
		return f.blame(failed, err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	// Groups are aligned, so of two that overlap one has all of the other.
	if old := *f.indexes.Load(); !spanned(old, ids) {
		indexes := append(slices.DeleteFunc(slices.Clone(old), func(x *index) bool { return x.first() < built.next() && built.first() < x.next() }), built)
		slices.SortFunc(indexes, func(a, b *index) int { return cmp.Compare(a.first(), b.first()) })
		f.indexes.Store(&indexes)
	}
	return nil
}

// ReadRows copies a sealed run out of a ledger's memory, by its ReadRun. It gives nil if the run leaves it first.
func ReadRows(run references.Run, read func([]references.Row, uint64) []references.Row) []references.Row {
	rows := make([]references.Row, 0, run.Rows)
	for had := -1; had < len(rows) && len(rows) < run.Rows; {
		had, rows = len(rows), read(rows, run.Number)
	}
	if len(rows) != run.Rows {
		return nil
	}
	return rows
}

// SaveFrom writes a stored run that a ledger still has in memory.
func (f *Folder) SaveFrom(l references.Ledger, run references.Run) error {
	_, data := Encode(run.Number, ReadRows(run, l.ReadRun))
	return f.Save(IDOf(run), data)
}
