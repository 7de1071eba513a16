package bulk

import (
	"context"
	"errors"
	"fmt"

	"tally/client"
	"tally/ledger"
)

// standing is what the ledger says of the batch at an index.
type standing struct {
	ledger.BatchStanding
	index uint64
	// marked is false until the upgrade to version 5 of the ledger is finished. A run then has no Compared or Asked.
	marked bool
}

// sameFile says that the batch's newest run is of this job's lines.
func (j *Job) sameFile(state standing) bool { return state.File == j.digest }

func (j *Job) query(ctx context.Context, query []byte, fresh client.Freshness) (client.Answer, error) {
	ctx, cancel := j.Cluster.WithPatience(ctx, j.Patience)
	defer cancel()
	return j.Cluster.Query(ctx, query, fresh)
}

// ask reads the ledger as it was when the batch's state was read, or later.
func (j *Job) ask(ctx context.Context, query []byte) ([]byte, error) {
	answer, err := j.query(ctx, query, j.fresh)
	return answer.Data, err
}

func askFor[A ledger.Answers](ctx context.Context, j *Job, query []byte) (none A, _ error) {
	answer, err := j.ask(ctx, query)
	if err != nil {
		return none, err
	}
	return ledger.ParseAnswer[A](answer)
}

func (j *Job) passBarrier(ctx context.Context) (client.Freshness, error) {
	ctx, cancel := j.Cluster.WithPatience(ctx, j.Patience)
	defer cancel()
	return j.Cluster.Barrier(ctx)
}

// readState gives a state that is at least as new as every answer so far.
func (j *Job) readState(ctx context.Context) (state standing, _ error) {
	// The barrier and the query go to different nodes, and each may have to connect first. So each has the whole patience.
	fresh, err := j.passBarrier(ctx)
	if err != nil {
		return state, fmt.Errorf("read the batch %s: %w", j.Batch, err)
	}
	answer, err := j.query(ctx, ledger.StandingQuery(j.Batch, j.digest), fresh)
	if state.marked = !errors.Is(err, client.ErrInvalid); !state.marked {
		answer, err = j.query(ctx, ledger.BatchQuery(j.Batch, j.digest), fresh)
	}
	switch {
	case errors.Is(err, client.ErrInvalid):
		return state, ErrNotUpgraded
	case err != nil:
		return state, fmt.Errorf("read the batch %s: %w", j.Batch, err)
	case state.marked:
		state.BatchStanding, err = ledger.ParseAnswer[ledger.BatchStanding](answer.Data)
	default:
		state.BatchState, err = ledger.ParseAnswer[ledger.BatchState](answer.Data)
		state.Unnoted = state.Forgotten
	}
	state.index, j.fresh = answer.Verified.Index, client.Freshness{MinIndex: answer.Verified.Index}
	return state, err
}
