package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"tally/ledger"
)

// try sends a command of ann's under an id that is so many milliseconds ahead of the log.
func (b *bank) try(code ledger.Code, ahead int64, c ledger.Command) {
	b.t.Helper()
	b.step.IDTime = b.step.Time + ahead
	b.want(code, "ann", c)
}

func TestARefusalUnderAReferenceEndsItsEarlierTries(t *testing.T) {
	t.Parallel()
	for _, clock := range []int64{-5000, 0, 5000} {
		b, bill := newBank(t, nil), ref("R", pay(10, 20, 150))
		b.try(ledger.Overdraft, clock, bill)
		b.want(ledger.OK, issuer, pay(1, 10, 100))
		b = b.restored()
		b.try(ledger.Displaced, -9000, bill)
		b.try(ledger.Displaced, max(clock, 0)-1, bill)
		b.try(ledger.OK, -9000, ref("other", pay(10, 20, 1)))
		b.try(ledger.OK, max(clock, 0)+1, bill)
		b.try(ledger.Duplicate, -9000, bill)
	}
	b, bill := newBankOf(t, 4, nil), ref("R", pay(10, 20, 150))
	b.try(ledger.Overdraft, 0, bill)
	b.want(ledger.OK, issuer, pay(1, 10, 100))
	b.try(ledger.OK, -1, bill)
}

func TestARefusalThatIsDroppedStillEndsItsEarlierTries(t *testing.T) {
	t.Parallel()
	for later, pause := range map[int]time.Duration{1 << 17: time.Second, 1: 25 * time.Hour} {
		b := newBank(t, nil)
		b.try(ledger.Overdraft, 0, ref("R", pay(10, 20, 150)))
		b.pass(pause)
		for i := range later {
			b.try(ledger.Overdraft, 0, ref(fmt.Sprint("S", i), pay(10, 20, 150)))
		}
		b = b.restored()
		b.try(ledger.Displaced, -pause.Milliseconds(), ref("R", pay(10, 20, 1)))
		b.try(ledger.Displaced, -pause.Milliseconds(), ref("other", pay(10, 20, 1)))
		b.try(ledger.OK, -1, ref("R", pay(10, 20, 1)))
	}
}

func TestALineThatOverlapsEndsTheEarlierTriesOfItsReference(t *testing.T) {
	t.Parallel()
	b, bill := newBank(t, nil), ref("R", pay(10, 20, 5))
	b.try(ledger.OK, 0, pay(10, 20, 5))
	b.start(ledger.OK, "may", 0, bill).send(ledger.Overlap, bill)
	b.try(ledger.Displaced, -1, bill)
}
