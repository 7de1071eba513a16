package store

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/storage/disk"
)

const (
	alarmDamaged      = "disk_damaged"
	alarmIndexDamaged = "index_damaged"

	// unmendedName is the file, among those of the log, that carries the findings over a restart.
	unmendedName    = "unmended"
	unmendedVersion = 1
	// maxFindings bounds the list. Only a whole scrub shows that any others are gone.
	maxFindings = 1024
)

// findings is the tiles of level 0 in which damage was met. Each stays until it has been read again, with its entries, and found sound.
type findings struct {
	mu       sync.Mutex
	tiles    map[uint64]bool // true if the index itself was damaged
	queue    []uint64        // the same, in the order in which they are tried
	unlisted uint64          // how often one found no room, since the last scrub that found room for all
	noted    []byte          // what the file holds
	found    chan struct{}
}

func (f *findings) none() bool { return len(f.tiles) == 0 && f.unlisted == 0 }

func (f *findings) add(n uint64, inIndex bool) {
	was, listed := f.tiles[n]
	if f.tiles[n] = was || inIndex; listed {
		return
	}
	// A new one goes first, and may take the last one's place, so that what cannot be mended holds up nothing that can.
	if f.queue = slices.Insert(f.queue, 0, n); len(f.queue) > maxFindings {
		delete(f.tiles, f.queue[maxFindings])
		f.queue = f.queue[:maxFindings]
		f.unlisted++
	}
	wait.Nudge(f.found)
}

// next returns the tile that has waited longest.
func (f *findings) next() (n uint64, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.queue) == 0 {
		return 0, false
	}
	n = f.queue[0]
	f.queue = append(f.queue[1:], n)
	return n, true
}

func (f *findings) countUnlisted() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.unlisted
}

// encode gives nil if there are none.
func (f *findings) encode() []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.none() {
		return nil
	}
	w := wire.Writer{unmendedVersion}
	w.Bool(f.unlisted > 0)
	w.U32(uint32(len(f.tiles)))
	for _, n := range slices.Sorted(maps.Keys(f.tiles)) {
		w.U64(n)
	}
	return seal(w)
}

// Sound reports that the log lacks no file, and has no known damage, from this run or an earlier one. Only then does it count as a copy of the log.
func (s *Store) Sound() bool {
	whole, f := len(s.repairs.lacking.list()) == 0, &s.repairs.findings
	f.mu.Lock()
	defer f.mu.Unlock()
	return whole && f.none()
}

// request has the tile of a damaged entry mended.
func (m *repairer) request(index uint64) {
	m.findings.mu.Lock()
	defer m.findings.mu.Unlock()
	m.findings.add(index/tileWidth, false)
}

// reportIndex takes the outcome of reading a tile that describes an index.
func (m *repairer) reportIndex(index uint64, err error) error {
	if errors.Is(err, ErrDamaged) {
		m.findings.mu.Lock()
		defer m.findings.mu.Unlock()
		m.findings.add(index/tileWidth, true)
		m.store.options.Alarms.Raise(alarmIndexDamaged, err.Error(), "If this lasts while peers can be reached, stop the node, delete the folder "+
			"index in its data folder, and start it. It rebuilds the index, and copies what it lacks from its peers.")
	}
	return err
}

// reportRepair takes the outcome of a repair.
func (m *repairer) reportRepair(err error) error {
	if err != nil {
		m.store.options.Alarms.Raise(alarmDamaged, "Part of the log is damaged, and is not served: "+err.Error(),
			"Check the disk. The node repairs itself once a peer that holds these entries can be reached.")
	} else {
		m.withdraw(func(*findings) {})
	}
	return err
}

// withdraw lets edit take findings back, and ends the alarms that have no cause left.
func (m *repairer) withdraw(edit func(*findings)) {
	f := &m.findings
	m.lacking.mu.Lock()
	defer m.lacking.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	edit(f)
	f.queue = slices.DeleteFunc(f.queue, func(n uint64) bool { _, listed := f.tiles[n]; return !listed })
	if !slices.ContainsFunc(f.queue, func(n uint64) bool { return f.tiles[n] }) {
		m.store.options.Alarms.Clear(alarmIndexDamaged)
	}
	if f.none() && len(m.lacking.files) == 0 {
		m.store.options.Alarms.Clear(alarmDamaged)
	}
}

func (m *repairer) notePath() string { return filepath.Join(m.store.log.dir, unmendedName) }

// noteFindings brings the file up to date. It is for one goroutine. If the disk refuses, the next call tries again.
func (m *repairer) noteFindings() {
	s, note := m.store, m.findings.encode()
	if slices.Equal(note, m.findings.noted) || s.Err() != nil {
		return
	}
	var err error
	if note != nil {
		// In place, since even an empty or torn file, as on a full disk, tells the next start to doubt the log.
		err = disk.Overwrite(s.options.FS, m.notePath(), framed(note))
	} else if err = s.options.FS.Remove(m.notePath()); err == nil || errors.Is(err, fs.ErrNotExist) {
		err = s.options.FS.SyncDir(s.log.dir)
	}
	if m.findings.noted = note; err != nil {
		m.findings.noted = unknownNote
	}
}

// unknownNote equals no encoding.
var unknownNote = []byte{0}

func framed(data []byte) (w wire.Writer) {
	w.Bytes(data)
	return w
}

// recallFindings takes up what an earlier run left unmended. If the file makes no sense, the damage may be anywhere.
func (m *repairer) recallFindings() {
	file, err := disk.ReadFile(m.store.options.FS, m.notePath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	f := &m.findings
	f.noted = unknownNote
	data, _ := unseal(wire.NewReader(file).Bytes())
	r := wire.NewReader(data)
	r.Version(unmendedName, unmendedVersion)
	partial := r.Bool()
	for range r.Count(8) {
		f.add(r.U64(), false)
	}
	if partial || r.Done() != nil {
		f.unlisted++
	}
	_ = m.reportRepair(errors.New("an earlier run could not mend it"))
}
