package mesh

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"tally/internal/feed"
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
