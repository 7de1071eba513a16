package ledger_test

import (
	"testing"

	"tally/ledger"
)

func TestADenialEndsTheEarlierTriesOfItsReferenceAndSpendsNothing(t *testing.T) {
	t.Parallel()
	bill := ref("R", pay(10, 20, 5))
	for _, denied := range []ledger.Command{bill, ledger.RunLine{Run: 1, Turn: 1, Command: bill}} {
		b := newBank(t, nil)
		b.step.IDTime, b.step.Lines = b.step.Time, nil
		if result := b.Deny(&b.step, "ann", denied.Encode()); !ledger.IsDenial(result) || len(b.step.Lines) > 0 {
			t.Fatalf("a denial gives %x and %d lines", result, len(b.step.Lines))
		}
		b = b.restored()
		b.try(ledger.Displaced, -1, bill)
		b.try(ledger.OK, -1, ref("other", pay(10, 20, 1)))
		b.try(ledger.OK, 1, bill)
		b.Deny(&b.step, "ann", denied.Encode())
		b.try(ledger.Duplicate, -1, bill)
	}
}

func TestACommandThatIsRefusedBeforeItIsJudgedEndsTheEarlierTriesOfItsReference(t *testing.T) {
	t.Parallel()
	bill, invalid := ref("R", pay(10, 20, 5)), ref("R", pay(10, 20, 0))
	for _, refuse := range []func(*bank){
		func(b *bank) { b.want(ledger.Invalid, "ann", invalid) },
		func(b *bank) { b.start(ledger.OK, "may", 0, invalid).send(ledger.Invalid, invalid) },
		func(b *bank) { b.want(ledger.Denied, "ann", ledger.FileLine{Round: 1, Number: 1, Command: bill}) },
	} {
		b := newBank(t, nil)
		b.step.IDTime = b.step.Time
		refuse(b)
		b.try(ledger.Displaced, -1, bill)
		b.try(ledger.OK, 1, bill)
	}
}

func TestALineThatDoesNotGetItsTurnEndsNoTry(t *testing.T) {
	t.Parallel()
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b, bill := newBank(t, nil), ref("R", pay(10, 20, 5))
		b.try(ledger.Displaced, 0, ledger.RunLine{Run: 1, Turn: 1, Command: bill})
		b.try(ledger.OK, 0, ledger.BeginRun{Batch: "may", Run: 1, Lines: 2, Compared: b.step.Index})
		b.try(ledger.OutOfTurn, 0, ledger.RunLine{Run: 1, Turn: 2, Command: bill})
		b.try(ledger.OK, -1, ledger.RunLine{Run: 1, Turn: 1, Command: bill})
	})
}
