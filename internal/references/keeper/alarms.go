package keeper

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"tally/internal/references"
	"tally/internal/references/runs"
)

// mishap is the last error of one kind.
type mishap struct{ last atomic.Pointer[timedError] }

type timedError struct {
	error
	at time.Time
}

func (m *mishap) note(err error) {
	if err != nil {
		m.last.Store(&timedError{err, time.Now()})
	}
}

func (m *mishap) within(d time.Duration) error {
	if last := m.last.Load(); last != nil && time.Since(last.at) < d {
		return last.error
	}
	return nil
}

const (
	// An error that lasts comes again within ongoing. One that does not is shown for memorable, so that a monitor cannot miss it.
	ongoing   = 15 * time.Second
	memorable = 10 * time.Minute
)

func (k *Keeper) raiseAlarms(ctx context.Context, c *references.Catalog) {
	set := func(code string, cause error, action string) {
		if cause == nil {
			k.cfg.Alarms.Clear(code)
		} else {
			k.cfg.Alarms.Raise(code, cause.Error(), action)
		}
	}
	now := k.cfg.View().Time
	set(references.AlarmMissing, k.missing(c),
		`It gets them from the other voters or the archive by itself. If none has a sound copy, follow "Rebuild a run" in docs/references.md.`)
	set("run_damaged", k.damage.within(memorable), "This voter replaces the run by itself. Check its disk and its memory.")
	set("runs_unsaved", errors.Join(k.unwritten.within(ongoing), k.unarchived.within(ongoing)), "Free space on the data disk, or mend the archive. The voter keeps trying.")
	set("search_refuted", k.settleDispute(ctx), "Check the memory and the build of the faulty voter, and restart it. Then run tally audit.")
	if space, err := k.cfg.FS.Space(k.cfg.Dir); err == nil {
		set("runs_outgrow_host", outgrows(c, now, float64(space.Free), float64(k.cfg.Memory)),
			"Give the voters more, or keep fewer references with tally bounds references=N. docs/sizing.md has the costs.")
	}
}

func (k *Keeper) missing(c *references.Catalog) error {
	lacked := 0
	for _, run := range c.Runs[:c.Resident-c.First] {
		if !k.folder.Has(runs.IDOf(run)) {
			lacked++
		}
	}
	if lacked == 0 {
		if k.folder.Next(c.First) >= c.Resident || time.Since(k.began) < time.Second/2 {
			return nil
		}
		return errors.Join(errors.New("this voter is still reading its runs of references, and takes no command that they might bear on"), k.unindexed.within(ongoing))
	}
	return errors.Join(fmt.Errorf("this voter lacks %d of %d runs of references, and takes no command that they might bear on", lacked, len(c.Runs)),
		k.unfetched.within(4*ongoing))
}

// outgrows says whether the runs will need more than the host has within a week, at the pace of the newest ones.
func outgrows(c *references.Catalog, now int64, freeDisk, memory float64) error {
	const newest, fewRows, dayMS = 32, 1 << 22, 24 * 3600 * 1000
	var rows, lately float64
	since := now
	for i, run := range c.Runs {
		if rows += float64(run.Rows); since < now {
			lately += float64(run.Rows)
		} else if i >= len(c.Runs)-newest && run.Stored() {
			since = run.Until - references.GraceMS
		}
	}
	if since >= now {
		return nil
	}
	daily := lately * dayMS / float64(now-since)
	coming := max(rows, min(rows+7*daily, 90*daily, float64(c.Capacity)))
	if rows < fewRows {
		// So few may be one burst, which says little of a week. A host that cannot hold even those is short all the same.
		coming = min(coming, fewRows)
	}
	short := func(needed float64, of string, has float64) error {
		return fmt.Errorf("at their present pace the old references will reach %s within a week, and need %s %s %s",
			humanize.Comma(int64(coming)), humanize.Bytes(uint64(needed)), of, humanize.Bytes(uint64(has)))
	}
	if more := (coming - rows) * runs.DiskPerRow; more > 0.8*freeDisk {
		return short(more, "more of a disk that has room for", freeDisk)
	}
	if needed := coming * runs.MemoryPerRow; memory > 0 && needed > memory/2 {
		return short(needed, "of memory, which is over half of this voter's", memory)
	}
	return nil
}
