package state_test

import (
	"flag"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"tally/internal/base/tuning"
	"tally/internal/state"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
)

var accounts = flag.Uint64("accounts", 10_000_000, "for BenchmarkAccounts")

// BenchmarkAccounts is one node's memory, and its work for each second of 40,000 transfers between uniformly drawn accounts.
func BenchmarkAccounts(b *testing.B) {
	tuning.Start(b.Context(), tuning.Voter, 1<<40)
	for _, c := range []struct {
		name   string
		atOnce uint32
		number func(i uint64) uint64
	}{
		{"consecutive", ledger.MaxOpen, func(i uint64) uint64 { return i }},
		{"check digits", 1, func(i uint64) uint64 { return i%400<<40 + i/400*100 + i%97 }}, // of 400 branches, which open in turn
		{"random", 1, func(i uint64) uint64 { return rand.NewPCG(i, i).Uint64() }},
	} {
		b.Run(c.name, func(b *testing.B) {
			l, step, facts := ledger.New(logtest.Issuer), machine.Step{}, switched().Facts()
			l.Begin(machine.Terms{Version: l.Version(), Previous: 1})
			execute := func(command []byte) {
				step.Index, step.Lines = step.Index+1, step.Lines[:0]
				l.Execute(&step, logtest.Issuer, command)
			}
			for i := uint64(0); i < *accounts; i += uint64(c.atOnce) {
				execute(ledger.Open{Account: c.number(i), Count: c.atOnce, Issuing: true}.Encode())
			}
			var hasher state.Hasher
			checkpoint := func() *state.Checkpoint {
				frozen := &state.Checkpoint{Facts: facts, Snapshot: l.Snapshot()}
				frozen.Snapshot.Digests()
				testkit.Must(b, hasher.Hash(frozen))
				return frozen
			}
			held, commands := checkpoint(), make([][]byte, 40_000)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			each := float64(memory.HeapAlloc) / float64(l.Accounts())
			var applying, hashing time.Duration
			for b.Loop() {
				for i := range commands {
					commands[i] = ledger.Transfer{From: c.number(rand.Uint64N(*accounts)), To: c.number(rand.Uint64N(*accounts)), Amount: 1}.Encode()
				}
				began := time.Now()
				for some := range slices.Chunk(commands, 32) {
					l.Prefetch(some)
					for _, command := range some {
						execute(command)
					}
				}
				applying, began = applying+time.Since(began), time.Now()
				next := checkpoint()
				held.Snapshot.Release()
				held, hashing = next, hashing+time.Since(began)
			}
			runtime.ReadMemStats(&memory)
			b.ReportMetric(each, "B/account")
			b.ReportMetric(float64(memory.Sys)/1e9, "GB-at-most")
			b.ReportMetric(applying.Seconds()*1000/float64(b.N), "ms-applying")
			b.ReportMetric(hashing.Seconds()*1000/float64(b.N), "ms-hashing")
			if *accounts <= 100_000_000 { // A second copy must fit.
				began := time.Now()
				testkit.Must(b, ledger.New(logtest.Issuer).Restore(io.NewSectionReader(held.Snapshot, 0, held.Snapshot.Size())))
				b.ReportMetric(time.Since(began).Seconds(), "s-restoring")
			}
		})
	}
}
