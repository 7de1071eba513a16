package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"tally/internal/base/wait"
)

// turn is one transaction's place in the order of commits.
//
// A transaction holds its tables' locks while it waits for the one before, which may be queued behind somebody's CREATE INDEX,
// which waits for those locks. The server undoes such a cycle, but only if it sees every wait. So each turn is an advisory lock there.
type turn struct {
	number           int32 // It may wrap, since only a few turns are open at once.
	taken, committed chan struct{}
}

// endedTurn is what the first transaction follows.
func endedTurn() turn {
	ended := make(chan struct{})
	close(ended)
	return turn{taken: ended, committed: ended}
}

func (t turn) next() turn { return turn{t.number + 1, make(chan struct{}), make(chan struct{})} }

// lock is the statement that takes the turn's lock until the transaction ends. The key has the table's id, which sets the schema apart.
func (t turn) lock() string {
	return fmt.Sprintf(`SELECT pg_advisory_xact_lock('export_position'::regclass::oid::int, (%d)::int)`, t.number)
}

func (t turn) take(ctx context.Context, tx pgx.Tx) error {
	_, err := tx.Exec(ctx, t.lock())
	if err == nil {
		close(t.taken)
	}
	return err
}

// await returns once the turn's transaction has committed. If that fails, ctx ends.
func (t turn) await(ctx context.Context, tx pgx.Tx) error {
	// A user's lock_timeout is meant for waits on others, and this one lasts as long as a large copy.
	if _, err := tx.Exec(ctx, `SET LOCAL lock_timeout = 0; `+t.lock()+`; SET LOCAL lock_timeout TO DEFAULT`); err != nil {
		return err
	}
	if !wait.For(ctx, t.committed) {
		return ctx.Err()
	}
	return nil
}
