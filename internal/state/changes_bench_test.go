package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tally/internal/state"
	"tally/internal/testing/kit/cells"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

// BenchmarkChanges applies a second of commands that each write two of a million rows, and hashes them every 32 ms.
func BenchmarkChanges(b *testing.B) {
	const rows, blocks = 1_000_000, 1000 / 32
	for _, c := range []struct {
		rate   int
		skewed bool
	}{{40_000, true}, {40_000, false}, {450_000, true}, {450_000, false}} {
		random := rand.New(rand.NewPCG(1, 2))
		zipf := rand.NewZipf(random, 1.1, 1, rows-1)
		write := func() cells.Write {
			if c.skewed {
				return cells.Write{Slot: machine.Slot(zipf.Uint64() * 7919 % rows), Value: 1}
			}
			return cells.Write{Slot: machine.Slot(random.IntN(rows)), Value: 1}
		}
		entries := make([]verify.Entry, c.rate)
		for i := range entries {
			entries[i] = verify.Entry{Kind: verify.KindCommand, Command: cells.Command(write(), write())}
		}
		for _, noted := range []bool{false, true} {
			b.Run(fmt.Sprintf("rate=%d/skewed=%v/noted=%v", c.rate, c.skewed, noted), func(b *testing.B) {
				a, changes, size := state.NewApplier(cells.New()), new(state.Changes), uint64(0)
				if noted {
					changes = a.NoteChanges()
				}
				apply := func(e verify.Entry) {
					logtest.Must(a.Apply(size, e, verify.Hash{}))
					size++
				}
				apply(cells.Switch())
				apply(verify.Entry{Kind: verify.KindCommand, Command: cells.Command(cells.Write{Slot: rows})})
				var applying, hashing time.Duration
				for b.Loop() {
					changes.Forget(size)
					apply(verify.Entry{Kind: verify.KindCheckpoint})
					for block := range blocks {
						began := time.Now()
						for _, e := range entries[block*c.rate/blocks : (block+1)*c.rate/blocks] {
							apply(e)
						}
						changes.Share(size)
						applied := time.Now()
						changes.At(size, 0)
						applying, hashing = applying+applied.Sub(began), hashing+time.Since(applied)
					}
				}
				b.ReportMetric(float64(applying)/float64(b.N*c.rate), "applying-ns/command")
				b.ReportMetric(float64(hashing)/float64(b.N*c.rate), "hashing-ns/command")
			})
		}
	}
}
