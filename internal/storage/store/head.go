package store

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	headName = "head"
	// formatVersion covers every file of the store.
	formatVersion = 1
	// switchedVersion has the same files. A build that reads only the first would take a log past the switch for damaged.
	switchedVersion = 2
	headCopies      = 3
)

// label says whose folder this is, and how far its log stream was synced. A bad record
// before that point is damage; one after it is a write that a crash tore.
type label struct {
	cluster     verify.ClusterID
	segmentSize uint64
	synced      Position
	switched    bool
	boot        [32]byte // in which it was written; only the head holds this, after the rest
}

func (l label) append(w wire.Writer) wire.Writer {
	if l.switched {
		w.U8(switchedVersion)
	} else {
		w.U8(formatVersion)
	}
	w.Raw(l.cluster[:])
	w.U64(l.segmentSize)
	w.U64(uint64(l.synced))
	return w
}

func readLabel(r *wire.Reader) (l label) {
	version := r.U8()
	if version != formatVersion && version != switchedVersion {
		r.Fail("the data folder has format version %d, and this build reads versions %d and %d", version, formatVersion, switchedVersion)
	}
	l.switched = version == switchedVersion
	r.Fill(l.cluster[:])
	l.segmentSize, l.synced = r.U64(), Position(r.U64())
	if !validSegmentSize(l.segmentSize) {
		r.Fail("a segment size of %d", l.segmentSize)
	}
	return l
}

func (l label) sector() []byte {
	return seal(append(l.append(make([]byte, 0, disk.SectorSize)), l.boot[:]...)[:disk.SectorSize-4])
}

// parseHead returns the newest intact label of a head file.
func parseHead(data []byte) (newest label, found bool, err error) {
	for ; len(data) >= disk.SectorSize; data = data[disk.SectorSize:] {
		if body, ok := unseal(data[:disk.SectorSize]); ok {
			r := wire.NewReader(body)
			l := readLabel(r)
			r.Fill(l.boot[:])
			if r.Err() != nil {
				return label{}, false, fmt.Errorf("%s: %w", headName, r.Err())
			}
			if !found || l.synced > newest.synced {
				newest, found = l, true
			}
		}
	}
	return newest, found, nil
}

// head is the file that holds the label, in three sectors. It is synced after every sync of the log, since
// nothing else tells damage to the last records from a torn write. The first sector is written each time,
// and the other two take turns, so that a power cut always leaves one of them whole.
type head struct {
	file     disk.File
	switched atomic.Bool // so that an append need not wait for mu

	mu    sync.Mutex // never held during I/O, so that a disk that hangs holds up no append
	label label

	settling sync.Mutex // held to write the file
	settled  Position   // the newest synced position that is itself durable
	turn     int64
}

// open rewrites all three sectors, which heals them, and may lower the synced position.
func (h *head) open(fsys disk.FS, name string, l label) (err error) {
	h.label, h.settled = l, l.synced
	if h.file, err = fsys.OpenFile(name, os.O_RDWR|os.O_CREATE); err != nil {
		return err
	}
	for i := range int64(headCopies) {
		if _, err := h.file.WriteAt(l.sector(), i*disk.SectorSize); err != nil {
			return err
		}
		if i > 0 { // In two steps, so that a crash cannot tear all three.
			if err := h.file.Sync(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *head) current() label {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.label
}

// adopt passes the folder on to a successor cluster, from the next sync on.
func (h *head) adopt(cluster verify.ClusterID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.label.cluster = cluster
}

// noteOutcome raises the folder's version, from the next sync on, once the log is past the switch.
func (h *head) noteOutcome(newest []byte) {
	if h.switched.Load() || !verify.ParseOutcome(newest).Stamped {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.label.switched = true
	h.switched.Store(true)
}

// raise records that the log is durable up to synced.
func (h *head) raise(synced Position) error {
	h.settling.Lock()
	defer h.settling.Unlock()
	if synced <= h.current().synced {
		return nil
	}
	if err := h.file.Linked(); err != nil { // A new segment may have been made in a folder that took this one's place.
		return err
	}
	h.mu.Lock()
	h.label.synced = synced
	h.mu.Unlock()
	_, err := h.file.WriteAt(h.current().sector(), 0)
	return err
}

// settle makes the label durable.
func (h *head) settle() error {
	h.settling.Lock()
	defer h.settling.Unlock()
	l := h.current()
	if l.synced == h.settled {
		return nil
	}
	return h.takeTurn(l)
}

// repeat makes the other durable copy current too.
func (h *head) repeat() error {
	h.settling.Lock()
	defer h.settling.Unlock()
	return h.takeTurn(h.current())
}

// takeTurn makes the older of the two durable copies say l. The caller holds settling.
func (h *head) takeTurn(l label) error {
	if _, err := h.file.WriteAt(l.sector(), (1+h.turn)*disk.SectorSize); err != nil {
		return err
	}
	if err := h.file.Sync(); err != nil {
		return err
	}
	h.settled, h.turn = l.synced, 1-h.turn
	return nil
}

func (h *head) close() error {
	if h.file == nil {
		return nil
	}
	return h.file.Close()
}
