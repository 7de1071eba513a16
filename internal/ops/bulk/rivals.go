package bulk

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"tally/internal/base/wait"
	"tally/ledger"
)

// Of a close and the senders of one batch, the one that the user started last decides what is paid. Senders of the same lines take turns.

// errMoved means that another attempt must begin from the batch's present state.
var errMoved = errors.New("the batch has changed since it was read")

// look reads the batch's state, and fails if somebody has decided otherwise since this job was asked for.
func (j *Job) look(ctx context.Context) (standing, error) {
	state, err := j.readState(ctx)
	if err != nil {
		return state, err
	}
	if j.asked == 0 {
		j.asked = state.index
	}
	before := j.seen
	j.seen = &state.BatchState
	switch {
	case state.Run != 0 && j.sameFile(state):
	case state.marked && j.asked <= state.Decided,
		!state.marked && before != nil && (state.File != before.File || state.Run == 0 && before.Run != 0):
		return state, j.takenOver()
	}
	return state, nil
}

func (j *Job) takenOver() error {
	return fmt.Errorf("the batch %s %w, and %s. If this file is the right one, run the same command again", j.Batch, ErrTakenOver, j.nothingSent())
}

// halt ends a run of another file at once. That may be paying lines which this file corrects.
func (j *Job) halt(ctx context.Context, state standing) error {
	var command ledger.Command = ledger.BeginRun{Batch: j.Batch, File: j.digest, Asked: j.asked}
	if !state.marked {
		command = ledger.CloseBatch{Batch: j.Batch}
	}
	if _, err := j.save(ctx, command); err != nil {
		return err
	}
	j.seen, j.halted = &ledger.BatchState{File: state.File}, true
	return errMoved
}

// awaitRival returns once no other sender of these lines is moving. Two that took the batch from each other at once would only waste entries.
func (j *Job) awaitRival(ctx context.Context) (standing, error) {
	state, err := j.look(ctx)
	for err == nil && state.Done < state.Lines && state.Run != j.lastRun && j.sameFile(state) {
		j.report(int(state.Booked))
		if !wait.Sleep(ctx, j.Patience/20+rand.N(j.Patience/20+1)) { //nolint:gosec // only keeps two senders apart
			return state, ctx.Err()
		}
		before := state
		if state, err = j.look(ctx); state.Run == before.Run && state.Done == before.Done {
			break
		}
	}
	return state, err
}
