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

// copyRuns follows the log, so that the backup has every run that has left its memory. One that is damaged is left out:
// a restored voter gets what it lacks as a wiped one does. Any that are forgotten meanwhile are no longer needed.
func (t taking) copyRuns(needed *runs.Needed) error {
	folder := runs.NewFolder(t.FS, filepath.Join(t.Data, runs.Dir))
	ids, err := folder.List()
	if err != nil {
		return err
	}
	if needed.End == 0 && len(ids) > 0 { // An earlier release has left no note.
		*needed = runs.Needed{First: ids[0].Number, End: ids[len(ids)-1].Number + 1}
	}
	for _, id := range ids {
		data, err := folder.Read(t.ctx, id, math.MaxInt32)
		if runs.IsDamage(err) {
			continue
		} else if err != nil {
			return err
		}
		if err := writeFile(t.FS, filepath.Join(t.dir, runs.Dir, id.String()), func(w io.Writer) error {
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
	now, err := runs.ReadNeeded(t.FS, t.Data)
	needed.First = max(needed.First, now.First)
	return err
}
