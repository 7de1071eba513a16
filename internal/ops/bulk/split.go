package bulk

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
)

// accountQueries are asked at a time.
const accountQueries = 32

// checkSplitAccounts refuses a row such as 7000,1000,101,500 if it could also be meant for an open account 101,500.
func (j *Job) checkSplitAccounts(ctx context.Context) error {
	asking, during := errgroup.WithContext(ctx)
	asking.SetLimit(accountQueries)
	for _, split := range j.File.SplitAccounts() {
		asking.Go(func() error {
			switch _, err := j.ask(during, ledger.AccountQuery(split.Account)); {
			case errors.Is(err, client.ErrNotFound):
				return nil
			case err != nil && !errors.Is(err, client.ErrDenied):
				return fmt.Errorf("ask whether account %d is open: %w", split.Account, err)
			}
			return fmt.Errorf("%s %w", j.File.Name, split.Doubt())
		})
	}
	return asking.Wait()
}
