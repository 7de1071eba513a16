package client_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

var (
	benchAccounts = flag.Uint64("accounts", 10_000_000, "accounts of BenchmarkLargeState")
	benchPhase    = flag.Duration("phase", 12*time.Second, "length of each phase of BenchmarkLargeState")
	benchSkew     = flag.Float64("zipf", 0, "skew of its accounts, above 1; zero is uniform")
)

// samples are durations from many goroutines.
type samples struct {
	mu     sync.Mutex
	all    []time.Duration
	failed int
}

func (s *samples) add(d time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all = append(s.all, d); err != nil {
		s.failed++
	}
}

func (s *samples) ms(quantile float64) float64 {
	slices.Sort(s.all)
	return s.all[int(quantile*float64(len(s.all)-1))].Seconds() * 1000
}

func accountPicker() func() uint64 {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	if *benchSkew == 0 {
		return func() uint64 { return 1 + random.Uint64N(*benchAccounts) }
	}
	zipf := rand.NewZipf(random, *benchSkew, 1, *benchAccounts-1)
	return func() uint64 { return 1 + zipf.Uint64()*2654435761%*benchAccounts }
}

// pace starts work at a fixed rate, whatever has come back, and waits for all of it.
func pace(perSecond int, work func(due time.Time, done func())) {
	var running sync.WaitGroup
	for i, start := 0, time.Now(); i < perSecond*int(*benchPhase/time.Second); i++ {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(due))
		running.Add(1)
		work(due, running.Done)
	}
	running.Wait()
}

func submitAtFullRate(ctx context.Context, c *client.Client, opaque bool) *samples {
	latency, pick, memo := new(samples), accountPicker(), strings.Repeat("m", 900)
	pace(40_000, func(due time.Time, done func()) {
		from := pick()
		command := client.LedgerCommand(ledger.Referenced{
			Reference: ledger.Reference{Text: strconv.FormatUint(rand.Uint64(), 36), Date: due},
			Command:   ledger.Transfer{From: from, To: 1 + (from+pick()%(*benchAccounts-1))%*benchAccounts, Amount: 1},
		}, memo)
		command.Opaque = opaque
		finish := func(receipt client.Receipt, err error) {
			if result, _ := ledger.ParseResult(receipt.Result); err == nil && !opaque && result.Code != ledger.OK {
				err = fmt.Errorf("refused: %v", result.Code)
			}
			latency.add(time.Since(due), err)
			done()
		}
		if err := c.SubmitAsync(ctx, command, finish); err != nil {
			finish(client.Receipt{}, err)
		}
	})
	return latency
}

func readProvedBalances(ctx context.Context, readers []*client.Reader) (latency, age *samples) {
	latency, age = new(samples), new(samples)
	pick := accountPicker()
	pace(20_000, func(due time.Time, done func()) {
		account := pick()
		go func() {
			defer done()
			balance, err := readers[account%uint64(len(readers))].Balance(ctx, account, client.Freshness{})
			if latency.add(time.Since(due), err); balance.Proved != nil {
				age.add(time.Since(balance.Proved.Time), nil)
			}
		}()
	})
	return latency, age
}

// usage is a node's resident memory in MB, and its processor time in seconds.
func usage(n *testcluster.Node) (memory, cpu float64) {
	_, after, _ := strings.Cut(string(logtest.Must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID())))), ") ")
	field := func(i int) float64 { return logtest.Must(strconv.ParseFloat(strings.Fields(after)[i], 64)) }
	return field(21) * float64(os.Getpagesize()) / 1e6, (field(11) + field(12)) / 100
}

// BenchmarkLargeState submits 40,000 commands a second over ten million accounts: first commands that are only
// logged, then transfers with references, and then those beside 20,000 proved balances a second from one learner, over eight connections.
func BenchmarkLargeState(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(2000)) // The load's own collections are not the cluster's latency.
	c := testcluster.Start(b, testcluster.Options{Learners: 1})
	ctx, admin, settings := b.Context(), c.Client("admin"), c.ClientConfig("admin", c.Learners[0])
	readers := make([]*client.Reader, 8) // A node answers each connection's reads one after another.
	for i := range readers {
		readers[i] = logtest.Must(client.NewReader(settings))
		defer readers[i].Close()
	}
	last := logtest.Must(admin.Submit(ctx, client.LedgerCommand(ledger.Open{Issuing: true}, "")))
	for first := uint64(1); first <= *benchAccounts; first += ledger.MaxOpen {
		last = logtest.Must(admin.Submit(ctx, client.LedgerCommand(ledger.Open{Account: first, Count: ledger.MaxOpen, Amount: 1 << 30}, "")))
	}
	c.Await(func() error {
		_, err := readers[0].ProveResult(ctx, last.Index)
		return err
	})
	for _, phase := range []string{"warm-up", "opaque", "transfers", "reads"} {
		b.Run(phase, func(b *testing.B) {
			_, voterBefore := usage(c.Voters[0])
			_, learnerBefore := usage(c.Learners[0])
			var reading sync.WaitGroup
			if phase == "reads" {
				reading.Go(func() {
					latency, age := readProvedBalances(ctx, readers)
					b.ReportMetric(float64(len(age.all))/benchPhase.Seconds(), "proved/s")
					b.ReportMetric(latency.ms(0.99), "read-p99-ms")
					b.ReportMetric(age.ms(1), "oldest-proof-ms")
				})
			}
			latency := submitAtFullRate(ctx, admin, phase == "opaque")
			reading.Wait()
			voterMB, voterCPU := usage(c.Voters[0])
			learnerMB, learnerCPU := usage(c.Learners[0])
			for unit, value := range map[string]float64{
				"ns/op": 0, "p50-ms": latency.ms(0.5), "p99-ms": latency.ms(0.99), "failed": float64(latency.failed), "voter-MB": voterMB, "learner-MB": learnerMB,
				"voter-cores": (voterCPU - voterBefore) / benchPhase.Seconds(), "learner-cores": (learnerCPU - learnerBefore) / benchPhase.Seconds(),
			} {
				b.ReportMetric(value, unit)
			}
		})
	}
}
