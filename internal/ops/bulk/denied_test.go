package bulk

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tally/client"
	"tally/ledger"
	"tally/machine"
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
	done(client.Receipt{Result: o.ledger.Deny(new(machine.Step), user, c.Data)}, nil)
	return nil
}

func TestARunGoesOnAfterALineThatTheLedgerNeverGot(t *testing.T) {
	t.Parallel()
	for nth := 1; nth <= 3; nth++ {
		w := newWorld(t, newest)
		w.want(through(&inDoubt{world: w, nth: nth}, w.job("may", "1,2,1 1,2,2")), "ok, 2 booked, 0 before, 0 refused")
		w.wantPaid(2, 3)
	}
}

func TestALineThatItsOwnRefusalDisplacesStopsNoLaterOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, newest)
	w.idsBehind = 20 * time.Second
	rows := ""
	for i := range 2 * maxStandstills {
		rows += fmt.Sprintf("2,3,1,INV-%d ", i)
	}
	w.want(w.job("may", rows), "ok, 0 booked, 0 before, 10 refused", ledger.Overdraft.String())
	w.must(pay(1, 2, 100))
	w.want(w.job("may", rows+"2,4,5"), "ok, 1 booked, 0 before, 10 refused", ledger.Displaced.String())
	w.pass(w.idsBehind)
	w.want(w.job("may", rows+"2,4,5"), "ok, 11 booked, 0 before, 0 refused")
	w.wantPaid(3, 10)
	w.wantPaid(4, 5)
}
