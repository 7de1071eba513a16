package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"tally/internal/base/alarm"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/feed"
	"tally/internal/feed/feedtest"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// holder has a voter's credential, and serves the feed and the mesh from its blocks. Its offers and handovers come after a delay.
func (c *cluster) holder(name, address string, blocks []verify.Block, delay time.Duration) *testNode {
	n := c.start(Config{Name: name, Address: address, Voter: &Voter{
		Sealer: sealerOf, Barrier: c.logNonces, Amend: c.amend, Switched: func() bool { return true },
	}})
	c.check(n.Copy(blocks))
	ranges, t := feed.New(feed.Config{Log: n, Name: name, Address: address, Voter: true, Logger: n.cfg.Logger}), c.network.Transport(name, pki.Voter)
	go func() { _ = ranges.Run(c.Context()) }()
	t.Handle(transport.Mesh, func(conn *transport.Conn) {
		time.Sleep(delay)
		n.Serve(conn)
	})
	t.Handle(transport.Feed, func(conn *transport.Conn) {
		time.Sleep(delay)
		ranges.Serve(conn)
	})
	c.ports.Store(address, pkitest.Serve(c, t, nil))
	return n
}

// patientInquiry waits for all the answers, however slow the host is, but only when the voter has it wait.
type patientInquiry struct{ *Inquiry }

func (q patientInquiry) Inquire(addresses []string) func(context.Context) {
	await := q.Inquiry.Inquire(addresses)
	return func(ctx context.Context) {
		await(ctx)
		for _, a := range q.answers {
			<-a.done
		}
	}
}

// wiped is seat c's voter on an empty disk.
func (c *cluster) wiped(snapshot func(context.Context, []string) error, seeds ...string) *feedtest.Log {
	seats := c.log.Genesis.Membership.Seats
	n, logger := c.holder(seats[2].Identity, seats[2].Address, nil, 0), slog.New(slog.DiscardHandler)
	ranges := feed.New(feed.Config{
		Log: n, Dial: n.cfg.Dial, Name: n.cfg.Name, Address: n.cfg.Address, Seeds: seeds, Voter: true,
		Vetter: patientInquiry{NewInquiry(n.Node)}, Snapshot: snapshot, Alarms: alarm.NewBoard(logger), Logger: logger,
	})
	var following sync.WaitGroup
	c.Cleanup(following.Wait)
	following.Go(func() { _ = ranges.Follow(c.Context(), n.Accept) })
	return n.Log
}

func TestAVoterThatCatchesUpTakesNothingFromRetiredKeys(t *testing.T) {
	for name, forge := range map[string]func(*logtest.Log){
		"inside the epoch":          func(l *logtest.Log) { l.Fill(4) },
		"past its end":              func(l *logtest.Log) { l.Fill(500) },
		"in a gap that is shared":   func(l *logtest.Log) { l.Fill(30_000) },
		"with handovers of its own": func(l *logtest.Log) { l.Readmit(0); l.Readmit(1); l.Readmit(0); l.Fill(20) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			forger, seats := c.log.Fork(), c.log.Membership.Seats
			c.retire(5)
			forger.Append(logtest.Entry(777))
			forge(forger)
			const discarded = "discarded.example:7400"
			thief := c.holder(seats[0].Identity, discarded, forger.Blocks, 0)
			c.mu.Lock()
			thief.tree = &forger.Tree
			c.mu.Unlock()
			c.holder(seats[1].Identity, seats[1].Address, c.log.Blocks, 300*time.Millisecond)
			log := c.wiped(nil, discarded)
			c.await("the thief has been asked, or passed over", func() bool { return thief.Served.Load() > 0 || log.Head().Size > 0 })
			time.Sleep(200 * time.Millisecond) // for what it has sent to arrive
			c.ports.Delete(discarded)
			c.await("it has taken something", func() bool { return log.Head().Size > 0 })
			if first := log.Entry(0); first.Leaf() != c.log.Entries[0].Leaf() {
				t.Fatalf("it took %q on two retired keys", first.Command)
			}
			c.await("it has caught up", func() bool { return log.Head().Size == c.log.Tail.Size })
		})
	}
}

func TestAVoterInquiresAtEveryPeerHoweverManyAreListedBeforeASittingOne(t *testing.T) {
	c := newCluster(t)
	forger, seats := c.log.Fork(), c.log.Membership.Seats
	c.retire(5)
	forger.Append(logtest.Entry(777))
	forger.Fill(4)
	thief := c.holder(seats[0].Identity, "discarded.example:7400", forger.Blocks, 0)
	peers := []string{thief.cfg.Address}
	for i := range 10 {
		peers = append(peers, fmt.Sprintf("gone-%d.example:7400", i))
	}
	honest := c.holder("sitting", "sitting.example:7400", c.log.Blocks, 300*time.Millisecond) // It answers after the search.
	log := c.wiped(nil, append(peers, honest.cfg.Address)...)
	c.await("it has taken something", func() bool { return log.Head().Size > 0 })
	if first := log.Entry(0); first.Leaf() != c.log.Entries[0].Leaf() {
		t.Fatalf("it took %q on two retired keys", first.Command)
	}
	c.await("it has caught up", func() bool { return log.Head().Size == c.log.Tail.Size })
}

func TestAVoterTakesOldEpochsFromANodeWithNoSeatThatProvesThem(t *testing.T) {
	c := newCluster(t)
	c.retire(5)
	keeper := c.holder("outgoing", "outgoing.example:7400", c.log.Blocks[:3], 0) // It ends with the last handover.
	log := c.wiped(nil, keeper.cfg.Address)
	c.await("it has caught up", func() bool { return log.Head().Size == keeper.Head().Size })
}

func TestARetiredVoterThatCanProveNothingKeepsNoVoterFromASnapshot(t *testing.T) {
	c := newCluster(t)
	c.retire(5)
	seat := c.log.Membership.Seats[0]
	c.holder(seat.Identity, seat.Address, c.log.Blocks, 100*time.Millisecond).Pruned.Store(c.log.Tail.Size)
	retired := c.holder("retired", "retired.example:7400", c.log.Blocks[:1], 0)
	asked, note := context.WithCancel(context.Background())
	c.wiped(func(context.Context, []string) error { note(); return nil }, retired.cfg.Address)
	c.await("it asks for a snapshot", func() bool { return asked.Err() != nil })
}
