package mesh

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/feed"
	"tally/internal/feed/feedtest"
	"tally/internal/feed/roster"
	"tally/internal/feed/route"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
)

// branches are leaves that never ran.
func branches(count int) (members []roster.Member) {
	for i := range count {
		name := fmt.Sprintf("branch-%03d", i)
		members = append(members, roster.Member{Name: name, Address: name + ".example:7400", Standing: roster.Slow})
	}
	return members
}

func TestALearnerFindsTheOneHolderInALargeRosterBeforeItTakesASnapshot(t *testing.T) {
	c := newCluster(t)
	c.unswitched = true // So the roster stays as it is.
	c.running()
	keeper := c.learner("keeper")
	c.awaitSize(c.fill(100), keeper)
	old := roster.Roster{Version: 1, Members: []roster.Member{{Name: "back", Address: "back.example:7400", Standing: roster.Slow}}}
	present := roster.Roster{Version: 2, Members: slices.Concat(old.Members, branches(600))}
	present.Members = append(present.Members, roster.Member{Name: "keeper", Address: keeper.cfg.Address, Standing: roster.Slow})
	c.roster.Store(&old)
	for _, v := range c.voters {
		v.Pruned.Store(50)
		v.step(func(now time.Duration) { v.noteRoster(now, present) })
	}
	var skipped atomic.Bool
	n := c.start(Config{Name: "back", Skip: func(_ context.Context, sources []feed.Holder) {
		if !slices.ContainsFunc(sources, func(h feed.Holder) bool { return h.Oldest == 0 }) {
			skipped.Store(true)
		}
	}})
	c.await("it has the log, or has given it up", func() bool { return n.Head().Size > 0 || skipped.Load() })
	if n.Head().Size == 0 {
		t.Fatal("it turned to a snapshot, though the keeper holds every entry")
	}
}

// The clock is the test's own, so the times are the design's.
func TestSilentLearnersAreAllCalledAtABoundedRateAndStopNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const members = 1000
		c := &cluster{T: t, log: logtest.New("mesh")}
		c.roster.Store(&roster.Roster{Version: 1, Members: branches(members)})
		var mu sync.Mutex
		calls, total, skips := map[string]int{}, 0, 0
		l := New(Config{
			Keys: nameKeys(""),
			Log:  &testNode{Log: feedtest.NewLog(c.log.Genesis), cluster: c},
			Skip: func(context.Context, []feed.Holder) { skips++ },
			Dial: func(ctx context.Context, address, _ string) (*transport.Conn, error) {
				mu.Lock()
				calls[address]++
				total++
				mu.Unlock()
				<-ctx.Done()
				return nil, ctx.Err()
			},
		}).learner
		defer l.tasks.Wait()
		defer l.stop()
		voter := &link{conn: new(transport.Conn), holding: route.Holding{Oldest: 50, Size: 9000}, hinted: 1}
		voter.conn.Peer.Roles = pki.Voter
		l.voters, l.calls["voter"] = []string{"voter"}, &call{link: voter}
		const mostLooks = sweepTries*members/sweepCalls + 10
		for look := 1; look <= mostLooks; look++ {
			l.lookElsewhere()
			time.Sleep(reportTime)
			mu.Lock()
			if total > mostCanvassed+look*sweepCalls || skips > 0 && len(calls) < members {
				t.Errorf("after %d looks: %d calls to %d learners, and %d snapshots", look, total, len(calls), skips)
				look = mostLooks
			}
			mu.Unlock()
		}
		if skips == 0 || total > sweepTries*members {
			t.Errorf("%d snapshots after %d calls", skips, total)
		}
	})
}

// Behind an uplink that a herd has filled, the first handshake may take that long.
func TestALearnerWaitsForAHolderThatIsSlowToAnswer(t *testing.T) {
	waited := waitFor(t, 3000, func(l *learner, k *link, _ net.Conn, second int) {
		if l.calls["keeper"].link = nil; second >= 10 {
			l.calls["keeper"].link = k
			_ = l.handle(k, busy)
		}
	})
	if waited < mostGrace {
		t.Errorf("it turns to a snapshot after %v, while it is still calling the keeper", waited)
	}
}

func TestAHolderThatAnswersLateHasTheUsualTimeToSend(t *testing.T) {
	const late = 12
	waited := waitFor(t, 3000, func(l *learner, k *link, _ net.Conn, second int) {
		if l.calls["keeper"].link = nil; second >= late {
			l.calls["keeper"].link = k
			_ = l.handle(k, holding(k.holding))
		}
	})
	if want := late*reportTime + sendTime; waited < want || waited > want+2*reportTime {
		t.Errorf("it turns to a snapshot after %v, want %v", waited, want)
	}
}
