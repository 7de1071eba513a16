package mesh

import (
	"context"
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

// These relays prove nothing false, so nobody can name them. The others must still get every entry, and take no snapshot.
func TestLearnersGetPastARelayThatOnlyPretends(t *testing.T) {
	for name, pretend := range map[string]func(m message, struck *atomic.Bool) []byte{
		"stalls inside a frame": func(m message, struck *atomic.Bool) []byte {
			honest := appendFrame(nil, m)
			if _, isChunk := m.(chunk); isChunk && !struck.Swap(true) {
				return honest[:len(honest)/2]
			} else if struck.Load() {
				return nil
			}
			return honest
		},
		"claims to have pruned": func(m message, struck *atomic.Bool) []byte {
			switch m := m.(type) {
			case holding:
				m.Oldest, m.Size = m.Size+1000, m.Size+1000
				return appendFrame(nil, m)
			case part:
				return appendFrame(nil, refusal{m.Serial})
			case chunk:
				struck.Store(true)
				return nil
			}
			return appendFrame(nil, m)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).running()
			nodes := c.listed(8, false)
			var struck atomic.Bool
			nodes[0].tamper.Store(new(func(m message) []byte { return pretend(m, &struck) }))
			c.await("the relay has struck", func() bool {
				c.awaitSize(c.fillLarge(100, 1000), nodes[1:]...)
				return struck.Load()
			})
			late := c.start(Config{Name: "late", Seeds: []string{nodes[0].cfg.Address}, Skip: func(_ context.Context, sources []feed.Holder) {
				if !slices.ContainsFunc(sources, func(h feed.Holder) bool { return h.Oldest == 0 }) {
					t.Errorf("it would take a snapshot on the word of %+v", sources)
				}
			}})
			c.awaitSize(c.fillLarge(100, 1000), append(nodes[1:], late)...)
		})
	}
}

func TestALearnerBackFromAnOutageAsksTheLearnersBeforeItTakesASnapshot(t *testing.T) {
	pruned := feed.Holder{Address: "voter", Oldest: 50, Size: 100}
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, log: logtest.New("mesh")}
		c.roster.Store(new(roster.Roster))
		skips := 0
		l := New(Config{Keys: nameKeys(""), Log: &testNode{Log: feedtest.NewLog(c.log.Genesis), cluster: c}, Skip: func(_ context.Context, sources []feed.Holder) {
			if slices.Equal(sources, []feed.Holder{pruned}) {
				skips++
			}
		}}).learner
		answer := func(address string, role pki.Roles, oldest uint64) {
			k := &link{conn: new(transport.Conn), holding: route.Holding{Oldest: oldest, Size: 100}}
			k.conn.Peer.Roles, l.calls[address] = role, &call{link: k}
		}
		time.Sleep(time.Minute)
		l.voters, l.calls["keeper"] = []string{"voter"}, new(call)
		answer("voter", pki.Voter, 50)
		l.lookElsewhere()
		time.Sleep(alarmAfter / 2)
		answer("keeper", pki.Learner, 0)
		if l.lookElsewhere(); skips > 0 {
			t.Error("it gave the learner that holds the entries no time")
		}
		time.Sleep(2 * alarmAfter)
		if l.lookElsewhere(); skips == 0 {
			t.Error("it waits on for a learner that sends nothing")
		}
	})
}
