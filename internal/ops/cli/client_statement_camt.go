package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tally/client"
	"tally/internal/ops/bulkfile"
	"tally/internal/ops/camt"
)

// writeCamt writes nothing until the whole statement is proved.
func (a *app) writeCamt(ctx context.Context, r *client.Reader, query client.StatementQuery, fresh client.Freshness, out io.Writer, ibans *bulkfile.IBANs) (summary client.StatementSummary, _ error) {
	asking, cancel := a.deadline(ctx)
	defer cancel()
	asset, at, err := r.AssetOf(asking, query.Account, fresh)
	if err != nil {
		return summary, fmt.Errorf("read the asset of account %d: %w", query.Account, err)
	}
	statement, err := camt.New(query.Account, asset, ibans.Of)
	if err != nil {
		return summary, err
	}
	defer statement.Close()
	endsNow, added := query.Until == nil && fresh.Barrier && !at.LogTime.IsZero() && query.Since.Time.Before(at.LogTime), false
	if endsNow {
		query.Until = &client.Point{Time: at.LogTime.Add(time.Millisecond)} // Only an end that is a time is proved to be one.
	}
	add := func(m client.Movement) error {
		added = true
		return statement.Add(m, summarizeMovement(m), statementMemo(m))
	}
	summary, err = a.readStatement(ctx, r, query, fresh, add)
	if endsNow && !added && errors.Is(err, client.ErrUnavailable) { // After wrong clocks, no entry may be dated that late for hours.
		query.Until = nil
		if summary, err = a.readStatement(ctx, r, query, fresh, add); err == nil {
			fmt.Fprintln(a.stderr, "The statement claims no period, since no node could prove the time of its end.")
		}
	}
	if err != nil {
		return summary, err
	}
	// This machine's clock would claim payments that were booked while the statement was read, or that a stale node lacks.
	var reached time.Time
	if query.Until == nil && summary.Until >= at.Index {
		reached = at.LogTime
	}
	return summary, statement.Finish(out, r.Trust().History().Cluster(), summary, reached, time.Now())
}
