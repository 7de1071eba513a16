package bulk

import (
	"context"
	"testing"
	"testing/synctest"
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
	done(client.Receipt{Result: o.ledger.Deny(new(machine.Step), user, c.Data), Certificate: new(verify.Certificate)}, nil)
	return nil
}

// slowHost has a clock that is behind the log's, and its second line is denied.
type slowHost struct {
	*world
	behind time.Duration
	sent   int
}

func (h *slowHost) SubmitAsync(ctx context.Context, c client.Command, done func(client.Receipt, error)) error {
	h.pass(time.Now().Add(h.behind).Sub(h.now))
	h.idsBehind = h.now.Add(time.Millisecond).Sub(time.UnixMilli(c.ID.Time()))
	if h.sent++; h.sent != 3 {
		return h.world.SubmitAsync(ctx, c, done)
	}
	step := machine.Step{Index: uint64(len(h.log)), Time: h.now.UnixMilli(), IDTime: c.ID.Time()}
	h.log = append(h.log, c.Data)
	done(client.Receipt{Result: h.ledger.Deny(&step, user, c.Data), Certificate: &verify.Certificate{Tail: verify.Tail{Time: step.Time}}}, nil)
	return nil
}

func TestADeniedLineIsPaidByTheSameRunOnASlowClock(t *testing.T) {
	t.Parallel()
	for _, behind := range []time.Duration{time.Second, 20 * time.Second, 3 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, newest)
			time.Sleep(time.Until(w.now))
			w.want(through(&slowHost{world: w, behind: behind}, w.job("may", "1,2,1,A 1,2,2,B 1,2,4,C")), "ok, 3 booked, 0 before, 0 refused")
			w.wantPaid(2, 7)
		})
	}
}

func TestARunGoesOnAfterALineThatTheLedgerNeverGot(t *testing.T) {
	t.Parallel()
	for nth := 1; nth <= 3; nth++ {
		w := newWorld(t, newest)
		w.want(through(&inDoubt{world: w, nth: nth}, w.job("may", "1,2,1,A 1,2,2,B")), "ok, 2 booked, 0 before, 0 refused")
		w.wantPaid(2, 3)
	}
}

func TestARefusedLineIsPaidByTheNextRunOnASlowClock(t *testing.T) {
	w := start(t)
	w.idsBehind = 20 * time.Second
	rows := numbered("2,3,1", 2*maxStandstills)
	w.want(w.job("may", rows), "ok, 0 booked, 0 before, 10 refused", ledger.Overdraft.String())
	w.must(pay(1, 2, 100))
	w.want(w.job("may", rows), "ok, 10 booked, 0 before, 0 refused")
	w.wantPaid(3, 10)
}
