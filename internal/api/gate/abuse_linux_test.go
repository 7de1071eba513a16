package gate_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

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

// startTarget runs a line of Bash before each voter, which limits gives for the voter's place.
func startTarget(t testing.TB, memory int64, limits func(voter int) string) *target {
	c := &target{Cluster: testcluster.Start(t, testcluster.Options{}), t: t, memory: memory}
	for _, a := range abuses {
		c.AddUser(a.name, a.role)
	}
	for i, n := range c.Voters {
		n.Stop()
		c.pids = append(c.pids, n.StartUnder(limits(i), nil, "--memory", fmt.Sprint(memory, "B")).Process.Pid)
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
	c := startTarget(t, 1<<30, func(int) string { return "ulimit -n 1024" })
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
	if peak := c.peak(); peak > uint64(c.memory) && !testkit.RaceDetector {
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
