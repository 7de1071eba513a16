package replica_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"tally/internal/alarm"
	"tally/internal/disk"
	"tally/internal/logtest"
	"tally/internal/mark/marktest"
	"tally/internal/replica"
	"tally/internal/store"
	"tally/internal/testkit"
	"tally/ledger"
	"tally/verify"
)

// BenchmarkReplay is the longest part of a restart: a million stored transfers of 1 KB, among ten million accounts.
func BenchmarkReplay(b *testing.B) {
	const accounts, blocks, perBlock = 10_000_000, 2000, 500
	log := logtest.New("replay")
	cfg := replica.Config{
		Genesis: log.Genesis, FS: disk.OS{}, Dir: b.TempDir(), Machine: ledger.Factory,
		MarkDir: marktest.Dir(b), Logger: slog.New(slog.DiscardHandler),
	}
	cfg.Alarms, cfg.Store = alarm.NewBoard(cfg.Logger), logtest.Must(store.Open(store.Options{Dir: cfg.Dir, Genesis: log.Genesis}))
	defer func() { testkit.Must(b, cfg.Store.Close()) }()
	r, memo := logtest.Must(replica.Open(cfg)), make([]byte, 950)
	save := func(n int, command func(i uint64) ledger.Command) {
		entries := make([]verify.Entry, n)
		for i := range entries {
			entries[i] = verify.Entry{Kind: verify.KindCommand, Submitter: logtest.Issuer, Command: command(uint64(i)).Encode(), Attachment: memo}
		}
		logtest.Must(r.Accept(log.Append(entries...), nil))
		log.Entries, log.Blocks = nil, nil
	}
	save(accounts/ledger.MaxOpen, func(i uint64) ledger.Command {
		return ledger.Open{Account: i * ledger.MaxOpen, Count: ledger.MaxOpen, Issuing: true}
	})
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, accounts-1)
	next := func() uint64 { return zipf.Uint64() * 2654435761 % accounts }
	for range blocks {
		save(perBlock, func(uint64) ledger.Command { return ledger.Transfer{From: next(), To: next(), Amount: 1} })
	}
	testkit.Must(b, r.Close())
	for b.Loop() {
		testkit.Must(b, logtest.Must(replica.Open(cfg)).Close())
	}
}
