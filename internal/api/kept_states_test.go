package api

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/replica"
	"tally/internal/state"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

func TestAStateIsKeptWhileItIsReadHoweverTheLogGrows(t *testing.T) {
	t.Parallel()
	applier, hasher, size := state.NewApplier(ledger.New("admin")), new(state.Hasher), uint64(0)
	apply := func(kind verify.Kind, command []byte) *state.Checkpoint {
		logtest.Must(applier.Apply(size, verify.Entry{Kind: kind, Submitter: "admin", Command: command}, verify.Hash{}))
		size++
		c := logtest.Must(applier.Freeze(size))
		testkit.Must(t, hasher.Hash(c))
		return c
	}
	apply(verify.KindFacts, verify.Amendment{Changes: applier.Facts().Upgrade(2, 1000, verify.Hash{1})}.Append(nil)).Release()
	listed := apply(verify.KindCommand, ledger.Open{Account: 1, Count: 2, Issuing: true}.Encode())
	apply(verify.KindCommand, ledger.Transfer{From: 1, To: 2, Amount: 5}.Encode()).Release()
	synctest.Test(t, func(t *testing.T) {
		var k kept
		k.keep(&replica.Proved{Checkpoint: listed}, func() bool { return true }, func() uint64 { return 100 * heldEntries })
		for range 3 {
			time.Sleep(keptIdle - time.Second)
			again := k.take(listed.Size)
			if again == nil || again.Checkpoint == listed {
				t.Fatalf("it keeps %v, want a copy", again)
			}
			if account := logtest.Must(ledger.Rows(again.CheckedRows()).Account(1)); account.Number != 2 || account.Balance != 0 {
				t.Errorf("the copy has %+v", account)
			}
			again.Release()
		}
		if time.Sleep(keptIdle + time.Second); k.take(listed.Size) != nil {
			t.Error("it keeps a copy that nobody reads")
		}
	})
}
