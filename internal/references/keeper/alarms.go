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
	set(references.AlarmMissing, k.missing(c, time.Since(k.began) < time.Second/2),
		`It gets them from the other voters or the archive by itself. If none has a sound copy, follow "Rebuild a run" in docs/references.md.`)
	set("run_damaged", k.damage.within(memorable), "This voter replaces the run by itself. Check its disk and its memory.")
	set("runs_unsaved", errors.Join(k.unwritten.within(ongoing), k.unarchived.within(ongoing)), "Free space on the data disk, or mend the archive. The voter keeps trying.")
	set("search_refuted", k.settleDispute(ctx), "Check the memory and the build of the faulty voter, and restart it. Then run tally audit.")
	if space, err := k.cfg.FS.Space(k.cfg.Dir); err == nil {
		set("runs_outgrow_host", outgrows(c, now, float64(space.Free), float64(k.cfg.Memory)),
			`Give the voters more: docs/sizing.md has the costs. Or have the ledger forget old references, as docs/references.md says under "Forgetting".`)
	}
}

// Shortfall says why this voter cannot search all the runs that have left its memory.
func (k *Keeper) Shortfall() error {
	if c := k.cfg.View().Runs; c != nil {
		return k.missing(c, false)
	}
	return nil
}

// missing excuses the files that a voter which is starting has yet to read.
func (k *Keeper) missing(c *references.Catalog, starting bool) error {
	lacked := 0
	for _, run := range c.Runs[:c.Resident-c.First] {
		if !k.folder.Has(runs.IDOf(run)) {
			lacked++
		}
	}
	if lacked == 0 {
		if k.folder.Next(c.First) >= c.Resident || starting {
			return nil
		}
		return errors.Join(errors.New("this voter cannot search all its runs of references yet, and takes no command that they might bear on"), k.unindexed.within(ongoing))
	}
	return errors.Join(fmt.Errorf("this voter lacks %d of %d runs of references, and takes no command that they might bear on", lacked, len(c.Runs)),
		k.unfetched.within(4*ongoing))
}

// dailyRows is the pace at which some of the newest runs have filled.
func dailyRows(c *references.Catalog, newest int, now int64) float64 {
	const dayMS = 24 * 3600 * 1000
	rows, since := 0, now
	for _, run := range c.Runs[max(0, len(c.Runs)-newest-1):] {
		if since < now {
			rows += run.Rows
		} else if run.Stored() {
			since = run.Until - references.GraceMS
		}
	}
	return float64(rows) * dayMS / float64(max(1, now-since))
}

// outgrows says whether the runs will need more than the host has within a week. It heeds the last two runs alone too, so that a step in the load shows at once.
func outgrows(c *references.Catalog, now int64, freeDisk, memory float64) error {
	const fewRows = 1 << 22
	var rows float64
	for _, run := range c.Runs {
		rows += float64(run.Rows)
	}
	daily := max(dailyRows(c, 2, now), dailyRows(c, 32, now))
	coming := rows + 7*daily
	if c.Capacity != references.ForGood {
		coming = max(rows, min(coming, 90*daily, float64(c.Capacity)))
	}
	if rows < fewRows {
		// So few may be one burst, which says little of a week. A host that cannot hold even those is short all the same.
		coming = min(coming, fewRows)
	}
	what, room := "80% of this voter's free disk", rows+0.8*freeDisk/runs.DiskPerRow
	if inMemory := memory / 2 / runs.MemoryPerRow; memory > 0 && inMemory < room {
		what, room = "half of this voter's memory", inMemory
	}
	switch {
	case coming <= room:
		return nil
	case rows >= room:
		return fmt.Errorf("the %s old references take over %s", humanize.Comma(int64(rows)), what)
	}
	return fmt.Errorf("at %s a day, the old references will take %s in about %.0f hours. Each day adds %s on its disk and %s in its memory",
		humanize.Comma(int64(daily)), what, 24*(room-rows)/daily, humanize.Bytes(uint64(daily*runs.DiskPerRow)), humanize.Bytes(uint64(daily*runs.MemoryPerRow)))
}
