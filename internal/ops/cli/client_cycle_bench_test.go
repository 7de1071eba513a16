package cli_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

var nettedPayments = flag.Int("netted", 1_000_000, "how many payments BenchmarkNet nets")

// BenchmarkNet nets transfers among a million accounts of ten members, with and without a proof, and verifies that.
func BenchmarkNet(b *testing.B) {
	const members = 10
	var options testcluster.Options
	for i := range members {
		options.Clients = append(options.Clients, fmt.Sprint("bank", i))
	}
	c := testcluster.Start(b, options)
	c.MustRun("open", "1000000000", "--issuing")
	for i, name := range options.Clients {
		c.MustRun("open", fmt.Sprint(i*ledger.MaxOpen), "--count", fmt.Sprint(ledger.MaxOpen), "--owner", name, "--amount", "1000000", "--from", "1000000000")
	}
	var paying sync.WaitGroup
	for i, name := range options.Clients {
		payer, room := c.Client(name), make(chan struct{}, 2048)
		done := func(_ client.Receipt, err error) {
			if <-room; err != nil {
				b.Error(err)
			}
		}
		paying.Go(func() {
			for n := 0; n < *nettedPayments/members && !b.Failed(); n++ {
				from := uint64(i*ledger.MaxOpen) + rand.Uint64N(ledger.MaxOpen)
				to := (from + 1 + rand.Uint64N(members*ledger.MaxOpen-1)) % (members * ledger.MaxOpen)
				room <- struct{}{}
				if err := payer.SubmitAsync(b.Context(), client.LedgerCommand(ledger.Transfer{From: from, To: to, Amount: 1 + rand.Int64N(99)}, "an invoice"), done); err != nil {
					done(client.Receipt{}, err)
				}
			}
			for range cap(room) {
				room <- struct{}{}
			}
		})
	}
	paying.Wait()
	proof := filepath.Join(b.TempDir(), "cycle.proof")
	timed := func(unit string, args ...string) {
		began := time.Now()
		c.MustRun(args...)
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	for b.Loop() {
		timed("s/net", "net")
		timed("s/net-with-proof", "net", "--output", proof, "--overwrite")
		timed("s/verify", "verify", proof)
		b.ReportMetric(float64(logtest.Must(os.Stat(proof)).Size())/1e6, "MB/proof")
	}
}
