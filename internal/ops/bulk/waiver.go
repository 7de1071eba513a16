package bulk

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tally/ledger"
)

// waiver is the equal payments that the user has said should not stop this file. It is always tied to an index or an earlier batch.
// One that reached up to the present would cover this very file, if that has just been paid under another name.
type waiver struct {
	// below is the index under which all is waived: by its number, by Repeats, or by an earlier run of this very file.
	below uint64
	// repeated is the batch that Repeats names, whose own lines are waived too.
	repeated ledger.BatchState
}

func (j *Job) readWaiver(ctx context.Context, state standing, began uint64) (w waiver, err error) {
	if index := max(j.WaiveBefore, j.CheckedBefore); index > state.index {
		return w, fmt.Errorf("the index %d lies past the end of the log, which is at %d, and nothing was sent", index, state.index)
	}
	if w.below = j.WaiveBefore; j.sameFile(state) {
		w.below = max(w.below, state.Waived)
	}
	if j.Repeats != "" {
		if w.repeated, err = j.readOther(ctx, j.Repeats); err != nil {
			return w, err
		} else if w.repeated.Began == 0 || w.repeated.Began >= began {
			return w, fmt.Errorf("--repeats %s names no earlier batch of yours, and nothing was sent", j.Repeats)
		}
		w.below = max(w.below, w.repeated.Began+1)
	}
	return w, nil
}

func (j *Job) readOther(ctx context.Context, batch string) (ledger.BatchState, error) {
	return askFor[ledger.BatchState](ctx, j, ledger.BatchQuery(batch, ledger.Digest{}))
}

// lists says whether an entry is among a batch's booked lines.
func lists(booked []ledger.BookedLine, entry uint64) bool {
	_, has := findLine(booked, entry)
	return has
}

func findLine(booked []ledger.BookedLine, entry uint64) (int, bool) {
	return slices.BinarySearchFunc(booked, entry, func(line ledger.BookedLine, entry uint64) int { return cmp.Compare(line.Entry, entry) })
}

// readRepeatedRuns gives the runs by which the repeated batch's forgotten lines are known. Version 4 keeps only the last, and the first is in the log.
func (j *Job) readRepeatedRuns(ctx context.Context, c *comparison) ([]uint64, error) {
	if c.repeated.Unlisted == 0 {
		return nil, nil
	}
	first, _ := j.commandAt(ctx, c.repeated.Began).(ledger.BeginRun)
	if !c.after.marked {
		return []uint64{first.Run, c.repeated.Run}, nil
	}
	answer, err := j.ask(ctx, ledger.PastRunsQuery(j.Repeats))
	if err != nil {
		return nil, err
	}
	runs, err := ledger.ParseLines(answer, len(answer)/8)
	return append(runs, first.Run, c.repeated.Run), err
}

// excuseRepeats replaces each entry that is a line of the repeated batch by the newest equal payment that it hides, or zero.
func (j *Job) excuseRepeats(ctx context.Context, c *comparison, left []uint32, entries []uint64) (err error) {
	if c.repeatedLines, err = j.listBooked(ctx, j.Repeats, c.repeated); err != nil {
		return err
	}
	excused := func(entry uint64) bool { return entry < c.before.index && lists(c.repeatedLines, entry) }
	var places []uint32
	for i, entry := range entries {
		if excused(entry) {
			places, c.excused = append(places, left[i]), max(c.excused, entry+1)
		}
	}
	if places == nil {
		return nil
	}
	if err := j.doubtRepeats(ctx, c, left, entries); err != nil {
		return err
	}
	hidden, err := j.findEquals(ctx, j.Repeats, places)
	if err != nil {
		return err
	}
	// Those may be this batch's own lines, even ones that another sender has just booked.
	state, err := j.readState(ctx)
	if err != nil {
		return err
	}
	own, err := j.listBooked(ctx, j.Batch, state.BatchState)
	for i, entry := range entries {
		if !excused(entry) {
			continue
		}
		if entries[i], hidden = hidden[0], hidden[1:]; excused(entries[i]) {
			entries[i] = 0
		} else if lists(own, entries[i]) { // The ledger compares the notes of two batches, so those may have pushed out a third's.
			entries[i], c.hiddenUntil = 0, c.excused
		}
	}
	return err
}
