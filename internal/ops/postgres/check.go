package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"tally/client"
)

// ErrDiffers means that an export's tables are not what the log gives.
var ErrDiffers = errors.New("the tables differ from the log")

// Check compares the tables with the log, up to their position, which it returns. It may run beside an export, and changes nothing.
// It exports again into temporary tables, so the same code makes the rows that it expects, and the server compares them.
func Check(ctx context.Context, config Config) (next uint64, _ error) {
	conn, err := pgx.ConnectConfig(ctx, config.Database)
	if err != nil {
		return 0, err
	}
	db := &database{Config: config, conns: []*pgx.Conn{conn}}
	defer db.close(ctx) // That rolls the transaction back.
	tx, err := conn.BeginTx(ctx, pgx.TxOptions{IsoLevel: pgx.RepeatableRead})
	if err == nil {
		_, err = tx.Exec(ctx, sessionSettings+pgx.Identifier{config.Schema}.Sanitize())
	}
	if err == nil {
		_, err = db.readPosition(ctx, tx, "")
	}
	if err != nil {
		return 0, fmt.Errorf("the schema %q: %w", config.Schema, err)
	}
	// A copy pulls its rows from a second goroutine, which Go forbids if the first is locked to a thread, as the caller's may be.
	var unlocked errgroup.Group
	unlocked.Go(func() error { return db.exportAgain(ctx, tx) })
	if err := unlocked.Wait(); err != nil {
		return 0, err
	}
	var faults []error
	for _, t := range (stretch{}).tables() {
		faults = append(faults, t.compare(ctx, tx, config.Schema))
	}
	return db.next, errors.Join(faults...)
}

// exportAgain relies on the server's look-up of names, which finds a temporary table before the schema's.
func (db *database) exportAgain(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, strings.NewReplacer("CREATE TABLE", "CREATE TEMPORARY TABLE", "CREATE VIEW", "CREATE TEMPORARY VIEW").Replace(schema)); err != nil {
		return err
	}
	end, err := db.Reader.Barrier(ctx)
	if err != nil {
		return err
	} else if db.next > end.MinIndex {
		return fmt.Errorf("%w: their position %d is past its end", ErrDiffers, db.next)
	}
	early := earlyBalances{}
	for batch, err := range db.Reader.Postings(ctx, client.TailQuery{Until: &db.next, Attachments: db.Memos}) {
		if err != nil {
			return err
		}
		early.fill(batch.Entries)
		s := stretch{batches: []client.PostedBatch{batch}}
		for _, t := range s.tables() {
			if err := t.copyTo(ctx, tx, endedTurn()); err != nil {
				return err
			}
		}
		if err := s.amendAccounts(ctx, tx); err != nil {
			return err
		}
		db.Progress(batch.Next, db.next)
	}
	return nil
}

func (t table) compare(ctx context.Context, tx pgx.Tx, schema string) error {
	columns := strings.Join(t.columns, ", ")
	if t.name == "accounts" { // Those are set by later entries.
		columns += ", credit, frozen, closed"
	}
	stored := fmt.Sprintf("SELECT %s FROM %s", columns, pgx.Identifier{schema, t.name}.Sanitize())
	logged := fmt.Sprintf("SELECT %s FROM pg_temp.%s", columns, t.name)
	var count int64
	var first *string
	err := tx.QueryRow(ctx, fmt.Sprintf(`SELECT count(DISTINCT %[3]s), min(%[3]s)::text FROM ((%[1]s EXCEPT ALL %[2]s) UNION ALL (%[2]s EXCEPT ALL %[1]s)) odd`,
		stored, logged, t.columns[0])).Scan(&count, &first)
	if err != nil || first == nil {
		return err
	}
	return fmt.Errorf("%w: %s has changed, missing or added rows for %d values of %s, first for %s", ErrDiffers, t.name, count, t.columns[0], *first)
}
