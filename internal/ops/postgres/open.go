package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tally/verify"
)

const schemaVersion = 1

//go:embed schema.sql
var schema string

// The server must notice an export whose host has vanished, since its lock and its rows would hold up the next.
const sessionSettings = `SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3; SET client_encoding = 'UTF8';
	SET default_transaction_isolation = 'read committed'; SET search_path = `

const lockNotAvailable = "55P03"

var errBusy = errors.New("another export is writing to it")

// database is one session of an export, with the position that it found.
type database struct {
	Config
	conns   []*pgx.Conn
	cluster verify.ClusterID
	next    uint64
	early   earlyBalances
}

// open returns what must be closed, even with an error.
func open(ctx context.Context, config Config) (*database, error) {
	db := &database{Config: config}
	for range config.Connections {
		conn, err := pgx.ConnectConfig(ctx, config.Database)
		if err == nil {
			db.conns = append(db.conns, conn)
			_, err = conn.Exec(ctx, sessionSettings+pgx.Identifier{config.Schema}.Sanitize())
		}
		if err != nil {
			return db, err
		}
	}
	if err := pgx.BeginFunc(ctx, db.conns[0], func(tx pgx.Tx) error { return db.adopt(ctx, tx) }); err != nil {
		return db, fmt.Errorf("the schema %q: %w", config.Schema, err)
	}
	return db, nil
}

func (db *database) close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	for _, conn := range db.conns {
		_ = conn.Close(ctx) // The server drops whatever is not committed.
	}
}

func (db *database) adopt(ctx context.Context, tx pgx.Tx) error {
	if encoding := tx.Conn().PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" && encoding != "SQL_ASCII" {
		return fmt.Errorf("the database's encoding is %s, which cannot hold every memo; create one with ENCODING 'UTF8'", encoding)
	}
	// The server may take a moment to end the session of an export that was killed.
	_, err := tx.Exec(ctx, `SET LOCAL lock_timeout = '5s'`)
	if err == nil {
		_, err = tx.Exec(ctx, `SELECT pg_advisory_lock(hashtext('tally export'), hashtext($1))`, db.Schema)
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == lockNotAvailable {
		return errBusy
	} else if err != nil {
		return err
	}
	if err := db.create(ctx, tx); err != nil {
		return err
	}
	return db.resume(ctx, tx)
}

// create asks for no privilege that it can do without.
func (db *database) create(ctx context.Context, tx pgx.Tx) error {
	var hasSchema, hasTables bool
	err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1), to_regclass('export_position') IS NOT NULL`, db.Schema).Scan(&hasSchema, &hasTables)
	if err != nil || hasTables {
		return err
	}
	script := schema
	if !hasSchema {
		script = "CREATE SCHEMA " + pgx.Identifier{db.Schema}.Sanitize() + ";\n" + schema
	}
	if _, err = tx.Exec(ctx, script); err == nil {
		_, err = tx.Exec(ctx, `INSERT INTO export_position (version, cluster, owner, next_entry) VALUES ($1, $2, $3, 0)`, schemaVersion, db.source(), db.Reader.Scope())
	}
	return err
}

func (db *database) source() string { return db.Reader.Trust().History().Cluster().String() }

func (db *database) resume(ctx context.Context, tx pgx.Tx) error {
	timed, err := db.readPosition(ctx, tx, " FOR UPDATE")
	if err == nil && !timed {
		db.early, err = loadEarlyBalances(ctx, tx)
	}
	return err
}

// readPosition refuses tables of another log or scope. timed says that they have passed the switch.
func (db *database) readPosition(ctx context.Context, tx pgx.Tx, locking string) (timed bool, _ error) {
	var version int
	var cluster, owner string
	err := tx.QueryRow(ctx, `SELECT version, cluster, owner, next_entry, log_time IS NOT NULL FROM export_position`+locking).Scan(&version, &cluster, &owner, &db.next, &timed)
	if err == nil {
		err = db.cluster.UnmarshalText([]byte(cluster))
	}
	const elsewhere = "; give another database or --schema"
	switch shared, related := db.Reader.Trust().History().SharedWith(db.cluster); {
	case err != nil:
		return false, fmt.Errorf("read export_position: %w", err)
	case version != schemaVersion:
		return false, fmt.Errorf("its tables have version %d, and this build writes version %d", version, schemaVersion)
	case !related:
		return false, fmt.Errorf("it holds the log of another cluster, %v"+elsewhere, cluster)
	case db.next > shared:
		return false, fmt.Errorf("it holds %d entries of cluster %v, and this successor has inherited only %d"+elsewhere, db.next, cluster, shared)
	case owner != db.Reader.Scope():
		return false, fmt.Errorf("it holds %s, and this credential reads %s"+elsewhere, describeScope(owner), describeScope(db.Reader.Scope()))
	}
	return timed, nil
}

func describeScope(owner string) string {
	if owner == "" {
		return "all accounts"
	}
	return fmt.Sprintf("the accounts of %q", owner)
}
