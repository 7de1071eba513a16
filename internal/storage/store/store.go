// Package store keeps one node's copy of the log, and a voter's journal, in a data folder.
//
// It guarantees that:
//
//   - what was staged or appended before a successful Sync survives any crash, and that a
//     crash otherwise leaves a prefix of the calls made, each whole or not at all;
//   - every entry it returns has passed a checksum or its leaf hash, and that the loss of synced data is told
//     apart from a torn tail (see [Store.Damaged]);
//   - it deletes nothing because of an error or damage, but stops or sets the bytes aside;
//   - its memory and the work of Open do not grow with the log.
//
// Journal records, entry bytes and block records share one checksummed stream (log/), so one
// sync covers them in order. A second stream (index/) holds tiles of 256 entries: where each
// lies, its id, leaf and result. Tiles are derived, so they are synced only for a checkpoint.
// Each stream can repair the other. docs/storage.md describes the files.
//
// All methods are safe for concurrent use. Callers must not change the bytes they are given.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/bits"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"tally/internal/base/alarm"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/fragments"
	"tally/internal/storage/roots"
	"tally/verify"
)

// Errors that callers can act on.
var (
	// ErrFull: the disk has no room. Nothing is lost, and the call succeeds once space is freed.
	ErrFull = errors.New("the disk is full")
	// ErrDamaged: stored bytes failed their checksum, and could not be repaired yet.
	ErrDamaged = errors.New("damaged on disk")
	// ErrPruned: the answer lies before First, and no archive can give it.
	ErrPruned = errors.New("older than this node's log")
	// ErrAhead: the answer lies past Size.
	ErrAhead = errors.New("past the end of this node's log")
	// ErrClosed: the store has been closed.
	ErrClosed = errors.New("the store is closed")
	// ErrStopping: the call would have waited for the disk, after StopFetching.
	ErrStopping = fmt.Errorf("the node is stopping: %w", context.Canceled)

	// errUnread is ErrDamaged for bytes that may be sound.
	errUnread   = fmt.Errorf("%w, or cannot be read just now", ErrDamaged)
	errReadOnly = errors.New("the store is open for reading only")
)

// DefaultSegmentSize is the length of a file of the log stream.
const DefaultSegmentSize = 64 << 20

// Options says which store to open, and who helps it. Dir and Genesis are required.
type Options struct {
	FS      disk.FS // disk.OS by default
	Dir     string
	Genesis verify.Genesis // a folder of any other cluster, but its ancestors, is refused
	Alarms  *alarm.Board

	// ReadOnly opens the folder as it is now, with no lock, write or repair. A node may be running in it.
	ReadOnly bool
	// SegmentSize, a power of two of at least 4 KiB, applies to a new folder only.
	SegmentSize uint64
	// Fetch gets copies of damaged entries from peers.
	Fetch Fetch
	// FetchEnding gets a peer's certificate of a size or a little more, with its block's Order. They need not be verified.
	FetchEnding func(ctx context.Context, size uint64) (verify.Certificate, []byte, error)

	// Boot names this boot of the kernel, or is zero. Within one boot, the head says exactly how far the log was synced.
	Boot [32]byte
	// Spare has the store hold some room back, on a file system where writing over a file takes room.
	Spare bool
	// Archive answers reads from before First. UseArchive changes it.
	Archive *archive.Archive
	// OpenArchive opens the place that a snapshot's facts name, for a store that knows no archive yet.
	OpenArchive func(place string) (*archive.Archive, error)
	// Retain, which needs Archive, is how many bytes of log to keep. The store sizes its files by it,
	// and package retention prunes by it. Zero keeps all.
	Retain uint64
	// Thin says that entries may lack their attachments, so other nodes must fill the archive.
	Thin bool
	// Voter has Open refuse a folder in which a thin store has left such entries.
	Voter bool
	// Restoring, with ReadOnly, lets a restore read the log that an interrupted one was to replace.
	Restoring bool

	// Manual starts no background work, for tests that do it themselves.
	Manual bool
	// Vet, if set, may refuse the folder for the handovers in it, before Open has written anything.
	Vet func([]verify.Handover) error
}

// Fetch returns entries from index from on: at least one, and up to index to if it can.
// They need not be verified. After a useless answer it is called again, and should try another peer.
type Fetch func(ctx context.Context, from, to uint64) ([]verify.Entry, error)

// Store is an open data folder.
type Store struct {
	*openFolder
	caller context.Context // see For
}

// openFolder is what all handles of a store share.
type openFolder struct {
	options Options
	cluster verify.ClusterID
	lock    io.Closer
	head    *head
	log     *stream
	tiles   *stream
	cache   tileCache
	idle    idleReaders
	journal journal

	appending sync.Mutex           // held to change the view
	unhashed  []func() verify.Hash // guarded by that; each hashes the results of a full tile
	view      atomic.Pointer[view]

	pruning       sync.RWMutex // taken before checkpointing
	checkpointing sync.Mutex
	saved         checkpoint // the last that both files held; guarded by checkpointing
	doubtful      int        // the file that may be older or torn
	gap           extent     // the last that punchHoles made

	swept    atomic.Uint64         // the position up to which the quiet stretches are swept
	growth   atomic.Uint64         // of the log stream, in bytes a second
	syncRate atomic.Uint64         // in a second
	syncTime atomic.Int64          // the mean of late, as a duration
	upkept   atomic.Pointer[error] // how upkeep last ended
	repairs  *repairer

	syncs   syncWatch
	reserve reserve

	archive        atomic.Pointer[oldEntries]
	backing        backing
	falsePacks     falsePacks
	voters         atomic.Pointer[func() []roots.Source]
	rooted         rooted
	peers          atomic.Pointer[func() []fragments.Peer]
	fragments      *fragments.Finder
	readingSkipped sync.Mutex // Readers open one skipped log at a time.

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	workers sync.WaitGroup
	dirty   chan struct{} // something was appended
	urgent  chan struct{} // a buffer's worth was
	flushed chan struct{} // something was written
	grown   chan struct{} // a piece more was synced
	closed  func() error

	fetching     context.Context // of what reads ask of peers and the archive
	stopFetching context.CancelFunc
}

// Open opens or makes the store in a folder. All that it then holds is durable.
func Open(o Options) (*Store, error) {
	o.FS = cmp.Or[disk.FS](o.FS, disk.OS{})
	for {
		s, err := openOnce(o, true)
		if errors.Is(err, errLookAgain) {
			s, err = openOnce(o, false)
		}
		if !disk.IsFull(err) || o.ReadOnly || !spendSpare(o) {
			return s, err
		}
	}
}

func openOnce(o Options, firstLook bool) (*Store, error) {
	o.Alarms = cmp.Or(o.Alarms, alarm.NewBoard(slog.New(slog.DiscardHandler)))
	o.SegmentSize = cmp.Or(o.SegmentSize, segmentSizeFor(o.Retain))
	if o.Retain > 0 && o.Archive == nil {
		return nil, errors.New("retention needs an archive: a node deletes only what the archive holds")
	}
	if !validSegmentSize(o.SegmentSize) {
		return nil, fmt.Errorf("a segment size of %d is not a power of two from 4 KiB to 1 GiB", o.SegmentSize)
	}
	s := &Store{caller: context.Background()}
	s.openFolder = &openFolder{options: o, cluster: o.Genesis.ID(), dirty: make(chan struct{}, 1), urgent: make(chan struct{}, 1), flushed: make(chan struct{}, 1)}
	s.grown = make(chan struct{}, 1)
	s.idle, s.fragments = make(idleReaders, maxIdleReaders), fragments.NewFinder()
	s.repairs, s.falsePacks.found = newRepairer(s), make(chan struct{}, 1)
	s.UseArchive(o.Archive, o.Retain > 0)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.fetching, s.stopFetching = context.WithCancel(s.ctx)
	s.closed = sync.OnceValue(s.close)
	if !o.ReadOnly && !o.Manual {
		s.workers.Go(s.keepTimingSyncs)
	}
	if err := s.recover(firstLook); err != nil {
		s.cancel()
		if s.log != nil && !o.ReadOnly {
			s.reportFailure()
		}
		return nil, errors.Join(fmt.Errorf("data folder %s: %w", o.Dir, err), s.release())
	}
	s.recallFalsePacks()
	s.recallBacking()
	if !o.ReadOnly && !o.Manual {
		s.startUpkeep()
	}
	return s, nil
}

// segmentSizeFor keeps what retention cannot free, the rest of a segment, small beside what it keeps.
func segmentSizeFor(retain uint64) uint64 {
	if retain == 0 {
		return DefaultSegmentSize
	}
	return min(DefaultSegmentSize, uint64(1)<<bits.Len64(max(retain/16, 32<<10)))
}

// Options are those that the store was opened with, with their defaults filled in.
func (s *Store) Options() Options { return s.options }

// StopFetching ends every read's wait for a peer or the archive, and every append's for room, now and from now on.
// It is for a node that has begun to stop.
func (s *Store) StopFetching() {
	s.stopFetching()
	s.log.hurryWaiters()
}

// Close syncs, writes a checkpoint so that the next Open has nothing to replay, and unlocks the folder.
func (s *Store) Close() error { return s.closed() }

func (s *Store) close() (err error) {
	s.cancel()
	s.log.refuseWaiters()
	s.workers.Wait()
	if !s.options.ReadOnly {
		err = s.lastCheckpoint()
		s.reportFailure() // The failure may be why it closes, before keepWatch has seen it.
	}
	return errors.Join(err, s.release())
}

// lastCheckpoint leaves every copy of the label current, so that any one of them shows it if the log loses its end.
func (s *Store) lastCheckpoint() error {
	if err := s.checkpoint(); err != nil {
		return err
	}
	if s.prepares() {
		s.log.dropZeros()
	}
	return s.classify(s.head.repeat())
}

// release closes whatever Open got as far as opening.
func (s *Store) release() (err error) {
	s.idle.close()
	if s.log != nil {
		err = errors.Join(s.log.close(), s.tiles.close(), s.head.close())
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

// Failed is closed when a write or sync has failed for good. The node must then stop:
// only a new Open can tell what is really on the disk.
func (s *Store) Failed() <-chan struct{} { return s.log.failure.happened }

// Err is the reason why the store takes no more writes, or nil.
func (s *Store) Err() error { return s.log.failure.get() }

// Damaged reports that Open found synced data lost. The store then holds a verified prefix of the log
// and an empty journal. It is so until something is staged; later Opens say so until that, or an Append, is durable.
func (s *Store) Damaged() bool { return s.journal.tells(noticeDamaged) }

// Restored reports that the folder came from a backup. It lasts as Damaged does.
func (s *Store) Restored() bool { return s.journal.tells(noticeRestored) }

// Size is the number of entries in the log, counting those before First.
func (s *Store) Size() uint64 { return s.view.Load().size }

// First is the index of the oldest entry held locally, or Size if there is none.
func (s *Store) First() uint64 { return s.view.Load().first() }

// Ending is what a block ends with.
type Ending struct {
	Certificate verify.Certificate
	Order       []byte
}

// Last returns the ending of the last block. There is none in a new store, nor after Install.
func (s *Store) Last() (Ending, bool) {
	if last := s.view.Load().last; last != nil {
		return *last, true
	}
	return Ending{}, false
}

// Handovers returns every change of membership in the log, and any later ones given to Install.
func (s *Store) Handovers() []verify.Handover { return slices.Clone(s.view.Load().handovers) }

// Status is a store's state, for operators.
type Status struct {
	First, Size uint64
	Bytes       uint64 // held in both streams, counting holes
	Written     uint64 // bytes written since Open
	Unsynced    uint64 // bytes of the log stream that are not durable yet
	Syncs       uint64
	Space       disk.Space
	Repaired    uint64 // entries and tiles rewritten since Open
	Scrubbed    uint64 // entries checked in the background since Open
}

// Status describes the store now.
func (s *Store) Status() Status {
	v, log, tiles := s.view.Load(), s.log.progress(), s.tiles.progress()
	space, _ := s.options.FS.Space(s.options.Dir) // Zero shows that it is unknown.
	return Status{
		First: v.first(), Size: v.size,
		Bytes:    uint64(log.end - log.start + tiles.end - tiles.start),
		Written:  uint64(log.written - log.opened + tiles.written - tiles.opened),
		Unsynced: uint64(log.end - log.synced),
		Syncs:    log.syncs,
		Space:    space,
		Repaired: s.repairs.repaired.Load(), Scrubbed: s.repairs.scrubbed.Load(),
	}
}

func (s *Store) path(name string) string { return filepath.Join(s.options.Dir, name) }
