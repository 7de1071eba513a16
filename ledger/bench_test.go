package ledger_test

import (
	"flag"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"tally/ledger"
	"tally/machine"
)

var accounts = flag.Uint64("accounts", 10_000_000, "the number of accounts in the benchmarks")

func funded(b *testing.B) *ledger.Ledger {
	l := ledger.New(issuer)
	apply(b, l, 0, issuer, ledger.Open{Issuing: true})
	for first := uint64(1); first <= *accounts; first += ledger.MaxOpen {
		apply(b, l, 1, issuer, ledger.Open{Account: first, Count: uint32(min(ledger.MaxOpen, *accounts+1-first)), Owner: "ann", Amount: 1e9})
	}
	return l
}

// skewed draws accounts by Zipf's law, with the popular ones scattered: the worst case for pages.
func skewed() func() uint64 {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, *accounts-1)
	return func() uint64 { return 1 + zipf.Uint64()*2654435761%*accounts }
}

func transfers(n int) [][]byte {
	next, commands := skewed(), make([][]byte, n)
	for i := range commands {
		commands[i] = ledger.Transfer{From: next(), To: next(), Amount: 1}.Encode()
	}
	return commands
}

func BenchmarkOpen(b *testing.B) {
	var l *ledger.Ledger
	for b.Loop() {
		l = funded(b)
	}
	b.ReportMetric(float64(heap())/float64(l.Accounts()), "B/account")
}

func BenchmarkTransfer(b *testing.B) {
	l, commands := funded(b), transfers(1<<20)
	for i := 0; b.Loop(); i++ {
		l.Apply(uint64(i), "ann", commands[i%len(commands)])
	}
}

// BenchmarkRules2 times the switch, and then transfers without and with references. The window of references is full.
func BenchmarkRules2(b *testing.B) {
	l, commands := funded(b), transfers(1<<20)
	began := time.Now()
	bank := switched(b, l, nil)
	migrating := time.Since(began)
	execute := func(command []byte) {
		bank.step.Index, bank.step.Lines = bank.step.Index+1, bank.step.Lines[:0]
		l.Execute(&bank.step, "ann", command)
	}
	b.Run("plain", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			execute(commands[i%len(commands)])
		}
		b.ReportMetric(migrating.Seconds(), "s/switch")
	})
	next, count := skewed(), 0
	referenced := func() []byte {
		count++
		return dated(strconv.Itoa(count), today.Add(time.Duration(count)*time.Millisecond), pay(next(), next(), 1)).Encode()
	}
	before := heap()
	for range 1 << 24 * 11 / 10 {
		execute(referenced())
	}
	each := float64(heap()-before) / (1 << 24)
	b.Run("referenced", func(b *testing.B) {
		for i := range commands {
			commands[i] = referenced()
		}
		began = time.Now()
		for _, command := range commands {
			execute(command)
		}
		b.ReportMetric(float64(time.Since(began))/float64(len(commands)), "ns/op")
		b.ReportMetric(each, "B/reference")
	})
}

// BenchmarkNotes times what noting payments costs, under version 3 and version 4, once the notes are at their bound.
// As on a node, commands are prefetched, and the state is hashed after every 40,000. Nearly all payments differ, which costs most.
func BenchmarkNotes(b *testing.B) {
	const count = 1 << 21
	for _, c := range []struct {
		name    string
		version uint64
	}{{"plain3", 3}, {"plain4", 4}, {"sender4", 4}, {"line4", 4}} {
		b.Run(c.name, func(b *testing.B) {
			bank, next := switchedTo(b, c.version, funded(b), map[string]uint64{"closed_lines": count / 2}), skewed()
			commands := make([][]byte, count)
			var applying, hashing time.Duration
			round := func(number uint64) {
				for i := range commands {
					var command ledger.Command = pay(next(), next(), 1+rand.Int64N(1000))
					if c.name == "line4" {
						command = ledger.RunLine{Run: number, Turn: uint32(i + 1), Command: command}
					}
					commands[i] = command.Encode()
				}
				bank.execute("ann", ledger.CloseBatch{Batch: strconv.Itoa(int(number) - 1)}.Encode())
				bank.execute("ann", ledger.BeginRun{Batch: strconv.Itoa(int(number)), Run: number, Lines: count, Waived: bank.step.Index}.Encode())
				applying, hashing = 0, 0
				for second := range slices.Chunk(commands, 40_000) {
					began := time.Now()
					for some := range slices.Chunk(second, 64) {
						bank.Prefetch(some)
						for _, command := range some {
							bank.step.Index, bank.step.Lines = bank.step.Index+1, bank.step.Lines[:0]
							bank.Execute(&bank.step, "ann", command)
						}
					}
					applying += time.Since(began)
					began = time.Now()
					s := bank.Snapshot()
					s.Digests()
					s.Release()
					hashing += time.Since(began)
				}
			}
			before := heap()
			round(1)
			if c.name == "sender4" { // Its owner has sent a file, so its notes are indexed.
				bank.overlaps("ann", "next", pay(1, 2, 3))
			}
			clear(commands)
			b.ReportMetric(float64(int64(heap()-before))/1e6, "MB")
			round(2)
			began := time.Now()
			if c.name == "plain4" {
				bank.overlaps("ann", "next", pay(1, 2, 3))
				b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms/first-line")
			}
			b.ReportMetric(float64(applying)/count, "ns/op")
			b.ReportMetric(float64(hashing)/count, "hash-ns/op")
		})
	}
}

func heap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func BenchmarkQuery(b *testing.B) {
	l, random := funded(b), rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		if _, err := l.Query(machine.Caller{Name: "ann"}, ledger.AccountQuery(1+random.Uint64N(*accounts))); err != nil {
			b.Fatal(err)
		}
	}
}

// afterASecond times what follows 40,000 transfers, and leaves out the rest.
func afterASecond(b *testing.B, timed func(l *ledger.Ledger) (rest func())) {
	l, commands := funded(b), transfers(40_000)
	timed(l)()
	b.ResetTimer()
	for range b.N {
		b.StopTimer()
		for i, c := range commands {
			l.Apply(uint64(i), "ann", c)
		}
		b.StartTimer()
		rest := timed(l)
		b.StopTimer()
		rest()
	}
}

// BenchmarkFreeze is the only part of a state hash or snapshot that commands wait for.
func BenchmarkFreeze(b *testing.B) {
	afterASecond(b, func(l *ledger.Ledger) func() {
		s := l.Snapshot()
		return func() { s.Digests(); s.Release() }
	})
}

func BenchmarkStateHash(b *testing.B) {
	afterASecond(b, func(l *ledger.Ledger) func() {
		s := l.Snapshot()
		s.Digests()
		return s.Release
	})
}

// BenchmarkCopyAndHash is what a state hash would cost without machine.Memory.
func BenchmarkCopyAndHash(b *testing.B) {
	s := funded(b).Snapshot()
	for b.Loop() {
		all := make([]byte, s.Size())
		if _, err := s.ReadAt(all, 0); err != nil {
			b.Fatal(err)
		}
		machine.Bytes(all).Digests()
	}
}

func BenchmarkRestore(b *testing.B) {
	s := funded(b).Snapshot()
	for b.Loop() {
		if err := ledger.New(issuer).Restore(io.NewSectionReader(s, 0, s.Size())); err != nil {
			b.Fatal(err)
		}
	}
}
