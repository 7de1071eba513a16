package bulk

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// accountQueries are asked at a time.
const accountQueries = 32

// CheckSplitAccounts refuses a row such as 7000,1000,101,500 if it could also be meant for an open account 101,500.
// [Job.Run] does that too. It needs no batch.
func (j *Job) CheckSplitAccounts(ctx context.Context) (err error) {
	if len(j.File.SplitAccounts()) == 0 {
		return nil
	}
	if j.fresh, err = j.passBarrier(ctx); err != nil {
		return err
	}
	asking, during := errgroup.WithContext(ctx)
	asking.SetLimit(accountQueries)
	for _, split := range j.File.SplitAccounts() {
		asking.Go(func() error {
			_, err := j.ask(during, ledger.AccountQuery(split.Account))
			if split.Debited() && errors.Is(err, client.ErrDenied) { // Another's account is no payer without a mandate.
				_, err = j.ask(during, ledger.MandateQuery(split.Account, verify.Owner(j.Cluster.Name())))
			}
			switch {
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
