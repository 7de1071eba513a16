//go:build linux

package postgres_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// BenchmarkBackfill exports transfers with memos of 1 KB among a million accounts, to a server with the default settings.
func BenchmarkBackfill(b *testing.B) {
	const accounts, commands = 10 * ledger.MaxOpen, 400_000
	o := startOffice(b, testcluster.Options{})
	var opened uint64
	for first := uint64(0); first < accounts; first += ledger.MaxOpen {
		opened = o.book(o.admin, ledger.Open{Account: 1000 + first, Count: ledger.MaxOpen, Issuing: true}, "")
	}
	o.pay(commands, accounts, strings.Repeat("m", 1000))
	if b.Failed() {
		return
	}
	for b.Loop() {
		began := time.Now()
		o.MustRun(o.export("admin", "--until", fmt.Sprint(opened+1))...)
		b.ReportMetric(accounts/time.Since(began).Seconds(), "accounts/s")
		began = time.Now()
		o.MustRun(o.export("admin", "--until", fmt.Sprint(opened+1+commands))...)
		b.ReportMetric(commands/time.Since(began).Seconds(), "commands/s")
		began = time.Now()
		for _, err := range o.admin.Postings(b.Context(), client.TailQuery{From: opened + 1, Until: new(opened + 1 + commands), Attachments: true}) {
			testkit.Must(b, err)
		}
		b.ReportMetric(commands/time.Since(began).Seconds(), "unstored-commands/s")
		o.ask(`DROP SCHEMA tally CASCADE`)
	}
}
