package verify_test

import (
	"math/rand/v2"
	"testing"

	"tally/verify"
)

func TestOutcomesHashTogetherAsTheyDoAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 200 {
		outcomes := make([][]byte, count)
		for i := range outcomes {
			o := verify.Outcome{Result: make([]byte, random.IntN(3)*random.IntN(99)), Stamped: random.IntN(5) > 0, Time: random.Int64(), Seed: verify.Salt{byte(random.IntN(4))}}
			for n := range o.Result {
				o.Result[n] = byte(random.Uint32())
			}
			for range random.IntN(4) * random.IntN(7) {
				o.Lines = append(o.Lines, verify.Line{Account: random.Uint64(), Change: random.Int64(), Held: -1})
			}
			outcomes[i] = o.Append(nil)
			if random.IntN(20) == 0 {
				outcomes[i] = outcomes[i][:len(outcomes[i])/2]
			}
		}
		leaves := make([]verify.Hash, count)
		verify.OutcomeLeaves(leaves, outcomes)
		for i, outcome := range outcomes {
			if leaves[i] != verify.OutcomeLeaf(outcome) {
				t.Fatalf("outcome %d of %d, %x, has the leaf %v", i, count, outcome, leaves[i])
			}
		}
	}
}

func BenchmarkOutcomeLeaves(b *testing.B) {
	outcomes, leaves := make([][]byte, 48), make([]verify.Hash, 48)
	for i := range outcomes {
		outcomes[i] = verify.Outcome{Result: make([]byte, 17), Stamped: true, Seed: verify.Salt{1}, Lines: make([]verify.Line, 2)}.Append(nil)
	}
	b.Run("singly", func(b *testing.B) {
		for b.Loop() {
			for i, outcome := range outcomes {
				leaves[i] = verify.OutcomeLeaf(outcome)
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			verify.OutcomeLeaves(leaves, outcomes)
		}
	})
}
