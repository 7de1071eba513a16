package tracedisk

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	meterFile  = "written"
	meterEvery = 100 * time.Millisecond
	pageBytes  = 4096
)

// Written is what has gone to a node's disk over all its runs, in whole pages and apart from the file system's own records.
// The kernel's count for a process is several times too high, since it charges a whole large folio for each small write.
// Log is the part in the files of the log stream, without the index and the snapshots.
type Written struct{ All, Log int64 }

// meter counts a node's writes, and publishes the counts in its control folder.
type meter struct {
	mu      sync.Mutex
	written Written
}

// Written reads the counts, which are up to a tenth of a second old.
func (c Control) Written() (w Written) {
	data, _ := os.ReadFile(filepath.Join(c.Dir, meterFile))
	_, _ = binary.Decode(data, binary.BigEndian, &w) // a node that has not run has written nothing
	return w
}

func startMeter(control string) (*meter, error) {
	m := &meter{written: Control{Dir: control}.Written()}
	file, err := os.OpenFile(filepath.Join(control, meterFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	go func() {
		for range time.Tick(meterEvery) {
			m.mu.Lock()
			data, _ := binary.Append(nil, binary.BigEndian, m.written)
			m.mu.Unlock()
			_, _ = file.WriteAt(data, 0) // the disk may be full on purpose
		}
	}()
	return m, nil
}

// fileMeter is one open file's part in a meter.
type fileMeter struct {
	*meter
	isLog bool
	// dirty is the page that the last write ended in, plus one, or zero once that has been synced.
	dirty int64
}

func (m *meter) forFile(name string) *fileMeter {
	return &fileMeter{meter: m, isLog: filepath.Base(filepath.Dir(name)) == "log"}
}

// write counts the pages that a write adds to those waiting for the disk, and returns their bytes.
func (f *fileMeter) write(offset, length int64) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	first, end := offset/pageBytes, (offset+length+pageBytes-1)/pageBytes
	if first+1 == f.dirty {
		first++
	}
	f.dirty = end
	bytes := max(end-first, 0) * pageBytes
	f.written.All += bytes
	if f.isLog {
		f.written.Log += bytes
	}
	return bytes
}

func (f *fileMeter) synced() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dirty = 0
}
