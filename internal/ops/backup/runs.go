package backup

import (
	"io"
	"math"
	"path"
	"path/filepath"
	"slices"

	"tally/internal/references/runs"
	"tally/internal/storage/disk"
)

// stays reports whether a restore leaves a data folder's file where it is. Runs of references prove themselves,
// and the folder may have the last copy of one that is newer than the backup.
func stays(name string) bool { return path.Dir(name) == evidenceDir || path.Dir(name) == runs.Dir }

// copyRuns follows the log, so that the backup has every run that has left its memory. One that is damaged,
// or was forgotten meanwhile, is left out: a restored voter gets what it lacks as a wiped one does.
func (t taking) copyRuns() error {
	files, err := listFiles(t.FS, t.Data)
	if err != nil {
		return err
	}
	folder := runs.NewFolder(t.FS, filepath.Join(t.Data, runs.Dir))
	for _, f := range files {
		id, isRun := runs.ParseID(path.Base(f.Name))
		if !isRun || path.Dir(f.Name) != runs.Dir {
			continue
		}
		data, err := folder.Read(t.ctx, id, math.MaxInt32)
		if runs.IsDamage(err) {
			continue
		} else if err != nil {
			return err
		}
		if err := writeFile(t.FS, filepath.Join(t.dir, f.Name), func(w io.Writer) error {
			for piece := range slices.Chunk(data, disk.Piece) {
				if _, err := (limitedWriter{w, t}).Write(piece); err != nil {
					return err
				}
			}
			return t.ctx.Err()
		}); err != nil {
			return err
		}
	}
	return nil
}
