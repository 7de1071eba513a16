package tracedisk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const sectorBytes = 512

// Control is the lab's hold on one node's disk.
type Control struct {
	// Dir is the folder that the node gives to [Open].
	Dir string
	// Traced is whether the power may be cut. Without it the node's writes cost nothing extra.
	Traced bool
	// MiBPerSecond caps what the disk takes; zero is no cap.
	MiBPerSecond float64
}

// Reset prepares the folder, and takes everything now in the data folder to be synced.
// The node must be down.
func (c Control) Reset() error {
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(c.Dir, rateFile), fmt.Append(nil, c.MiBPerSecond), 0o600); err != nil || !c.Traced {
		return err
	}
	trace := filepath.Join(c.Dir, traceFolder)
	return errors.Join(os.RemoveAll(trace), os.MkdirAll(trace, 0o700))
}

// SetSyncDelay adds a delay to each sync that the node begins from now on.
func (c Control) SetSyncDelay(delay time.Duration) error {
	link := filepath.Join(c.Dir, syncDelayFile)
	if err := os.Symlink(delay.String(), link+".new"); err != nil {
		return err
	}
	return os.Rename(link+".new", link)
}

// Loss is what a power cut took.
type Loss struct {
	Bytes int64 // of unsynced writes
	Names int   // unsynced creations, renames and removals
}

// PowerCut makes the data folder of a node that is down look as it might after a loss of power.
// Each file loses all its unsynced writes, or those past some point, or random sectors of them.
// Each folder loses its last few unsynced changes of name.
func (c Control) PowerCut(dataDir string, random *rand.Rand) (Loss, error) {
	var loss Loss
	pending, err := readTrace(filepath.Join(c.Dir, traceFolder))
	if err != nil {
		return loss, fmt.Errorf("read the disk trace: %w", err)
	}
	for _, dir := range slices.Sorted(maps.Keys(pending.names)) {
		changes := pending.names[dir]
		for _, lost := range slices.Backward(changes[random.IntN(2)*random.IntN(len(changes)+1):]) {
			if err := undoName(lost.record); err != nil {
				return loss, err
			}
			loss.Names++
		}
	}
	err = filepath.WalkDir(dataDir, func(path string, entry fs.DirEntry, err error) error {
		if path == dataDir && errors.Is(err, fs.ErrNotExist) {
			return nil // the node had not made its folder yet
		}
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() || len(pending.writes[inodeOf(info)]) == 0 {
			return err
		}
		lost, err := undoWrites(path, info.Size(), pending.writes[inodeOf(info)], random)
		loss.Bytes += lost
		return err
	})
	if err != nil {
		return loss, err
	}
	return loss, c.Reset()
}

func undoName(r record) (err error) {
	switch r.op {
	case opCreate:
		err = os.Remove(r.path)
	case opRename:
		err = os.Rename(r.path, r.source)
	default:
	}
	if r.stash != "" && err == nil {
		err = os.Rename(r.stash, r.path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // the folder, or a later move out of it, is durable
	}
	return err
}

func undoWrites(path string, size int64, writes []change, random *rand.Rand) (lost int64, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	synced := min(writes[0].size, size)
	keptSize, survives := drawFate(synced, size, writes, random)
	if err := file.Truncate(keptSize); err != nil {
		return 0, err
	}
	lost = size - keptSize
	for _, write := range slices.Backward(writes) {
		content := make([]byte, max(min(write.length, keptSize-write.offset), 0))
		if _, err := file.ReadAt(content, write.offset); err != nil {
			return lost, err
		}
		lost += revertSectors(content, write.record, survives)
		if _, err := file.WriteAt(content, write.offset); err != nil {
			return lost, err
		}
	}
	return lost, nil
}

// drawFate picks the size that a file is left with, and the sectors that keep their new content.
func drawFate(synced, size int64, writes []change, random *rand.Rand) (keptSize int64, survives func(sector int64) bool) {
	keptSize = []int64{synced + random.Int64N(size-synced+1), size}[random.IntN(2)]
	switch random.IntN(4) {
	case 0:
		write := writes[random.IntN(len(writes))]
		tear := (write.offset + random.Int64N(max(write.length, 1))) / sectorBytes
		return keptSize, func(sector int64) bool { return sector < tear }
	case 1:
		salt := random.Uint64()
		return keptSize, func(sector int64) bool { return rand.NewPCG(salt, uint64(sector)).Uint64()&1 == 0 }
	default:
		return synced, func(int64) bool { return false }
	}
}

// revertSectors puts what a write replaced back into its content, except where the sector survives.
func revertSectors(content []byte, write record, survives func(sector int64) bool) (reverted int64) {
	for from := int64(0); from < int64(len(content)); {
		sector := (write.offset + from) / sectorBytes
		to := min((sector+1)*sectorBytes-write.offset, int64(len(content)))
		if !survives(sector) {
			clear(content[from:to])
			copy(content[from:to], write.old[min(from, int64(len(write.old))):])
			reverted += to - from
		}
		from = to
	}
	return reverted
}
