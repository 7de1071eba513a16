package server_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/machine"
)

func TestAPanicInAQueryStopsNoNode(t *testing.T) {
	c := start(t, build{OddQuery: func() { panic("no such thing") }}, 1)
	c.submit("add")
	for _, node := range []string{"a", "learner-1"} {
		if _, err := c.Client("admin", node).Query(c.ctx, []byte("odd"), client.Freshness{}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s answered %v", node, err)
		}
		if detail := c.alarm(node, "query_panicked"); !strings.Contains(detail, "no such thing") {
			t.Errorf("%s says: %s", node, detail)
		}
	}
	c.allCount("1")
	c.run(0, "1\nAs of", "query", "count")
}

// abandon submits a command whose receipt may never come.
func (c cluster) abandon(command string) {
	ctx, cancel := context.WithCancel(c.ctx)
	var sending sync.WaitGroup
	sending.Go(func() { _, _ = c.admin.Submit(ctx, client.NewCommand([]byte(command), nil)) })
	c.t.Cleanup(func() {
		cancel()
		sending.Wait()
	})
}

func TestAPanicInApplyNamesTheEntryAndAMendedBuildGoesOn(t *testing.T) {
	broken := build{Odd: func() int { panic("out of range") }}
	c := start(t, broken, 0)
	c.submit("add")
	c.abandon("odd")
	var index uint64
	c.until("a voter names the entry", func() bool {
		for _, node := range c.Nodes() {
			if _, detail, named := strings.Cut(c.Alarms(node)["machine_failed"], "entry "); named {
				_, err := fmt.Sscanf(detail, "%d: the state machine panicked: out of range", &index)
				return err == nil
			}
		}
		return false
	})
	for _, node := range c.Nodes() {
		c.Restart(node, build{Odd: func() int { return 10 }}.Factory)
	}
	if result := c.proved(index); result != "11" {
		t.Errorf("entry %d has the result %s", index, result)
	}
	c.allCount("11")
	if alarms := c.Alarms("a"); alarms["machine_failed"] != "" {
		t.Errorf("alarms: %v", alarms)
	}
}

func TestAHungApplyRaisesAnAlarm(t *testing.T) {
	gate := make(chan struct{})
	c := start(t, build{Odd: func() int { return 1 }}, 1)
	release := sync.OnceFunc(func() { close(gate) })
	t.Cleanup(release)
	c.Restart("learner-1", build{Odd: func() int { <-gate; return 1 }}.Factory)
	c.AwaitReady("learner-1")
	index := c.submit("odd").Index
	if detail := c.alarm("learner-1", "machine_stuck"); !strings.HasSuffix(detail, fmt.Sprint("entry ", index)) {
		t.Errorf("entry %d hangs, and the alarm says: %s", index, detail)
	}
	if _, err := c.Client("admin", "learner-1").Query(c.ctx, nil, client.Freshness{}); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a read got %v", err)
	}
	release()
	c.until("the alarm clears", func() bool { return c.Alarms("learner-1")["machine_stuck"] == "" })
	c.allCount("1")
}

func TestAQueryThatDoesNotReturnDelaysNoReceipt(t *testing.T) {
	gate, entered := make(chan struct{}), make(chan struct{}, 3)
	c := start(t, build{OddQuery: func() { entered <- struct{}{}; <-gate }}, 0)
	release := sync.OnceFunc(func() { close(gate) })
	t.Cleanup(release)
	var asking sync.WaitGroup
	for _, node := range c.Nodes() {
		reader := c.Client("admin", node)
		asking.Go(func() { _, _ = reader.Query(c.ctx, []byte("odd"), client.Freshness{}) })
		<-entered
	}
	for range 20 {
		c.submit("add")
	}
	c.proved(c.submit("add").Index)
	release()
	asking.Wait()
	c.allCount("21")
}

func TestAnOverlongResultIsNotCutInSilence(t *testing.T) {
	c := start(t, build{}, 0)
	receipt := c.submit("long")
	if result := string(receipt.Result); !strings.HasPrefix(result, machine.OverlongResult) || c.proved(receipt.Index) != result {
		t.Errorf("got %.100s", result)
	}
	c.alarm("a", "result_too_long")
}

func TestNodesWhoseStatesDifferRefuseUntilOneIsAdopted(t *testing.T) {
	var calls atomic.Int64
	c := start(t, build{}, 1)
	for _, node := range c.Nodes() {
		own := int(100 * calls.Add(1))
		c.Restart(node, build{Odd: func() int { return own }}.Factory)
		c.AwaitReady(node)
	}
	index := c.submit("odd").Index
	for _, node := range c.Nodes() {
		c.alarm(node, "state_disputed")
		if answer, err := c.Client("admin", node).Query(c.ctx, nil, client.Freshness{Barrier: true}); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("%s answered %s, %v", node, answer.Data, err)
		}
	}
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if receipt, err := c.Client("admin").Submit(brief, client.NewCommand([]byte("leap"), nil)); err == nil {
		t.Errorf("a command got the result %s", receipt.Result)
	}

	c.run(1, "must be stopped", "state", "adopt", "--config", c.NodeDir("a"), "--from", c.Address("b"))
	for _, node := range []string{"a", "c", "learner-1"} {
		c.adopt(node, "b")
	}
	if result := c.proved(index); result != "200" {
		t.Errorf("the result is %s, and b's was 200", result)
	}
	c.submit("add")
	c.allCount("201")
	if alarms := c.Alarms("b"); alarms["state_disputed"] != "" {
		t.Errorf("alarms: %v", alarms)
	}
}

// adopt ends with a build that never sees the odd command again.
func (c cluster) adopt(node, from string) {
	c.t.Helper()
	c.Stop(node)
	c.run(0, "Start it", "state", "adopt", "--config", c.NodeDir(node), "--from", c.Address(from))
	c.Restart(node, build{}.Factory)
	c.AwaitReady(node)
}

func TestAVoterThatNoReplayCanMendTakesAHealthyNodesState(t *testing.T) {
	var clock atomic.Int64
	coarse := build{Odd: func() int { return int(clock.Load()) }}
	c := start(t, coarse, 0)
	clock.Store(7)
	index := c.submit("odd").Index
	c.proved(index)
	c.until("c has applied it", func() bool {
		_, err := c.Client("admin", "c").ProveResult(c.ctx, index)
		return err == nil
	})
	clock.Store(8)
	c.Restart("c", coarse.Factory)
	c.alarm("c", "state_mismatch")
	for range 10 { // The log goes on without it.
		c.submit("add")
	}
	c.adopt("c", "a")
	c.Stop("b")
	if result := c.proved(c.submit("add").Index); result != "18" {
		t.Errorf("got %s", result)
	}
	if found, err := c.Client("admin", "c").AwaitResult(c.ctx, index); err != nil || string(found.Result) != "7" {
		t.Errorf("c has the result %s, %v", found.Result, err)
	}
}

func TestANodeStopsWhileItsMachineHangs(t *testing.T) {
	gate := make(chan struct{})
	c := start(t, build{Odd: func() int { return 1 }}, 1)
	c.Restart("learner-1", build{Odd: func() int { <-gate; return 1 }}.Factory)
	c.AwaitReady("learner-1")
	c.submit("odd")
	c.alarm("learner-1", "machine_stuck")
	release := context.AfterFunc(c.ctx, func() { close(gate) })
	if c.Stop("learner-1"); !release() {
		t.Error("it stopped only once the machine had returned")
	}
}

func TestAFullLearnerTakesNoEntriesFromAThinOne(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	full, thin := c.Learners[0], c.AddNode("thin", pki.Learner)
	thin.Start("--thin")
	full.Stop()
	saved := logtest.Must(c.Client("admin").Submit(c.Context(), client.LedgerCommand(ledger.Open{Account: 1}, strings.Repeat("m", 2000))))
	thin.AwaitReady()
	logtest.Must(c.Client("admin", thin).Certificate(c.Context(), saved.Fresh()))
	c.MustFail(1, []string{"state", "adopt", "--config", full.Dir, "--from", thin.Address}, "the other node is thin")
}

func TestACandidateWhoseReplayDiffersGetsNoSeatUntilItHasAdoptedTheState(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Machine: counter.Name, Args: []string{counter.Flag + "sound"}})
	admin := c.Client("admin")
	for _, command := range []string{"add", "odd", "add"} {
		saved := logtest.Must(admin.Submit(c.Context(), client.NewCommand([]byte(command), nil)))
		logtest.Must(admin.AwaitResult(c.Context(), saved.Index))
	}
	n := c.AddNode("a2", pki.Voter)
	n.Start(counter.Flag + "differs")
	c.MustFail(1, []string{"replace", "a", "--with", n.Address}, "nothing was changed", "tally state adopt")
	n.Stop()
	c.MustRun("state", "adopt", "--config", n.Dir, "--from", c.Voters[1].Address)
	n.Start(counter.Flag + "sound")
	c.MustRun("replace", "a", "--with", n.Address)
}
