// Package postgres keeps a ledger's accounts, entries and postings in a PostgreSQL database.
//
// It writes only what package client has proved. Each transaction moves the position on from just where its rows begin,
// so the tables always hold a prefix of the log, with each row once, whoever is killed and whenever.
package postgres

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/internal/base/wait"
)

const (
	// waitingBatches, of about 1 MiB each, is also the most that one transaction takes.
	waitingBatches = 8
	retryAfter     = time.Second
	// patience is how long an export that has an end tries again without getting further.
	patience = time.Minute
)

// Config describes an export.
type Config struct {
	Reader      *client.Reader
	Database    *pgx.ConnConfig
	Schema      string
	Connections int
	// Until is the index to stop before. Nil follows the log.
	Until *uint64
	Memos bool
	// Progress is told of the position at each start and after each commit, and of the log's end if that is known. Calls do not overlap.
	Progress func(next, end uint64)
	// Retrying is told of a failure that may pass.
	Retrying func(error)
}

// Export runs until it has reached its end, or ctx ends. Once it has started, it waits out failures of the database and of the cluster.
func Export(ctx context.Context, config Config) error {
	var moved time.Time
	var reached uint64
	report := config.Progress
	config.Progress = func(next, end uint64) {
		if moved.IsZero() || next != reached {
			moved, reached = time.Now(), next
		}
		report(next, end)
	}
	for {
		err := exportOnce(ctx, config)
		if ctx.Err() != nil || moved.IsZero() || !Passing(err) || config.Until != nil && time.Since(moved) > patience {
			return err
		}
		config.Retrying(err)
		wait.Sleep(ctx, retryAfter)
	}
}

// Passing reports whether the same export may well work later.
func Passing(err error) bool {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		// The classes of connections, of a transaction's state, of rollbacks, of resources and of an operator's doing.
		return slices.Contains([]string{"08", "25", "40", "53", "57"}, refusal.Code[:min(2, len(refusal.Code))]) || refusal.Code == lockNotAvailable
	}
	_, network := errors.AsType[net.Error](err)
	kinds := []error{errBusy, io.EOF, io.ErrUnexpectedEOF, pgconn.ErrConnClosed, client.ErrUnavailable, client.ErrFull}
	return (network || slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })) && !errors.Is(err, client.ErrConflict)
}

// stretch is what one transaction stores.
type stretch struct {
	from    uint64
	batches []client.PostedBatch
}

func (s stretch) last() client.PostedBatch { return s.batches[len(s.batches)-1] }

func exportOnce(ctx context.Context, config Config) error {
	db, err := open(ctx, config)
	defer db.close(ctx)
	if err != nil {
		return err
	}
	config.Progress(db.next, 0)
	tasks, ctx := errgroup.WithContext(ctx)
	batches := make(chan client.PostedBatch, waitingBatches)
	var unread error // It ends the export only once what was read is stored.
	tasks.Go(func() error {
		defer close(batches)
		unread = db.read(ctx, batches)
		return nil
	})
	tasks.Go(func() error {
		db.deal(ctx, tasks, batches)
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	return unread
}

func (db *database) read(ctx context.Context, batches chan<- client.PostedBatch) error {
	for batch, err := range db.Reader.Postings(ctx, client.TailQuery{From: db.next, Until: db.Until, Attachments: db.Memos, ReadIn: db.cluster}) {
		if err != nil {
			return err
		}
		db.early.fill(batch.Entries)
		select {
		case batches <- batch:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// deal gives whatever has been read to the next idle connection. The connections copy rows side by side, and commit in turn.
func (db *database) deal(ctx context.Context, tasks *errgroup.Group, batches <-chan client.PostedBatch) {
	idle, last, from := make(chan *pgx.Conn, len(db.conns)), endedTurn(), db.next
	for _, conn := range db.conns {
		idle <- conn
	}
	for batch := range batches {
		conn, s := <-idle, stretch{from, []client.PostedBatch{batch}}
		for range min(len(batches), waitingBatches-1) {
			s.batches = append(s.batches, <-batches)
		}
		before, own := last, last.next()
		tasks.Go(func() error {
			defer func() { idle <- conn }()
			err := db.store(ctx, conn, s, before, own)
			if err == nil {
				db.Progress(s.last().Next, s.last().End)
				close(own.committed)
			}
			return err
		})
		last, from = own, s.last().Next
	}
}
