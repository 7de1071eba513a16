package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/internal/storage/disk"
	"tally/verify"
)

// ownRuns is the runs of old references as the replay makes them. The ledger takes a voter's word that a reference
// is in none of them, so a replay alone would book it twice just as the cluster did.
type ownRuns struct {
	folder    *runs.Folder
	temporary string
	made      map[uint64]bool
	catalog   *references.Catalog // that the folder has been brought up to
}

// checkSearch follows a search or a claim of a run, and makes each search again.
func (r *replay) checkSearch(index uint64, e *verify.Entry) error {
	if err := r.makeRuns(); errors.Is(err, errOtherRoot) {
		return faultAt(index, "%v", err)
	} else if err != nil {
		return fmt.Errorf("keeping the runs of old references, for which --runs can name another folder: %w", err)
	}
	var s references.Search
	if e.Kind != verify.KindSearch || s.Parse(e.Command) != nil || len(s.Prefixes) == 0 || r.runs.folder == nil {
		return nil //nolint:nilerr // The ledger takes one that cannot be read for none.
	}
	whole, err := r.runs.folder.Verify(&s, time.Hour)
	switch {
	case err != nil:
		return faultAt(index, "the search of old references by seat %q is false, so a command after it may be booked twice: %v", e.Submitter, err)
	case whole:
		r.report.Searches++
	default:
		r.report.SearchesInPart++
	}
	return nil
}

var errOtherRoot = errors.New("two seats logged another root than the replay gives")

func (r *replay) makeRuns() (err error) {
	own, c := &r.runs, r.applier.Catalog()
	if c == own.catalog || c == nil || len(c.Runs) == 0 {
		return nil
	}
	if own.catalog = c; own.folder == nil {
		dir := r.options.Runs
		if dir == "" {
			if dir, err = os.MkdirTemp("", "tally-audit-"); err != nil {
				return err
			}
			own.temporary = dir
		}
		own.folder, own.made = runs.NewFolder(disk.OS{}, dir), map[uint64]bool{}
		if err := own.folder.Scan(); err != nil {
			return err
		}
	}
	for _, run := range c.Runs[c.Resident-c.First:] {
		if !run.Stored() || own.made[run.Number] {
			continue
		}
		if err := own.folder.SaveFrom(r.applier.Runs(), run); errors.Is(err, runs.ErrDamaged) {
			return fmt.Errorf("run %d of old references: %w", run.Number, errOtherRoot)
		} else if err != nil {
			return err
		}
		own.made[run.Number] = true
	}
	return errors.Join(own.folder.Prune(c), own.folder.Index(context.Background(), c), own.folder.Merge(context.Background(), c))
}

func (o *ownRuns) close() error { return os.RemoveAll(o.temporary) }
