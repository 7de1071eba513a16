package retention

import (
	"bytes"
	"path/filepath"
	"time"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
)

// agreedName is a file in which a full learner notes the last end of a pack up to which its results were the agreed ones.
// It has both roots there, so it says nothing of another log. Only a node that has lost its state needs it.
const agreedName = "agreed"

// agreedNote is the last attempt to write that file.
type agreedNote struct {
	size uint64
	due  time.Time
}

func (k *Keeper) encodeAgreed(size uint64) ([]byte, error) {
	anchor, err := k.log.Anchor(size)
	entries, results := anchor.Entries.Root(), anchor.Results.Root()
	var w wire.Writer
	w.U64(size)
	w.Raw(entries[:])
	w.Raw(results[:])
	return w, err
}

// noteAgreed tries again after a failure. The log does not depend on the note.
func (k *Keeper) noteAgreed() {
	n, size := &k.agreedNote, packStart(min(k.agreed.Load(), k.log.Size()))
	if size <= max(n.size, k.log.First()) || time.Now().Before(n.due) {
		return
	}
	n.due = time.Now().Add(checkInterval)
	if note, err := k.encodeAgreed(size); err == nil && disk.Overwrite(k.options.FS, filepath.Join(k.options.Dir, agreedName), note) == nil {
		n.size = size
	}
}

// notedAgreed gives zero unless the note is of this log.
func (k *Keeper) notedAgreed() uint64 {
	note, err := disk.ReadFile(k.options.FS, filepath.Join(k.options.Dir, agreedName))
	size := wire.NewReader(note).U64()
	if err != nil || size <= k.log.First() || size > k.log.Size() {
		return 0
	}
	if own, err := k.encodeAgreed(size); err != nil || !bytes.Equal(own, note) {
		return 0
	}
	return size
}
