// Package registry is a notary's memory: its id and its records, in its data folder.
//
//	registry     the id, and how many records there are
//	records/ID   one record
//
// It answers by the rules of package notary, and only from what is durable. It does not open if a record is
// missing or damaged, since it would then vouch, under the same id, for a past that it no longer knows.
package registry

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/notary"
	"tally/internal/notary/record"
	"tally/internal/storage/disk"
)

const headName, recordsDir, lockName = "registry", "records", "lock"

// Errors that callers tell apart.
var (
	ErrLost   = errors.New("the notary's data is missing or damaged")
	ErrExists = errors.New("the notary's data is sound, so nothing was changed")
)

// Registry is safe for concurrent use. It decides in memory, and answers once the disk holds what it had decided by then.
// One write serves all that was decided during the last. Once a write has failed it answers nothing.
type Registry struct {
	fs     disk.FS
	dir    string
	lock   io.Closer
	failed chan struct{}

	requests, syncs, syncTime atomic.Int64
	busySince                 atomic.Pointer[time.Time]

	mu      sync.Mutex // never held during a write
	state   notary.State
	changes uint64                   // counts those of the state
	unsaved map[notary.RecordID]bool // the records that have changed since the last write began, and whether each is new

	saved   atomic.Uint64 // how many of the changes are durable
	saving  wait.Mutex
	written map[notary.RecordID]*record.Record // the files that this run has changed
	failure error
}

// Create makes an empty registry under a new id, in place of one that is lost.
func Create(fsys disk.FS, dir string) error {
	if err := fsys.MkdirAll(dir); err != nil {
		return err
	}
	r, err := lock(fsys, dir)
	if err != nil {
		return err
	}
	defer r.Close()
	if err := r.load(); err == nil {
		return ErrExists
	} else if !errors.Is(err, ErrLost) {
		return err
	}
	// The head goes first and comes last, so that a crash leaves the registry lost.
	if err := fsys.Remove(r.path(headName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(fsys.SyncDir(dir), disk.RemoveAll(fsys, r.path(recordsDir)), fsys.MkdirAll(r.path(recordsDir))); err != nil {
		return err
	}
	clear(r.state.Records)
	rand.Read(r.state.ID[:])
	return r.writeHead(0)
}

// Open locks the registry in a folder and reads it.
func Open(fsys disk.FS, dir string) (*Registry, error) {
	r, err := lock(fsys, dir)
	if err != nil {
		return nil, orLost(err)
	}
	if err := r.load(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func lock(fsys disk.FS, dir string) (*Registry, error) {
	held, err := fsys.Lock(filepath.Join(dir, lockName))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return &Registry{
		fs: fsys, dir: dir, lock: held, failed: make(chan struct{}),
		state: notary.State{Records: map[notary.RecordID]notary.Record{}}, unsaved: map[notary.RecordID]bool{}, written: map[notary.RecordID]*record.Record{},
	}, nil
}

func orLost(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, record.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrLost, err)
	} else if disk.IsUnreadable(err) {
		return fmt.Errorf("the disk failed, and the notary's data may be sound; try again, and if this lasts after the "+
			"file system has been mounted again, move the data folder away and run tally notary reset: %w", err)
	}
	return err
}

func (r *Registry) path(names ...string) string { return filepath.Join(r.dir, filepath.Join(names...)) }

func (r *Registry) pathOf(id notary.RecordID) string {
	return r.path(recordsDir, fmt.Sprintf("%x", id))
}

func (r *Registry) load() error {
	if err := disk.SyncTree(r.fs, r.dir); err != nil {
		return orLost(err)
	}
	var count int
	err := r.read(r.path(headName), func(in *wire.Reader) {
		in.Fill(r.state.ID[:])
		count = int(in.U32())
	})
	if err == nil {
		err = r.loadRecords()
	}
	// There may be more, which a crash kept from being counted.
	if err == nil && len(r.state.Records) < count {
		return fmt.Errorf("%w: %s holds %d of %d records", ErrLost, r.dir, len(r.state.Records), count)
	}
	return orLost(err)
}

func (r *Registry) loadRecords() error {
	files, err := r.fs.List(r.path(recordsDir))
	for _, file := range files {
		if strings.HasSuffix(file.Name, disk.TempSuffix) {
			continue
		}
		var held notary.Record
		path := r.path(recordsDir, file.Name)
		if err := r.read(path, func(in *wire.Reader) { held = readRecord(in) }); err != nil {
			return err
		}
		if path != r.pathOf(held.ID) { // A copy under another name may be older.
			return fmt.Errorf("%s is not a file that a notary makes; remove it", path)
		}
		r.state.Records[held.ID] = held
	}
	return err
}

func (r *Registry) read(path string, decode func(*wire.Reader)) error {
	file, value, err := record.Open(r.fs, path)
	if err != nil {
		return err
	}
	in := wire.NewReader(value)
	decode(in)
	return errors.Join(in.Done(), file.Close())
}

func (r *Registry) writeHead(records int) error {
	var w wire.Writer
	w.Raw(r.state.ID[:])
	w.U32(uint32(records))
	return record.Create(r.fs, r.path(headName), w)
}

func encodeRecord(held notary.Record) []byte {
	var w wire.Writer
	w.Raw(held.ID[:])
	w.Raw(held.Cluster[:])
	w.Text(held.Voter)
	held.Digest.Put(&w)
	return w
}

// annexOf is what the fifth release must not see, since a notary may go back to that. A record that is just opened has none.
func annexOf(held notary.Record) []byte {
	var w wire.Writer
	notary.PutCertified(&w, held.Certified)
	held.Reach.Put(&w)
	return w
}

func readRecord(in *wire.Reader) (held notary.Record) {
	in.Fill(held.ID[:])
	in.Fill(held.Cluster[:])
	held.Voter, held.Digest, held.Certified, held.Reach = in.Text(), notary.ReadDigest(in), notary.ReadCertified(in), notary.ReadReach(in)
	return held
}

// Failed is closed once a write has failed. ID then gives the cause.
func (r *Registry) Failed() <-chan struct{} { return r.failed }

// Status counts a registry's work since it was opened.
type Status struct {
	Requests, Syncs uint64
	SyncTime        time.Duration
	Busy            time.Duration // for how long the write in hand has lasted
}

// Status waits for no write.
func (r *Registry) Status() Status {
	s := Status{Requests: uint64(r.requests.Load()), Syncs: uint64(r.syncs.Load()), SyncTime: time.Duration(r.syncTime.Load())}
	if since := r.busySince.Load(); since != nil {
		s.Busy = time.Since(*since)
	}
	return s
}

// Close releases the files, once no call is running.
func (r *Registry) Close() (err error) {
	for _, file := range r.written {
		err = errors.Join(err, file.Close())
	}
	return errors.Join(err, r.lock.Close())
}
