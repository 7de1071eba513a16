package keeper

import (
	"context"
	"maps"
	"time"

	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/verify"
)

const (
	claimAgain = time.Second
	// writeAgain ends the wait for a second claim that this voter's own flipped bit has caused.
	writeAgain = 30 * time.Second
)

// writer makes files of the runs that are still in memory.
type writer struct {
	*Keeper
	runs map[uint64]*written
}

type written struct {
	root          verify.Hash
	at, claimedAt time.Time
}

func (w *writer) write(ctx context.Context, c *references.Catalog) {
	maps.DeleteFunc(w.runs, func(number uint64, own *written) bool { return number < c.Resident || time.Since(own.at) > writeAgain })
	for _, run := range c.Runs[c.Resident-c.First:] {
		if ctx.Err() != nil || w.folder.Has(runs.IDOf(run)) || w.runs[run.Number] == nil && !w.save(run) {
			continue
		}
		own := w.runs[run.Number]
		if now := w.cfg.View().Time; !run.Stored() && now != 0 && time.Since(own.claimedAt) >= claimAgain && own.root != (verify.Hash{}) &&
			w.cfg.Log(verify.KindRun, references.Claim{Number: run.Number, Root: own.root, Time: now}.Append(nil)) == nil {
			own.claimedAt = time.Now()
		}
	}
}

func (w *writer) save(run references.Run) bool {
	if err := w.roomOnDisk(run); err != nil {
		w.unwritten.note(err)
		return false
	}
	rows := runs.ReadRows(run, w.cfg.ReadRun)
	if rows == nil {
		return false
	}
	w.writing.Store(run.Number)
	defer w.writing.Store(0)
	id, data := runs.Encode(run.Number, rows)
	if err := w.folder.Save(id, data); err != nil {
		w.unwritten.note(err)
		w.runs[run.Number] = &written{at: time.Now().Add(2*time.Second - writeAgain)} // The next try is due then.
		return false
	}
	w.runs[run.Number] = &written{root: id.Root, at: time.Now()}
	return true
}

// Keep is the replica's KeepRuns. A voter that replays or catches up passes a run's grace in an instant,
// and may be the only one left that can make the file. So it writes it before it goes on.
func (k *Keeper) Keep(l references.Ledger) {
	c := l.Catalog()
	if c == nil || !k.cfg.Voter {
		return
	}
	for _, run := range c.Runs[c.Resident-c.First:] {
		if run.Stored() && k.writing.Load() != run.Number && !k.folder.Has(runs.IDOf(run)) {
			k.unwritten.note(k.folder.SaveFrom(l, run))
		}
	}
}
