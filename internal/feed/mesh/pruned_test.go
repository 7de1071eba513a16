package mesh

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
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

// waitFor gives the time that a learner behind a handover waits for the one holder of its next entry, which acts once a second.
func waitFor(t *testing.T, size uint64, act func(l *learner, k *link, far net.Conn, second int)) (waited time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, log: logtest.New("mesh")}
		c.roster.Store(new(roster.Roster))
		c.log.Fill(2000)
		c.log.Readmit(0)
		whole := feedtest.NewLog(c.log.Genesis)
		c.check(whole.Copy(c.log.Blocks))
		skipped := false
		l := New(Config{Keys: nameKeys(""), Log: &testNode{Log: feedtest.NewLog(c.log.Genesis), cluster: c}, Skip: func(_ context.Context, sources []feed.Holder) {
			skipped = len(sources) == 1
		}}).learner
		l.heard.Store(whole.Head().Trust.History())
		voter := &link{conn: new(transport.Conn), holding: route.Holding{Oldest: 50, Size: 9000}}
		voter.conn.Peer.Roles = pki.Voter
		k := &link{node: l.Node, called: "keeper", conn: new(transport.Conn), holding: route.Holding{Size: size}}
		near, far := net.Pipe()
		defer func() { c.check(far.Close()) }()
		k.socket.Conn, k.reader = near, bufio.NewReader(arrivals{k})
		go func() { _, _ = k.read() }()
		l.voters, l.calls["voter"], l.calls["keeper"] = []string{"voter"}, &call{link: voter}, &call{link: k}
		for second := 0; !skipped && waited < 2*mostGrace; second++ {
			act(l, k, far, second)
			time.Sleep(reportTime)
			waited += reportTime
			l.lookElsewhere()
		}
	})
	return waited
}

func TestALearnerWaitsForAHolderThatIsGettingThereButNotForGood(t *testing.T) {
	grow := func(l *learner, k *link, _ net.Conn, _ int) { _ = l.handle(k, holding{Size: k.holding.Size + 1}) }
	trickle := func(frame []byte) func(*learner, *link, net.Conn, int) {
		return func(_ *learner, _ *link, far net.Conn, second int) { logtest.Must(far.Write(frame[5*second:][:5])) }
	}
	say := func(m refusal) func(*learner, *link, net.Conn, int) {
		return func(l *learner, k *link, _ net.Conn, _ int) { _ = l.handle(k, m) }
	}
	bytes := make([]byte, 10_000)
	for name, tc := range map[string]struct {
		size uint64
		act  func(*learner, *link, net.Conn, int)
		want time.Duration
	}{
		"it nears the handover": {100, grow, mostGrace},
		"it stands before it":   {100, func(*learner, *link, net.Conn, int) {}, 0},
		"it only grows past it": {3000, grow, 0},
		"it is busy":            {3000, say(busy), mostGrace},
		"its link keeps breaking": {3000, func(l *learner, k *link, _ net.Conn, second int) {
			if l.calls["keeper"].link = nil; second < 8 || second%6 == 0 {
				l.calls["keeper"].link = k
				_ = l.handle(k, busy)
			}
		}, mostGrace},
		"it only refuses":            {3000, say(refusal{Serial: 1}), 0},
		"its range is arriving":      {3000, trickle(appendFrame(nil, part{segment: segment{Entries: bytes}})), mostGrace},
		"something else is arriving": {3000, trickle(appendFrame(nil, hello{Address: string(bytes)})), 0},
	} {
		if got := waitFor(t, tc.size, tc.act) - sendTime; got < tc.want || got > tc.want+2*reportTime {
			t.Errorf("%s: the learner waited %v longer than usual, want %v", name, got, tc.want)
		}
	}
}

func TestALearnerAsksHoldersThatItsOwnRosterLacksBeforeItTakesASnapshot(t *testing.T) {
	for _, known := range []string{"to the voters", "as a seed"} {
		t.Run(known, func(t *testing.T) {
			c := newCluster(t)
			c.unswitched = true // So the roster stays as it is.
			c.running()
			keeper := c.learner("keeper")
			c.awaitSize(c.fill(100), keeper)
			old := roster.Roster{Version: 1, Members: []roster.Member{{Name: "back", Address: "back.example:7400", Standing: roster.Slow}}}
			present := roster.Roster{Version: 2, Members: slices.Clone(old.Members)}
			var skipped atomic.Bool
			cfg := Config{Name: "back", Skip: func(_ context.Context, sources []feed.Holder) {
				if !slices.ContainsFunc(sources, func(h feed.Holder) bool { return h.Oldest == 0 }) {
					skipped.Store(true)
				}
			}}
			if known == "as a seed" {
				cfg.Seeds = []string{keeper.cfg.Address}
			} else {
				present.Members = append(present.Members, roster.Member{Name: "keeper", Address: keeper.cfg.Address, Standing: roster.Slow})
			}
			c.roster.Store(&old)
			for _, v := range c.voters {
				v.Pruned.Store(50)
				v.step(func(now time.Duration) { v.noteRoster(now, present) })
			}
			n := c.start(cfg)
			c.await("it has the log, or has given it up", func() bool { return n.Head().Size > 0 || skipped.Load() })
			if n.Head().Size == 0 {
				t.Fatal("it turned to a snapshot, though the keeper holds every entry")
			}
		})
	}
}

// The keeper has no room for another range. On a narrow uplink that lasts as long as a herd copies from it.
func TestALearnerWaitsForAHolderThatIsBusy(t *testing.T) {
	c := newCluster(t)
	c.running()
	keeper := c.learner("keeper")
	c.awaitSize(c.fill(100), keeper)
	for _, v := range c.voters {
		v.Pruned.Store(50)
	}
	for i := range learnerRanges {
		c.await("a place is taken", func() bool { return keeper.serving.Take(fmt.Sprint("other-", i)) })
	}
	var skipped atomic.Bool
	back := c.start(Config{Name: "back", Seeds: []string{keeper.cfg.Address}, Skip: func(_ context.Context, sources []feed.Holder) {
		if !slices.ContainsFunc(sources, func(h feed.Holder) bool { return h.Oldest == 0 }) {
			skipped.Store(true)
		}
	}})
	began := time.Now()
	c.await("it has waited, or given up", func() bool { return skipped.Load() || time.Since(began) > 3*sendTime })
	if skipped.Load() {
		t.Fatalf("it turns to a snapshot after %v, though the keeper answers and holds every entry", time.Since(began).Round(time.Second))
	}
	keeper.serving.Release("other-0")
	c.awaitSize(100, back)
}

func TestAFirstRangeOfLargeEntriesIsShort(t *testing.T) {
	c := newCluster(t)
	const entries, attachment = 40, 200_000
	for range entries {
		c.fillLarge(1, attachment)
	}
	keeper, asker := c.learner("keeper"), c.learner("asker")
	c.check(keeper.Copy(c.log.Blocks))
	k := logtest.Must(asker.dial(c.Context(), keeper.cfg.Address))
	defer k.close()
	k.send(fetch{Serial: 1, To: entries})
	for bytes := 0; ; {
		p, isPart := logtest.Must(k.read()).(part)
		if bytes += len(p.Entries); bytes > leastRange+2*attachment {
			t.Fatalf("%d bytes with no certificate, on a link of unknown width", bytes)
		}
		if isPart && p.Certified {
			return
		}
	}
}

func TestAFarBehindLearnerTriesASnapshotOnceAndThenCopies(t *testing.T) {
	const far = 100
	c := newCluster(t)
	size := c.fill(far + 1)
	var skipper atomic.Pointer[feed.Node]
	n := c.start(Config{Name: "late", Skip: func(ctx context.Context, sources []feed.Holder) {
		if s := skipper.Load(); s != nil {
			s.Skip(ctx, sources)
		}
	}})
	var tries atomic.Int64
	skipper.Store(feed.New(feed.Config{
		Log: n.Log, SkipBeyond: far, MaySkip: func() bool { return true }, Alarms: n.cfg.Alarms, Logger: n.cfg.Logger,
		Snapshot: func(context.Context, []string) error { tries.Add(1); return errors.New("nobody has one") },
	}))
	n.Stuck.Lock() // or it could copy the log before it looks
	c.running().await("it tries a snapshot", func() bool { return tries.Load() > 0 })
	n.Stuck.Unlock()
	c.awaitSize(size, n)
	c.await("it has no alarm", func() bool { return len(n.cfg.Alarms.List()) == 0 })
	if tries.Load() != 1 {
		t.Errorf("it tried %d times", tries.Load())
	}
}
