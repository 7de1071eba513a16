package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/feed/feedtest"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestFarBehindNodeTriesASnapshotOnceAndThenCopies(t *testing.T) {
	c := newLoneCluster(t)
	size := c.fill(farBehind + 1)
	c.withVoters()
	var tries atomic.Int64
	n := c.start(Config{Name: "late", Log: feedtest.NewLog(c.log.Genesis), SkipBeyond: farBehind, MaySkip: func() bool { return true }, Snapshot: func(context.Context, []string) error {
		tries.Add(1)
		return errors.New("nobody has one")
	}})
	go n.keepPolling()
	c.awaitSize(size, n)
	if tries.Load() != 1 || len(n.cfg.Alarms.List()) > 0 {
		t.Fatalf("it tried %d times, and has the alarms %v", tries.Load(), n.cfg.Alarms.List())
	}
}

func (n *testNode) keepPolling() {
	for n.ctx.Err() == nil {
		n.Poll(n.ctx)
	}
}

func TestPollingFollowsTheLogPastALiar(t *testing.T) {
	c := newCluster(t).withVoters()
	c.voters[0].log.Spoil.Store(new(feedtest.FlipBit))
	full, thin := c.learner("full"), c.start(Config{Name: "thin", Thin: true})
	go full.keepPolling()
	go thin.keepPolling()
	for range 3 {
		c.awaitSize(c.certify(func(l *logtest.Log) { l.Fill(10); l.Readmit(1); l.Fill(10) }), full, thin)
	}
	if full.log.Entry(3).Withheld != nil || thin.log.Entry(3).Withheld == nil {
		t.Error("only the full learner should hold attachments")
	}
}

func TestANodeThatStopsEndsTheSnapshotThatPollingBegan(t *testing.T) {
	c := newLoneCluster(t)
	c.fill(farBehind + 1)
	c.withVoters()
	begun := make(chan context.Context, 1)
	n := c.start(Config{Name: "late", SkipBeyond: farBehind, MaySkip: func() bool { return true }, Snapshot: func(ctx context.Context, _ []string) error {
		begun <- ctx
		<-t.Context().Done()
		return context.Canceled
	}})
	go n.keepPolling()
	transfer := <-begun
	if n.stop(); transfer.Err() == nil {
		t.Error("the transfer goes on")
	}
}

func TestPollingLeavesAPrunedEntryToAMeshThatComesBack(t *testing.T) {
	c := newCluster(t).withVoters()
	c.fill(100)
	for _, v := range c.voters {
		v.log.Pruned.Store(50)
	}
	var tries atomic.Int64
	n := c.start(Config{Name: "late", Snapshot: func(context.Context, []string) error {
		tries.Add(1)
		return errors.New("nobody has one")
	}})
	outage, meshIsBack := context.WithTimeout(t.Context(), meshTime/5)
	defer meshIsBack()
	if n.Poll(outage); tries.Load() > 0 {
		t.Error("it turned to a snapshot at the word of the first voter")
	}
	for tries.Load() == 0 { // With no mesh it must.
		n.Poll(t.Context())
	}
}

func TestPollingTakesNothingThatMayComeFromRetiredKeys(t *testing.T) {
	c := newCluster(t).withVoters()
	c.fill(10)
	var asked atomic.Bool
	n := c.start(Config{Name: "late", Doubts: func(verify.Certificate, string, pki.Identity) bool { asked.Store(true); return true }})
	for !asked.Load() && n.log.Head().Size == 0 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		n.Poll(ctx)
		cancel()
	}
	if size := n.log.Head().Size; size > 0 {
		t.Errorf("it took %d entries", size)
	}
}
