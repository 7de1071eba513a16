package hashing_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tally/internal/base/manysha"
	"tally/internal/hashing"
	"tally/verify"
)

func seeded(f *testing.F, check func(t *testing.T, random *rand.Rand, bytes func(bits int) []byte)) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		check(t, random, func(bits int) []byte {
			b := make([]byte, random.IntN(1<<random.IntN(bits+1)))
			for i := range b {
				b[i] = byte(random.Uint32())
			}
			return b
		})
	})
}

func FuzzARunHashesAsItsEntriesDoOneByOne(f *testing.F) {
	seeded(f, func(t *testing.T, random *rand.Rand, bytes func(int) []byte) {
		var want verify.Frontier
		for range bytes(9) {
			want.Push(verify.Hash{})
		}
		got, raw := want.Clone(), []byte(nil)
		for range bytes(9) {
			e := verify.Entry{Kind: verify.KindCommand, Submitter: string(bytes(6)), Command: bytes(12), Attachment: bytes(13)}
			if random.IntN(5) == 0 {
				e = e.Thin()
			}
			raw = e.Append(raw)
			want.Push(e.Leaf())
		}
		run, err := hashing.ParseRun(raw)
		if got.PushRun(hashing.At(run, got.Size())); err != nil || got.Root() != want.Root() {
			t.Fatalf("the roots differ: %v", err)
		}
	})
}

func FuzzOutcomesHashAsTheyDoOneByOne(f *testing.F) {
	seeded(f, func(t *testing.T, random *rand.Rand, bytes func(int) []byte) {
		var stored [][]byte
		var want []verify.Hash
		for i := range bytes(9) {
			o := verify.Outcome{Result: bytes(12), Stamped: random.IntN(8) > 0, Time: random.Int64(), Seed: verify.Salt{byte(random.IntN(4))}}
			for n := range bytes(random.IntN(12)) {
				o.Lines = append(o.Lines, verify.Line{Account: uint64(n), More: random.Uint32(), Change: -random.Int64(), Balance: random.Int64()})
			}
			if stored = append(stored, o.Append(nil)); random.IntN(10) == 0 {
				stored[i] = stored[i][:random.IntN(len(stored[i])+1)]
			}
			want = append(want, verify.OutcomeLeaf(stored[i]))
		}
		h, got := manysha.Get(), make([]verify.Hash, len(stored))
		defer h.Done()
		if verify.OutcomeLeaves(h, got, func(i int) []byte { return stored[i] }); !slices.Equal(got, want) {
			t.Fatal("the leaves differ")
		}
	})
}

// BenchmarkParseRun hashes runs of 320 entries of 1 KB. Of 500 runs, none is still in the cache when its turn comes again.
func BenchmarkParseRun(b *testing.B) {
	raw := slices.Repeat(verify.Entry{Kind: verify.KindCommand, Command: make([]byte, 30), Attachment: make([]byte, 950)}.Append(nil), 320)
	for _, runs := range []int{1, 500} {
		all := slices.Repeat(raw, runs)
		for i, parse := range []func([]byte) (verify.Run, error){verify.ParseRun, hashing.ParseRun} {
			b.Run(fmt.Sprintf("runs=%d/lanes=%v", runs, i == 1), func(b *testing.B) {
				for n := 0; b.Loop(); n++ {
					if _, err := parse(all[n%runs*len(raw):][:len(raw)]); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*320), "ns/op")
			})
		}
	}
}
