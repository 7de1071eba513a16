package bulk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tally/client"
	"tally/ledger"
)

// deniedOnce has the log deny the second command before the ledger sees it, as it does for a key that has just been revoked.
type deniedOnce struct {
	*world
	sent int
}

func (d *deniedOnce) SubmitAsync(ctx context.Context, c client.Command, done func(client.Receipt, error)) error {
	time.Sleep(time.Second)
	if d.sent++; d.sent == 2 {
		d.receipts.Store(c.ID, client.Receipt{Result: ledger.Result{Code: ledger.Denied}.Encode()})
	}
	return d.world.SubmitAsync(ctx, c, done)
}

func TestALineThatIsDeniedBeforeItsTurnIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, newest)
		w.want(through(&deniedOnce{world: w}, w.job("may", "1,2,1 1,2,2 1,2,4")), "ok, 3 booked")
		w.wantPaid(2, 7)
	})
}
