package postgres

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/jackc/pgx/v5"

	"tally/client"
	"tally/internal/base/wait"
	"tally/ledger"
	"tally/machine"
)

// store commits a stretch, but only once the one before it is committed.
func (db *database) store(ctx context.Context, conn *pgx.Conn, s stretch, before, own turn) error {
	if !wait.For(ctx, before.taken) {
		return ctx.Err()
	}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := own.take(ctx, tx); err != nil {
			return err
		}
		for _, t := range s.tables() {
			if err := t.copyTo(ctx, tx, before); err != nil {
				return fmt.Errorf("write %s: %w", t.name, err)
			}
		}
		if err := before.await(ctx, tx); err != nil {
			return err
		}
		moved, err := tx.Exec(ctx, `UPDATE export_position SET next_entry = $2, cluster = $3, log_time = coalesce($4, log_time) WHERE next_entry = $1`,
			s.from, s.last().Next, db.source(), timeOrNull(s.newestTime()))
		if err != nil {
			return err
		} else if moved.RowsAffected() != 1 {
			return fmt.Errorf("the position of the schema %q is not %d: %w", db.Schema, s.from, errBusy)
		}
		return s.amendAccounts(ctx, tx)
	})
}

func (t table) copyTo(ctx context.Context, tx pgx.Tx, before turn) error {
	next, stop := iter.Pull(t.rows)
	defer stop()
	first, filled := next()
	if !filled {
		return nil
	}
	if err := t.awaitForTriggers(ctx, tx, before); err != nil {
		return err
	}
	_, err := tx.CopyFrom(ctx, pgx.Identifier{t.name}, t.columns, pgx.CopyFromFunc(func() (row []any, _ error) {
		if row, first = first, nil; row == nil {
			row, _ = next()
		}
		return row, nil
	}))
	return err
}

// awaitForTriggers has a table with a user's trigger or foreign key written in the log's order, since those read and lock earlier rows.
// The lock is the one that the copy takes anyway, and keeps a trigger from being added in between.
func (t table) awaitForTriggers(ctx context.Context, tx pgx.Tx, before turn) error {
	var triggered bool
	_, err := tx.Exec(ctx, `LOCK `+t.name+` IN ROW EXCLUSIVE MODE`)
	if err == nil {
		err = tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $1::text::regclass)`, t.name).Scan(&triggered)
	}
	if err != nil || !triggered {
		return err
	}
	return before.await(ctx, tx)
}

func (s stretch) entries(yield func(*client.PostedEntry) bool) {
	for _, batch := range s.batches {
		for i := range batch.Entries {
			if !yield(&batch.Entries[i]) {
				return
			}
		}
	}
}

func (s stretch) newestTime() (newest time.Time) {
	for e := range s.entries {
		if !e.Time.IsZero() {
			newest = e.Time
		}
	}
	return newest
}

// amendAccounts needs the accounts of all earlier stretches.
func (s stretch) amendAccounts(ctx context.Context, tx pgx.Tx) error {
	var updates pgx.Batch
	for e := range s.entries {
		if len(e.Postings) != 1 { // Each of these commands has one if it is booked.
			continue
		}
		switch plain, _ := ledger.Unwrap(e.Command); c := plain.(type) {
		case ledger.Limit:
			updates.Queue(`UPDATE accounts SET credit = $2 WHERE account = $1`, c.Account, c.Credit)
		case ledger.Freeze, ledger.Close:
			after := ledger.Account{}.After(e.Index, machine.Line{}, ledger.Step{Command: c})
			updates.Queue(`UPDATE accounts SET frozen = $2, closed = $3 WHERE account = $1`, e.Postings[0].Account, after.Frozen, after.Closed)
		}
	}
	if updates.Len() == 0 {
		return nil
	}
	return tx.SendBatch(ctx, &updates).Close()
}
