package keeper

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"tally/internal/references"
	"tally/internal/references/runs"
)

// Runs grow for good, and all three voters' at the same pace. If they took a host's last memory or disk, the whole log would stop,
// and with it the operator's means to have references forgotten. So they stop short of that, and only referenced commands wait.
const (
	filtersPercent = 60 // of the process's memory
	logReserve     = 1 << 30
)

// index makes searchable as many of the runs as this voter has memory for.
func (k *Keeper) index(ctx context.Context, c *references.Catalog) {
	left := float64(k.cfg.Memory) * filtersPercent / 100
	for i, run := range c.Runs {
		if left -= float64(run.Rows) * runs.MemoryPerRow; k.cfg.Memory > 0 && left < 0 {
			k.unindexed.note(fmt.Errorf("the filters of the runs from %d on would take over %d%% of its memory: give it more, or have the ledger forget", run.Number, filtersPercent))
			c = &references.Catalog{First: c.First, Runs: c.Runs[:i]}
			break
		}
	}
	k.unindexed.note(k.folder.Index(ctx, c))
}

// roomOnDisk refuses a run that would take the log's reserve, unless two voters have it already and searches will need it.
func (k *Keeper) roomOnDisk(run references.Run) error {
	space, err := k.cfg.FS.Space(k.cfg.Dir)
	if err == nil && !run.Stored() && space.Free < min(logReserve, space.Total/16)+uint64(float64(run.Rows)*runs.DiskPerRow) {
		return fmt.Errorf("run %d is not written, since the log needs the last %s of the disk", run.Number, humanize.Bytes(space.Free))
	}
	return nil
}
