package bulk

import (
	"context"
	"testing"

	"tally/client"
	"tally/verify"
)

// inDoubt has its nth command in flight as another key of its name is revoked.
type inDoubt struct {
	*world
	nth    int
	denied verify.ID
}

func (o *inDoubt) SubmitAsync(ctx context.Context, c client.Command, done func(client.Receipt, error)) error {
	if o.nth--; o.nth == 0 {
		o.denied = c.ID
	} else if o.nth < -100 {
		return client.ErrUnavailable
	}
	if c.ID != o.denied {
		return o.world.SubmitAsync(ctx, c, done)
	}
	done(client.Receipt{Result: o.ledger.Denial()}, nil)
	return nil
}

func TestARunGoesOnAfterALineThatTheLedgerNeverGot(t *testing.T) {
	t.Parallel()
	for nth := 2; nth <= 3; nth++ {
		w := newWorld(t, newest)
		w.want(through(&inDoubt{world: w, nth: nth}, w.job("may", "1,2,1 1,2,2")), "ok, 2 booked, 0 before, 0 refused")
		w.wantPaid(2, 3)
	}
}
