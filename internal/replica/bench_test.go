//go:build unix

package replica_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/base/alarm"
	"tally/internal/hashing"
	"tally/internal/recovery/mark/marktest"
	"tally/internal/replica"
	"tally/internal/state"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

// bank is a replica with ten million accounts of a hundred owners, and a maker of transfers of 1 KB among them.
type bank struct {
	cfg     replica.Config
	replica *replica.Replica
	log     *logtest.Log
	random  *rand.Rand
	zipf    *rand.Zipf
}

const bankAccounts = 10_000_000

func ownerOf(account uint64) string { return "bank-" + strconv.Itoa(int(account/ledger.MaxOpen%100)) }

func newBank(b *testing.B) *bank {
	k := &bank{log: logtest.New("bank"), random: rand.New(rand.NewPCG(1, 1))}
	k.zipf = rand.NewZipf(k.random, 1.1, 1, bankAccounts-1)
	k.cfg = replica.Config{
		Genesis: k.log.Genesis, FS: disk.OS{}, Dir: b.TempDir(), Machine: ledger.Factory,
		MarkDir: marktest.Dir(b), Logger: slog.New(slog.DiscardHandler), CheckpointEvery: time.Millisecond,
	}
	k.cfg.Alarms, k.cfg.Store = alarm.NewBoard(k.cfg.Logger), logtest.Must(store.Open(store.Options{Dir: k.cfg.Dir, Genesis: k.log.Genesis}))
	b.Cleanup(func() { testkit.Must(b, k.cfg.Store.Close()) })
	k.replica = logtest.Must(replica.Open(b.Context(), k.cfg))
	upgrade := verify.Amendment{Changes: (*state.Facts)(nil).Upgrade(new(ledger.Ledger).Version(), 1000, verify.Hash{1})}
	logtest.Must(k.replica.Accept(k.log.Append(verify.Entry{Kind: verify.KindFacts, Command: upgrade.Append(nil)}), nil))
	logtest.Must(k.replica.Accept(k.block(bankAccounts/ledger.MaxOpen, func(i uint64) (string, ledger.Command) {
		return logtest.Issuer, ledger.Open{Account: i * ledger.MaxOpen, Count: ledger.MaxOpen, Issuing: true, Owner: ownerOf(i * ledger.MaxOpen)}
	}), nil))
	return k
}

func (k *bank) block(n int, command func(i uint64) (submitter string, _ ledger.Command)) verify.Block {
	entries, memo := make([]verify.Entry, n), make([]byte, 950)
	for i := range entries {
		submitter, c := command(uint64(i))
		entries[i] = verify.Entry{Kind: verify.KindCommand, Submitter: submitter, Command: c.Encode(), Attachment: memo}
	}
	k.log.Entries, k.log.Blocks = nil, nil
	return k.log.Append(entries...)
}

// checkpoint has the state frozen, so that the transfers after it save the pages that they change.
func (k *bank) checkpoint() verify.Block {
	return k.log.Append(verify.Entry{Kind: verify.KindCheckpoint})
}

func (k *bank) awaitHashes(count int) {
	for !slices.ContainsFunc(k.replica.Status().Times, func(t replica.Time) bool { return t.Work == "hash" && int(t.Count) >= count }) {
		time.Sleep(10 * time.Millisecond)
	}
}

// fillNotes takes the ledger to its bound on remembered payments, where a busy one always is.
func (k *bank) fillNotes() {
	for i := range uint64(1100) {
		legs := make(ledger.Legs, 1000)
		for n := range legs {
			legs[n] = ledger.Transfer{From: i % 100 * ledger.MaxOpen, To: bankAccounts - 1 - uint64(n), Amount: int64(i + 1)}
		}
		logtest.Must(k.replica.Accept(k.block(1, func(uint64) (string, ledger.Command) { return ownerOf(legs[0].From), legs }), nil))
	}
}

func (k *bank) transfers(n int) verify.Block {
	next := func() uint64 { return k.zipf.Uint64() * 2654435761 % bankAccounts }
	return k.block(n, func(uint64) (string, ledger.Command) {
		t := ledger.Transfer{From: next(), To: next(), Amount: 1 + k.random.Int64N(1000)}
		return ownerOf(t.From), t
	})
}

// cpu is the time that a clock of the processor has counted during some work. Unlike the wall's, it leaves out waits for a processor.
func cpu(clock int32, work func()) time.Duration {
	var before, after unix.Timespec
	_ = unix.ClockGettime(clock, &before)
	work()
	_ = unix.ClockGettime(clock, &after)
	return time.Duration(after.Nano() - before.Nano())
}

// BenchmarkFollow is all that a node does with a second of the log once it has the bytes. It reports the CPU time
// of an entry in all, and in each stage that runs on one goroutine. Run it with -benchtime 5x.
func BenchmarkFollow(b *testing.B) {
	for _, load := range []struct{ rate, perBlock int }{{40_000, 40}, {40_000, 640}, {400_000, 2000}} {
		b.Run(fmt.Sprintf("rate=%d/block=%d", load.rate, load.perBlock), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			k, spent := newBank(b), map[string]time.Duration{}
			stage := func(name string, work func()) {
				pprof.Do(b.Context(), pprof.Labels("stage", name), func(context.Context) { spent[name] += cpu(unix.CLOCK_THREAD_CPUTIME_ID, work) })
			}
			k.fillNotes()
			logtest.Must(k.replica.Accept(k.checkpoint(), nil))
			k.awaitHashes(1)
			for second := 0; b.Loop(); second++ {
				blocks := []verify.Block{k.checkpoint()}
				for range load.rate / load.perBlock {
					blocks = append(blocks, k.transfers(load.perBlock))
				}
				runtime.GC() // The garbage so far is the test's.
				spent["all"] += cpu(unix.CLOCK_PROCESS_CPUTIME_ID, func() {
					for i, block := range blocks {
						testkit.Must(b, k.cfg.Store.Ready())
						stage("hashing", func() { block.Runs[0] = hashing.At(logtest.Must(hashing.ParseRun(block.Runs[0].Bytes())), block.First) })
						stage("signatures", func() { block = block.CheckedAhead(k.replica.Trust().History()) })
						began := time.Now()
						stage("applying", func() { logtest.Must(k.replica.Accept(block, nil)) })
						spent["accepting-wall"] += time.Since(began)
						stage("results", func() { k.replica.Endorse(block.Certificate.Size, false) })
						if i%(len(blocks)/31) == 0 {
							stage("rows", func() { k.replica.Endorse(block.Certificate.Size, true) })
						}
					}
					k.awaitHashes(second + 2)
				})
			}
			for name, took := range spent {
				b.ReportMetric(float64(took)/float64(b.N*load.rate), name+"-ns/entry")
			}
			b.ReportMetric(0, "ns/op")
			testkit.Must(b, k.replica.Close())
		})
	}
}

// BenchmarkReplay is the longest part of a restart: a million stored transfers.
func BenchmarkReplay(b *testing.B) {
	k := newBank(b)
	for range 2000 {
		logtest.Must(k.replica.Accept(k.transfers(500), nil))
	}
	testkit.Must(b, k.replica.Close())
	for b.Loop() {
		testkit.Must(b, logtest.Must(replica.Open(b.Context(), k.cfg)).Close())
	}
}
