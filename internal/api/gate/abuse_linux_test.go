package gate_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tally/client"
	"tally/internal/ops/operator"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// target is a cluster of small voters, with 2,000 payments of 1 KB in the history of account 2.
type target struct {
	*testcluster.Cluster
	t      testing.TB
	pids   []int
	memory int64
}

func startTarget(t testing.TB, memory int64, limits string) *target {
	c := &target{Cluster: testcluster.Start(t, testcluster.Options{}), t: t, memory: memory}
	for _, a := range abuses {
		c.AddUser(a.name, a.role)
	}
	for _, n := range c.Voters {
		n.Stop()
		c.pids = append(c.pids, n.StartUnder(limits, nil, "--memory", fmt.Sprint(memory, "B")).Process.Pid)
		c.AwaitVoting()
	}
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	payer := c.Client("admin")
	var paying sync.WaitGroup
	for range 100 {
		paying.Go(func() {
			for range 20 {
				if _, err := payer.Submit(c.Context(), client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 1}, strings.Repeat("m", 1000))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	paying.Wait()
	return c
}

// start sets an abuse on a node, until stop is called.
func (c *target) start(a abuse, n *testcluster.Node, count int) (_ *abuser, stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	_, party := c.Party(a.name)
	under := &abuser{ctx: ctx, party: party, address: n.Address, calls: new(sync.WaitGroup), refusals: map[string]bool{}}
	a.start(under, count)
	return under, func() {
		cancel()
		under.calls.Wait()
	}
}

func (a *abuser) wasTold(want string) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for refusal := range a.refusals {
		if regexp.MustCompile(want).MatchString(refusal) {
			return nil
		}
	}
	if want == "" {
		return nil
	}
	return fmt.Errorf("no refusal says %q among %v", want, a.refusals)
}

// peak is the most memory that any voter has had. It fails if one has exited.
func (c *target) peak() (bytes uint64) {
	for _, pid := range c.pids {
		process, err := procfs.NewProc(pid)
		testkit.Must(c.t, err)
		status, err := process.NewStatus()
		testkit.Must(c.t, err)
		if status.VmHWM == 0 {
			c.t.Fatal("a voter has exited")
		}
		bytes = max(bytes, status.VmHWM)
	}
	return bytes
}

// servesOthers makes a call of each kind as a modest user, on new connections.
func (c *target) servesOthers(n *testcluster.Node) {
	user := c.Client("admin", n)
	receipt, err := user.Submit(c.Context(), client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 1}, ""))
	testkit.Must(c.t, err)
	_, err = user.History(c.Context(), client.HistoryQuery{Account: 2, Limit: 1000, Memos: true}, receipt.Fresh())
	testkit.Must(c.t, err)
	for _, err := range user.Tail(c.Context(), client.TailQuery{Until: &receipt.Index}) {
		testkit.Must(c.t, err)
	}
	user.Close()
}

func (c *target) awaitAllGivenBack(n *testcluster.Node) {
	c.Await(func() (err error) {
		for _, budget := range n.Status().GetTraffic().GetBudgets() {
			if slices.ContainsFunc(abuses, func(a abuse) bool { return a.name == budget.GetBiggestHolder() }) {
				err = errors.Join(err, fmt.Errorf("still held: %v", budget))
			}
		}
		return err
	})
}

func TestEveryAbuseAtOnceIsRefusedAndHurtsNobodyElse(t *testing.T) {
	c := startTarget(t, 1<<30, "ulimit -n 1024")
	a := c.Voters[0]
	var stops []func()
	for _, abuse := range abuses {
		under, stop := c.start(abuse, a, abuse.count)
		defer stop()
		stops = append(stops, stop)
		c.Await(func() error { return under.wasTold(abuse.refusal) })
	}
	c.servesOthers(a)
	for _, stop := range stops {
		stop()
	}
	c.awaitAllGivenBack(a)
	if peak := c.peak(); peak > uint64(c.memory) && !raceDetector {
		t.Errorf("a voter took %d MiB", peak>>20)
	}
}

func TestAVoterLinksUpThroughBareConnections(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	a, b := c.Voters[0], c.Voters[1]
	a.Stop()
	process := a.StartUnder("ulimit -n 256", nil)
	c.AwaitVoting()
	load := c.StartLoad()
	under, stop := (&target{Cluster: c}).start(abuse{name: "admin", start: (*abuser).openBareConnections}, a, 1000)
	defer stop()
	c.Await(func() error { return under.wasTold("closed") })
	b.Stop()
	b.Start()
	b.AwaitReady()
	c.Voters[2].Stop()
	load.Finish(b)
	testkit.Must(t, c.Operator.Probe(c.Context(), a.Address, operator.Ready))
	testkit.Must(t, process.Process.Signal(os.Interrupt))
}

// BenchmarkBesideAbuse times 500 commands a second for eight seconds, while two of the voters are abused at
// ten times the size that once stopped a cluster. Each voter has 2 GiB, 4,096 files and the threads named.
func BenchmarkBesideAbuse(b *testing.B) {
	sets := [][]abuse{nil, abuses}
	for _, a := range abuses {
		sets = append(sets, []abuse{a})
	}
	for _, threads := range []int{1, 4} {
		for i, set := range sets {
			name := []string{"none", "all", ""}[min(i, 2)]
			if name == "" {
				name = set[0].name
			}
			b.Run(fmt.Sprintf("%d-threads/%s", threads, name), func(b *testing.B) {
				timeBeside(b, startTarget(b, 2<<30, fmt.Sprintf("ulimit -n 4096; export GOMAXPROCS=%d", threads)), set)
			})
		}
	}
}

func timeBeside(b *testing.B, c *target, set []abuse) {
	timed := c.startTimer()
	var abusers []*abuser
	for _, a := range set {
		for _, n := range c.Voters[:2] {
			under, stop := c.start(a, n, 10*a.count)
			defer stop()
			abusers = append(abusers, under)
		}
	}
	p50, p99 := timed()
	var refused int64
	for _, a := range abusers {
		refused += a.refused.Load()
	}
	b.ReportMetric(p50, "p50-ms")
	b.ReportMetric(p99, "p99-ms")
	b.ReportMetric(float64(c.peak()>>20), "peak-MiB")
	b.ReportMetric(float64(refused), "refusals")
}

// startTimer starts tally bench in a process of its own, which the abusers' goroutines cannot delay.
func (c *target) startTimer() (finish func() (p50, p99 float64)) {
	self, err := os.Executable()
	testkit.Must(c.t, err)
	var output bytes.Buffer
	args := []string{"tally", "bench", "--connection", c.UserDir("admin"), "--rate", "500", "--duration", "8s", "--json"}
	bench := &exec.Cmd{Path: self, Args: args, Stdout: &output, Stderr: os.Stderr}
	testkit.Must(c.t, bench.Start())
	time.Sleep(time.Second / 2) // for its connections, which it makes before it starts its clock
	return func() (p50, p99 float64) {
		var result struct {
			P50 float64 `json:"p50_ms"`
			P99 float64 `json:"p99_ms"`
		}
		testkit.Must(c.t, errors.Join(bench.Wait(), json.Unmarshal(output.Bytes(), &result)))
		return result.P50, result.P99
	}
}
