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

func plain(t ledger.Transfer, _ time.Time) ledger.Command { return t }

func referenced(t ledger.Transfer, date time.Time) ledger.Command {
	return ledger.Referenced{Reference: ledger.Reference{Text: strconv.FormatUint(rand.Uint64(), 36), Date: date}, Command: t}
}

func submitAtFullRate(ctx context.Context, c *client.Client, wrap func(ledger.Transfer, time.Time) ledger.Command, opaque bool) *samples {
	latency, pick, memo := new(samples), accountPicker(), strings.Repeat("m", 900)
	pace(40_000, func(due time.Time, done func()) {
		from := pick()
		command := client.LedgerCommand(wrap(ledger.Transfer{From: from, To: 1 + (from+pick()%(*benchAccounts-1))%*benchAccounts, Amount: 1}, due), memo)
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

// openAccounts returns once the state that holds them all has been hashed.
func openAccounts(b *testing.B, c *testcluster.Cluster, admin *client.Client) {
	logtest.Must(admin.Submit(b.Context(), client.LedgerCommand(ledger.Open{Issuing: true}, "")))
	for first := uint64(1); first <= *benchAccounts; first += ledger.MaxOpen {
		logtest.Must(admin.Submit(b.Context(), client.LedgerCommand(ledger.Open{Account: first, Count: ledger.MaxOpen, Amount: 1 << 30}, "")))
	}
	awaitStateHash(b, c, admin)
}

// awaitStateHash waits until the learner proves the result of a new entry.
func awaitStateHash(b *testing.B, c *testcluster.Cluster, admin *client.Client) {
	last := logtest.Must(admin.Submit(b.Context(), client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 1}, "")))
	reader := logtest.Must(client.NewReader(c.ClientConfig("admin", c.Learners[0])))
	defer reader.Close()
	c.Await(func() error {
		_, err := reader.ProveResult(b.Context(), last.Index)
		return err
	})
}

// measure reports a load's latency, and what a voter and the learner used meanwhile.
func measure(b *testing.B, c *testcluster.Cluster, load func() *samples) {
	_, voterBefore := usage(c.Voters[0])
	_, learnerBefore := usage(c.Learners[0])
	latency := load()
	voterMB, voterCPU := usage(c.Voters[0])
	learnerMB, learnerCPU := usage(c.Learners[0])
	for unit, value := range map[string]float64{
		"ns/op": 0, "p50-ms": latency.ms(0.5), "p99-ms": latency.ms(0.99), "failed": float64(latency.failed), "voter-MB": voterMB, "learner-MB": learnerMB,
		"voter-cores": (voterCPU - voterBefore) / benchPhase.Seconds(), "learner-cores": (learnerCPU - learnerBefore) / benchPhase.Seconds(),
	} {
		b.ReportMetric(value, unit)
	}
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
	openAccounts(b, c, admin)
	for _, phase := range []string{"warm-up", "opaque", "transfers", "reads"} {
		b.Run(phase, func(b *testing.B) {
			var reading sync.WaitGroup
			if phase == "reads" {
				reading.Go(func() {
					latency, age := readProvedBalances(ctx, readers)
					b.ReportMetric(float64(len(age.all))/benchPhase.Seconds(), "proved/s")
					b.ReportMetric(latency.ms(0.99), "read-p99-ms")
					b.ReportMetric(age.ms(1), "oldest-proof-ms")
				})
			}
			measure(b, c, func() *samples {
				defer reading.Wait()
				return submitAtFullRate(ctx, admin, referenced, phase == "opaque")
			})
		})
	}
}

// BenchmarkBothRules submits plain transfers at that rate and over as many accounts, before the switch and after it.
func BenchmarkBothRules(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	c := testcluster.Start(b, testcluster.Options{Learners: 1, Unswitched: true})
	admin := c.Client("admin")
	phase := func(b *testing.B) {
		measure(b, c, func() *samples { return submitAtFullRate(b.Context(), admin, plain, false) })
	}
	openAccounts(b, c, admin)
	b.Run("warm-up", phase)
	b.Run("first", phase)
	c.MustRun("upgrade", "finish")
	awaitStateHash(b, c, admin)
	b.Run("warm-up again", phase)
	b.Run("second", phase)
}
