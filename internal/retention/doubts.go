package retention

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"path/filepath"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
)

// A listing does not show every loss, so a check that misses nothing takes no finding back. Only a look at each object of the
// packs in question does. A keeper notes those on its disk. If it knows only that a voter has logged some loss, all are in question.

const (
	// doubtName is that note, in the data folder.
	doubtName = "archive-loss"
	// packsPerRecheck is how many packs one step goes through.
	packsPerRecheck = 64
)

// span is the entries from first up to end.
type span struct{ first, end uint64 }

var everything = span{0, math.MaxInt64}

func (s span) empty() bool { return s.first >= s.end }

// encode gives the format's version, the span, and their checksum.
func (s span) encode() []byte {
	text := fmt.Appendf(nil, "1 %d %d", s.first, s.end)
	return fmt.Appendf(text, " %08x\n", crc32.ChecksumIEEE(text))
}

// doubts are the parts of the archive that a keeper must see whole before it deletes anything.
type doubts struct {
	own, logged span
	noted       span // what the disk has of own
	loaded      bool
	covered     bool // the spans began with all that the logged loss can mean
}

func (d doubts) stand() bool { return !d.own.empty() || !d.logged.empty() }

func (d doubts) settled() bool { return d.covered && !d.stand() }

func (k *Keeper) doubtPath() string { return filepath.Join(k.options.Dir, doubtName) }

// readDoubt doubts everything if the note cannot be read.
func (k *Keeper) readDoubt() (s span) {
	note, err := disk.ReadFile(k.options.FS, k.doubtPath())
	if errors.Is(err, fs.ErrNotExist) {
		return span{}
	} else if _, bad := fmt.Sscanf(string(note), "1 %d %d", &s.first, &s.end); err != nil || bad != nil || !bytes.Equal(note, s.encode()) {
		return everything
	}
	return s
}

// gatherDoubts comes before each step.
func (k *Keeper) gatherDoubts(use Use) {
	d := &k.doubts
	if !d.loaded {
		d.noted = k.readDoubt()
		d.own, d.loaded = d.noted, true
	}
	switch {
	case !use.Doubted:
		d.logged, d.covered = span{}, !d.own.empty()
	case !d.covered && d.own.empty():
		d.logged, d.covered = everything, true
	default:
		d.covered = true
	}
}

// noteDoubt comes after each step. If it fails the next tries again, and until then a crash leaves the logged finding.
func (k *Keeper) noteDoubt() {
	d := &k.doubts
	if gone := k.vanished; gone != nil && d.own.empty() {
		d.own = span{gone.First, gone.End}
	} else if gone != nil {
		d.own = span{min(d.own.first, gone.First), max(d.own.end, gone.End)}
	}
	var err error
	if d.own != d.noted && d.own.empty() {
		err = k.options.FS.Remove(k.doubtPath()) // One that a crash brings back costs another look.
	} else if d.own != d.noted {
		err = disk.WriteFile(k.options.FS, k.doubtPath(), d.own.encode())
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		d.noted = d.own
	}
}

// rechecks reports that a doubt stands for no other reason than that the keeper has not been through it.
func (k *Keeper) rechecks() bool { return k.doubts.stand() && k.checkErr == nil }

// recheck goes through the next packs of each doubt. What lies past the archive's end is saved, and so compared, before it counts.
func (k *Keeper) recheck() error {
	defer k.await()()
	size := max(k.archivedSize(), k.archiveUse().Checked)
	for _, s := range []*span{&k.doubts.own, &k.doubts.logged} {
		end := min(s.end, packStart(size))
		to := min(end, groupEnd(s.first), s.first+packsPerRecheck*archive.PackSize)
		if s.first < to {
			if err := k.current.Recheck(k.ctx, s.first, to); err != nil {
				return k.noteVanished(err)
			}
		}
		if s.first = to; to == end {
			*s = span{}
		}
	}
	return nil
}
