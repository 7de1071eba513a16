package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"tally/client"
	"tally/internal/ops/postgres"
)

// endFlag is a pointFlag that may also be "now".
type endFlag struct {
	pointFlag
	now bool
}

func (f *endFlag) Set(text string) error {
	if f.now = text == "now"; f.now {
		return nil
	}
	if err := f.pointFlag.Set(text); err != nil {
		return fmt.Errorf("%w, or now", err)
	}
	return nil
}

// index is nil if the flag was not given.
func (f *endFlag) index(ctx context.Context, r *client.Reader) (index *uint64, err error) {
	var end client.Freshness
	switch {
	case f.now:
		end, err = r.Barrier(ctx)
	case f.point != nil:
		end.MinIndex, err = r.IndexOf(ctx, *f.point)
	default:
		return index, nil
	}
	return &end.MinIndex, err
}

func (a *app) exportCommand() *cobra.Command {
	const longestName, mostConnections = 63, 32
	var f readFlags
	var config postgres.Config
	var until endFlag
	var noMemos, check bool
	command := &cobra.Command{
		Use:   "postgres URL",
		Short: "Keep accounts, entries and postings in PostgreSQL",
		Long: `Copy all that your credential may read into PostgreSQL, verifying it, and then follow the log.
It makes its tables itself. Run it again at any time: it carries on where the database ends, and stores each row once.
Keep the password in PGPASSWORD or ~/.pgpass, where other users cannot see it.`,
		Example: `  tally export postgres postgres://auditor@db.example/audit
  tally export postgres postgres://auditor@db.example/audit --until now`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			switch config.Database, err = postgres.ParseURL(args[0]); {
			case args[0] == "":
				return usageError("the URL is empty; give one such as postgres://user@host/database")
			case err != nil:
				return usageError("%v", err)
			case config.Schema == "" || len(config.Schema) > longestName:
				return usageError("--schema must have 1 to %d bytes", longestName)
			case config.Schema == "$user":
				return usageError("--schema cannot be $user, which PostgreSQL takes for the user's name; give that name")
			case config.Connections < 1 || config.Connections > mostConnections:
				return usageError("--connections must be from 1 to %d", mostConnections)
			}
			config.Database.ConnectTimeout = cmp.Or(config.Database.ConnectTimeout, a.timeout)
			return a.withReader(f.node, func(r *client.Reader) error {
				asking, cancel := a.deadline(command.Context())
				defer cancel()
				if config.Until, err = until.index(asking, r); err != nil {
					return err
				}
				config.Reader, config.Memos = r, !noMemos
				if check {
					return a.checkPostgres(command.Context(), config)
				}
				return a.exportPostgres(command.Context(), config)
			})
		},
	}
	f.addNode(command)
	flags := command.Flags()
	flags.Var(&until, "until", "stop before this index, date or time, or now (default never)")
	flags.StringVar(&config.Schema, "schema", "tally", "the `name` of the schema that has the tables")
	flags.IntVar(&config.Connections, "connections", 4, "how many connections write side by side")
	// With memos of 1 KB this saves 1 KB a command, on the line and on the disk (journal/audit-queries.md).
	// It is off because those memos are never added later. Turn it on where no query needs them.
	flags.BoolVar(&noMemos, "no-memos", false, "leave out the memos")
	flags.BoolVar(&check, "check", false, "store nothing, and compare the tables with the log; it needs temporary room for a second copy")
	command.MarkFlagsMutuallyExclusive("check", "until")
	return parent("export", "Copy the ledger into a database", command)
}

func (a *app) checkPostgres(ctx context.Context, config postgres.Config) error {
	bar := a.progress("comparing entries", -1, false)
	config.Progress = func(next, _ uint64) { _ = bar.Set64(int64(next)) }
	next, err := postgres.Check(ctx, config)
	switch _ = bar.Finish(); {
	case errors.Is(err, postgres.ErrDiffers):
		return withExit(exitUnhealthy, err)
	case err != nil && postgres.Passing(err) && !errors.Is(err, client.ErrUnverified):
		return withExit(exitUnavailable, err)
	case err != nil:
		return err
	}
	return a.print(map[string]any{"schema": config.Schema, "next": next}, func(w io.Writer) {
		fmt.Fprintf(w, "The schema %s has exactly what the log gives for its first %d entries.\n", plain(config.Schema), next)
	})
}

func (a *app) exportPostgres(ctx context.Context, config postgres.Config) error {
	var reached uint64
	var started bool
	progress, warnings := rate.Sometimes{Interval: 5 * time.Second}, rate.Sometimes{Interval: 30 * time.Second}
	say := func(fields map[string]any, format string, args ...any) {
		if a.json {
			_ = jsonEncoder(a.stderr).Encode(fields)
		} else {
			fmt.Fprintln(a.stderr, plainLines(fmt.Sprintf(format, args...)))
		}
	}
	config.Progress = func(next, end uint64) {
		switch {
		case started && next == reached:
		case end == 0:
			say(map[string]any{"next": next}, "The database has the first %d entries.", next)
		default:
			end = *cmp.Or(config.Until, &end)
			progress.Do(func() { say(map[string]any{"next": next, "end": end}, "Exported %d of %d entries.", next, end) })
		}
		started, reached = true, next
	}
	config.Retrying = func(err error) {
		warnings.Do(func() { say(map[string]any{"retrying": err.Error()}, "Trying again after: %v", err) })
	}
	switch err := postgres.Export(ctx, config); {
	case ctx.Err() != nil && config.Until != nil && reached < *config.Until:
		return withExit(exitUnavailable, fmt.Errorf("stopped before index %d was reached; the same command carries on", *config.Until))
	case ctx.Err() != nil: // Being interrupted is how an export with no end ends.
	case postgres.Passing(err) && !errors.Is(err, client.ErrUnverified):
		return withExit(exitUnavailable, err)
	case err != nil:
		return err
	}
	return a.print(map[string]any{"schema": config.Schema, "next": reached}, func(w io.Writer) {
		fmt.Fprintf(w, "The schema %s has all that you may read of the first %d entries.\n", plain(config.Schema), reached)
	})
}
