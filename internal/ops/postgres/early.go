package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"tally/client"
)

// earlyBalances adds up the postings from before the switch, for which the log has no balances.
type earlyBalances map[uint64]int64

func loadEarlyBalances(ctx context.Context, tx pgx.Tx) (earlyBalances, error) {
	var account uint64
	var balance int64
	balances := earlyBalances{}
	rows, _ := tx.Query(ctx, `SELECT account, balance FROM balances`) // The rows have the error.
	_, err := pgx.ForEachRow(rows, []any{&account, &balance}, func() error {
		balances[account] = balance
		return nil
	})
	return balances, err
}

func (b earlyBalances) fill(entries []client.PostedEntry) {
	for _, e := range entries {
		for i := range e.Postings {
			if p := &e.Postings[i]; !p.Lined {
				p.Balance = b[p.Account] + p.Amount
				for n := range uint64(p.More) + 1 {
					b[p.Account+n] = p.Balance
				}
			}
		}
	}
}
