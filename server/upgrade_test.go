package server_test

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tally/client"
	"tally/internal/testing/kit"
	"tally/verify"
)

// load submits both commands until it is stopped, and returns each receipt's result by its index.
func (c cluster) load() (stop func() map[uint64]string) {
	var senders sync.WaitGroup
	var stopped atomic.Bool
	var mu sync.Mutex
	results := map[uint64]string{}
	for _, command := range []string{"add", "leap", "add", "leap"} {
		senders.Go(func() {
			for !stopped.Load() {
				receipt, err := c.admin.Submit(c.ctx, client.NewCommand([]byte(command), nil))
				if err != nil {
					c.t.Errorf("%s: %v", command, err)
					return
				}
				mu.Lock()
				results[receipt.Index] = string(receipt.Result)
				mu.Unlock()
			}
		})
	}
	stop = func() map[uint64]string {
		stopped.Store(true)
		senders.Wait()
		return results
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

func TestAMachineChangesVersionUnderLoad(t *testing.T) {
	old, next := build{Newest: 1}, build{Newest: 2}
	c := start(t, old, 2)
	c.submit("leap")
	stop := c.load()
	c.run(0, "nothing to finish", "upgrade", "finish")
	for _, node := range []string{"learner-1", "a", "b"} {
		c.Restart(node, next.Factory)
		c.AwaitReady(node)
	}
	c.run(0, "the upgrade to rules 7, state machine version 2", "upgrade", "check", "--node", c.Address("c"))
	c.run(4, "state machine version 1", "upgrade", "finish", "--leave-learners")
	for _, step := range []struct {
		node  string
		build build
	}{{"a", old}, {"c", next}, {"a", next}} { // Until the end, any node can go back.
		c.Restart(step.node, step.build.Factory)
		c.AwaitReady(step.node)
	}
	c.run(4, "learner-2", "upgrade", "finish")
	c.run(0, "The cluster runs rules 7, state machine version 2", "upgrade", "finish", "--leave-learners")
	c.run(0, "nothing to finish", "upgrade", "finish")
	stoppedAt := c.alarm("learner-2", "build_too_old")
	c.Restart("learner-2", next.Factory)
	if result := c.submit("leap").Result; string(result) == "unknown" {
		t.Errorf("after the upgrade, a leap gave %s", result)
	}
	receipts := stop()

	count, upgradedAt := c.checkLog(c.submit("add").Index+1, receipts)
	if !strings.Contains(stoppedAt, fmt.Sprintf("entry %d:", upgradedAt)) {
		t.Errorf("the upgrade is entry %d, and the old learner said: %s", upgradedAt, stoppedAt)
	}
	c.allCount(strconv.Itoa(count))
	c.run(0, "sound", "audit", c.NodeDir("learner-2"))
}

// checkLog compares proved results and receipts with what the two versions are meant to do.
func (c cluster) checkLog(size uint64, receipts map[uint64]string) (count int, upgradedAt uint64) {
	for batch, err := range c.admin.Tail(c.ctx, client.TailQuery{Until: &size}) {
		testkit.Must(c.t, err)
		for i, result := range batch.Results {
			index, e, want := batch.First+uint64(i), batch.Entries.Entry(i), "unknown"
			if amendment, _ := verify.ParseAmendment(e.Command); e.Kind == verify.KindFacts && amendment.Asker == "admin" {
				upgradedAt = index
			}
			if e.Kind != verify.KindCommand {
				continue
			}
			if string(e.Command) == "add" || upgradedAt != 0 {
				count += map[string]int{"add": 1, "leap": 1000}[string(e.Command)]
				want = strconv.Itoa(count)
			}
			if receipt, held := receipts[index]; string(result) != want || held && receipt != want {
				c.t.Fatalf("entry %d has the result %s, and its receipt %q; want %s", index, result, receipt, want)
			}
		}
	}
	return count, upgradedAt
}

func TestADryRunFindsABuildThatWouldStopTheNodes(t *testing.T) {
	c := start(t, build{}, 1)
	c.submit("add")
	odd := c.submit("odd").Index
	c.proved(odd)
	c.Restart("learner-1", build{Newest: 2, Odd: func() int { return 5 }}.Factory)
	c.run(6, fmt.Sprintf("first bad index %d", odd), "upgrade", "check", c.NodeDir("a"))
	c.Restart("learner-1", build{Newest: 2, Forgetful: true}.Factory)
	c.run(6, "restarts from a snapshot", "upgrade", "check", c.NodeDir("a"))
}
