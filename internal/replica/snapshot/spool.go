package snapshot

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"tally/internal/storage/disk"
	"tally/machine"
)

const spoolPrefix = "exporting-"

// Spool writes a machine's snapshot as Take does, for a reader that may be slow. The caller discards the draft.
func (f *Folder) Spool(ctx context.Context, m Manifest, s machine.Snapshot, bytesPerSecond int64) (*Draft, error) {
	return f.take(ctx, spoolName(), m, s, bytesPerSecond)
}

// Scratch makes an empty draft, which the caller discards.
func (f *Folder) Scratch() (*Draft, error) { return f.draft(spoolName()) }

func spoolName() string { return spoolPrefix + rand.Text() + disk.TempSuffix }

// ReadAt reads the bytes that have been written.
func (d *Draft) ReadAt(p []byte, offset int64) (int, error) { return d.file.ReadAt(p, offset) }

// dropSpools deletes those that a crash has left.
func (f *Folder) dropSpools() error {
	files, err := f.fs.List(f.dir)
	for _, file := range files {
		if strings.HasPrefix(file.Name, spoolPrefix) {
			err = errors.Join(err, f.remove(file.Name))
		}
	}
	return err
}
