package replica_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/replica"
	"tally/internal/state"
	"tally/internal/storage/disk"
	"tally/internal/storage/mark/marktest"
	"tally/internal/storage/store"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

// bank is a replica with ten million accounts, and a maker of transfers of 1 KB among them.
type bank struct {
	cfg     replica.Config
	replica *replica.Replica
	log     *logtest.Log
	zipf    *rand.Zipf
}

const bankAccounts = 10_000_000

func newBank(b *testing.B) *bank {
	k := &bank{log: logtest.New("bank"), zipf: rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, bankAccounts-1)}
	k.cfg = replica.Config{
		Genesis: k.log.Genesis, FS: disk.OS{}, Dir: b.TempDir(), Machine: ledger.Factory,
		MarkDir: marktest.Dir(b), Logger: slog.New(slog.DiscardHandler), CheckpointEvery: time.Millisecond,
	}
	k.cfg.Alarms, k.cfg.Store = alarm.NewBoard(k.cfg.Logger), logtest.Must(store.Open(store.Options{Dir: k.cfg.Dir, Genesis: k.log.Genesis}))
	b.Cleanup(func() { testkit.Must(b, k.cfg.Store.Close()) })
	k.replica = logtest.Must(replica.Open(b.Context(), k.cfg))
	upgrade := verify.Amendment{Changes: (*state.Facts)(nil).Upgrade(2, 1000, verify.Hash{1})}
	logtest.Must(k.replica.Accept(k.log.Append(verify.Entry{Kind: verify.KindFacts, Command: upgrade.Append(nil)}), nil))
	logtest.Must(k.replica.Accept(k.block(bankAccounts/ledger.MaxOpen, func(i uint64) ledger.Command {
		return ledger.Open{Account: i * ledger.MaxOpen, Count: ledger.MaxOpen, Issuing: true}
	}), nil))
	return k
}

func (k *bank) block(n int, command func(i uint64) ledger.Command) verify.Block {
	entries, memo := make([]verify.Entry, n), make([]byte, 950)
	for i := range entries {
		entries[i] = verify.Entry{Kind: verify.KindCommand, Submitter: logtest.Issuer, Command: command(uint64(i)).Encode(), Attachment: memo}
	}
	k.log.Entries, k.log.Blocks = nil, nil
	block := k.log.Append(entries...)
	block.Runs[0] = block.Runs[0].At(block.First) // as the core and the feed hand it over
	return block
}

// checkpoint has the state frozen, so that the transfers after it save the pages that they change.
func (k *bank) checkpoint() verify.Block {
	return k.log.Append(verify.Entry{Kind: verify.KindCheckpoint})
}

// awaitFirstHash waits until every row has been hashed once.
func (k *bank) awaitFirstHash() {
	for !slices.ContainsFunc(k.replica.Status().Times, func(t replica.Time) bool { return t.Work == "hash" && t.Count > 0 }) {
		time.Sleep(10 * time.Millisecond)
	}
}

func (k *bank) transfers(n int) verify.Block {
	next := func() uint64 { return k.zipf.Uint64() * 2654435761 % bankAccounts }
	return k.block(n, func(uint64) ledger.Command { return ledger.Transfer{From: next(), To: next(), Amount: 1} })
}

// BenchmarkAccept is the serial work for one entry, whose bytes have left the cache. Run it with -benchtime 400000x.
func BenchmarkAccept(b *testing.B) {
	for _, perBlock := range []int{40, 200, 1000} {
		b.Run(fmt.Sprintf("blocks of %d", perBlock), func(b *testing.B) {
			k := newBank(b)
			logtest.Must(k.replica.Accept(k.checkpoint(), nil))
			var blocks []verify.Block
			for made := 0; made < b.N; made += perBlock {
				if made%100_000 == 0 {
					blocks = append(blocks, k.checkpoint())
				}
				blocks = append(blocks, k.transfers(perBlock))
			}
			k.awaitFirstHash()
			b.ReportAllocs()
			b.ResetTimer()
			var accepting time.Duration
			for _, block := range blocks {
				testkit.Must(b, k.cfg.Store.Ready()) // The wait for the disk is not the caller's work.
				began := time.Now()
				logtest.Must(k.replica.Accept(block, nil))
				accepting += time.Since(began)
			}
			b.ReportMetric(float64(accepting)/float64(b.N), "caller-ns/entry")
			b.StopTimer()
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
