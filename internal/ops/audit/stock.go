package audit

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"tally/internal/ops/backup"
	"tally/internal/references/runs"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

// The replay reads a copy's log. These go through all else that it holds, or should.

func (r *replay) takeStockOfArchive(ctx context.Context, a *archive.Archive) error {
	s, err := a.TakeStock(ctx, r.entries.Size())
	if err != nil {
		return err
	}
	if len(s.Foreign) > 0 {
		r.report.Gaps = append(r.report.Gaps, someOf(s.Foreign)+", which this build does not know")
	}
	if len(s.Rootless) > 0 && r.applier != nil && r.applier.Facts().Rules() >= verify.SixthRules { // Earlier releases saved none.
		r.report.Gaps = append(r.report.Gaps, fmt.Sprintf("the roots of %d packs, which this copy lacks, first at index %d", len(s.Rootless), s.Rootless[0]*archive.PackSize))
	}
	files, err := a.Runs(ctx)
	if err != nil {
		return err
	}
	r.noteLackedRuns(0, func(id runs.ID) bool {
		if _, listed := slices.BinarySearch(files, id.String()); listed {
			return true
		}
		_, err := a.Run(ctx, id.String(), 1) // A server's listing may lag.
		return err == nil
	})
	return r.faultOfFiles(s.Damaged)
}

func (r *replay) takeStockOfFolder(ctx context.Context, log *store.Store) error {
	s, err := backup.TakeStock(ctx, log)
	if r.report.Gaps = append(r.report.Gaps, s.Gaps...); err != nil {
		return err
	}
	// Only the replay knows the runs' roots, and which runs a voter of an earlier release needs.
	if dir := log.Options().Dir; len(s.Gaps) == 0 && voter.HasKeys(disk.OS{}, dir) {
		folder := runs.NewFolder(disk.OS{}, filepath.Join(dir, runs.Dir))
		files, err := folder.List()
		if err != nil {
			return err
		}
		held := map[runs.ID]bool{}
		for _, id := range files {
			held[id] = true
		}
		needed, _ := runs.ReadNeeded(disk.OS{}, dir) // TakeStock has read it. A running voter may have forgotten some since the replay's end.
		r.noteLackedRuns(needed.First, func(id runs.ID) bool { return held[id] })
	}
	return r.faultOfFiles(s.Damaged)
}

// noteLackedRuns looks for each run, from a number on, that has left the memory of the replay's ledger.
func (r *replay) noteLackedRuns(from uint64, has func(runs.ID) bool) {
	if r.applier == nil || r.applier.Catalog() == nil {
		return
	}
	var lacked []uint64
	c := r.applier.Catalog()
	for _, run := range c.Runs[:c.Resident-c.First] {
		if run.Number >= from && !has(runs.IDOf(run)) {
			lacked = append(lacked, run.Number)
		}
	}
	if len(lacked) > 0 {
		r.report.Gaps = append(r.report.Gaps, backup.LackedRuns(lacked))
	}
}

func (r *replay) faultOfFiles(damaged []string) error {
	if len(damaged) == 0 {
		return nil
	}
	return faultAt(r.entries.Size(), "the entries before here are sound, but these files are damaged: %s", someOf(damaged))
}

func someOf(names []string) string {
	const most = 5
	if len(names) > most {
		return fmt.Sprintf("%q and %d more", names[:most], len(names)-most)
	}
	return fmt.Sprintf("%q", names)
}
