package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tally/client"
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

// timeLag is how much earlier than it was logged an entry may be dated.
const timeLag = time.Second

// heedClose fails if the batch was closed while this job waited for its first barrier. The log's order cannot show that.
// The close's id does, and exactly so if it was made on this host: a job that is started after a close is never stopped there.
func (j *Job) heedClose(ctx context.Context, state standing) error {
	if j.Started.IsZero() || state.Decided == 0 || state.Run != 0 || state.Open {
		return nil
	}
	ctx, cancel := j.Cluster.WithPatience(ctx, j.Patience)
	defer cancel()
	found, err := j.Cluster.Entry(ctx, state.Decided, j.fresh)
	if errors.Is(err, client.ErrPruned) || errors.Is(err, client.ErrDenied) { // It is old, or no close.
		return nil
	} else if err != nil {
		return fmt.Errorf("read when the batch %s was closed: %w", j.Batch, err)
	}
	if !bytes.Equal(found.Entry.Command, ledger.CloseBatch{Batch: j.Batch}.Encode()) || found.Entry.ID.Time() <= j.Started.UnixMilli() {
		return nil
	}
	// The closer's clock may be ahead of this one. Log time shows that, if the close is older than the job.
	earliest := found.Verified.LogTime.Add(-time.Since(j.Started) - timeLag)
	if proved, err := j.Cluster.AwaitResult(ctx, state.Decided); err == nil && proved.Stamp != nil && proved.Stamp.Time < earliest.UnixMilli() {
		return nil
	}
	return j.takenOver()
}

func (j *Job) takenOver() error {
	return fmt.Errorf("the batch %s %w, and %s. If this file is the right one, run the same command again", j.Batch, ErrTakenOver, j.nothingSent())
}

// decide makes a run of no lines for a file that is wholly paid, since an earlier sender of a longer one may be about to begin.
// A batch from before version 5 is left alone: its last run's counts are all that shows how it was paid. One that was closed by hand is closed again, since [Job.heedClose] finds only a close.
func (j *Job) decide(ctx context.Context, state standing) error {
	if state.Decided == 0 || state.Decided >= j.asked {
		return nil
	}
	if state.Run == 0 {
		_, err := j.save(ctx, ledger.CloseBatch{Batch: j.Batch})
		return err
	}
	return j.begin(ctx, ledger.BeginRun{Batch: j.Batch, Run: rand.Uint64() | 1, Paid: state.Paid, File: j.digest, Asked: j.asked}) //nolint:gosec // no secret
}

// halt ends a run of another file at once. That may be paying lines which this file corrects. It gives nil if the state still holds.
func (j *Job) halt(ctx context.Context, state standing) error {
	if state.marked {
		return cmp.Or(j.endRun(ctx, state, ledger.BeginRun{Batch: j.Batch, File: j.digest, Asked: j.asked}), errMoved)
	}
	// Under version 4 only a close ends a run that moves. One that stands still is displaced when this file's run begins.
	if moves, err := j.moves(ctx, state); err != nil || !moves {
		return err
	}
	if err := j.remind(ctx, state); err != nil {
		return err
	}
	if err := j.endRun(ctx, state, ledger.CloseBatch{Batch: j.Batch}); err != nil {
		return err
	}
	return cmp.Or(j.reopen(ctx), errMoved)
}

func (j *Job) endRun(ctx context.Context, state standing, command ledger.Command) error {
	if _, err := j.save(ctx, command); err != nil {
		return err
	}
	j.seen, j.halted = &ledger.BatchState{File: state.File}, true
	return nil
}

// noFile is the digest of a run that only keeps the batch open. Every earlier sender takes it for another file, and stops.
func (j *Job) noFile() ledger.Digest { return ledger.LineName(ledger.Note(j.Batch)) }

// moves watches a run for a twentieth of the patience, or until it takes a turn.
func (j *Job) moves(ctx context.Context, before standing) (bool, error) {
	for pause := j.Patience / 1280; before.File != j.noFile() && pause <= j.Patience/40; pause = max(2*pause, 1) {
		if !wait.Sleep(ctx, pause) {
			return false, ctx.Err()
		}
		if state, err := j.look(ctx); err != nil || state.Run != before.Run {
			return false, cmp.Or(err, errMoved)
		} else if state.Done != before.Done {
			return true, nil
		}
	}
	return false, nil
}

// reopen undoes this job's close, so that the batch is listed as unfinished even if the job sends nothing.
func (j *Job) reopen(ctx context.Context) error {
	state, err := j.look(ctx)
	unpaid := state.Lines - state.Done + state.Refused
	if err != nil || state.Run != 0 || unpaid == 0 {
		return err
	}
	run := ledger.BeginRun{Batch: j.Batch, Run: rand.Uint64() | 1, Paid: state.Paid, File: j.noFile(), Lines: unpaid} //nolint:gosec // no secret
	code, err := j.save(ctx, run)
	if j.leftClosed = err != nil || code != ledger.OK; !j.leftClosed {
		j.seen = &ledger.BatchState{Run: run.Run, File: run.File}
	}
	return err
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
