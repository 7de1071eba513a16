package ledger_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tally/ledger"
)

func TestWhatPrefetchRemembersChangesNoResult(t *testing.T) {
	t.Parallel()
	random, shown, plain := rand.New(rand.NewPCG(1, 2)), newBankOf(t, 6, nil), newBankOf(t, 6, nil)
	number := func() uint64 { return 97 * random.Uint64N(3000) } // many more than it has places for, and zero too
	for range 200 {
		commands := make([][]byte, random.IntN(200))
		for i := range commands {
			if commands[i] = pay(number(), number(), 1).Encode(); random.IntN(3) == 0 {
				commands[i] = ledger.Open{Account: number(), Issuing: true}.Encode()
			}
		}
		shown.Prefetch(commands)
		for _, c := range commands {
			if got, want := shown.execute(issuer, c), plain.execute(issuer, c); !bytes.Equal(got, want) {
				t.Fatalf("entry %d has the result %x, and %x without Prefetch", plain.step.Index, got, want)
			}
		}
	}
	if !bytes.Equal(stateOf(t, shown), stateOf(t, plain)) {
		t.Error("the states differ")
	}
}

func TestPrefetchAllocatesNothing(t *testing.T) {
	b, commands := newBankOf(t, 6, nil), [][]byte{pay(10, 20, 1).Encode()}
	if n := testing.AllocsPerRun(100, func() { b.Prefetch(commands) }); n > 0 {
		t.Errorf("it makes %v allocations", n)
	}
}
