package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/net/framedrpc"
	"tally/internal/testing/kit/logtest"
)

// unconnected is a reader of the voters, for reads that make no call.
func unconnected(t *testing.T) *Reader {
	r := &Reader{trust: logtest.Must(NewTrust(logtest.New("silent").Genesis)), life: t.Context()}
	for _, voter := range r.voters() {
		r.nodes.Store(voter, &node{target: voter, frames: framedrpc.NewTransport(nil)})
	}
	return r
}

func TestReadsAreNotMovedStraightBackToASilentVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{Reader: unconnected(t), router: newRouter(1)}
		wantFirst := func(seat int32) {
			t.Helper()
			if c.ReadNearby(); c.favourite.Load() != seat {
				t.Errorf("reads start at seat %d, not %d", c.favourite.Load(), seat)
			}
		}
		for _, route := range c.router.routes {
			route.up = true
		}
		c.router.home = c.router.routes[1]
		wantFirst(1)
		logtest.Must(ask(t.Context(), c.Reader, func(ctx context.Context, n *node) (bool, error) {
			if n.target == c.voters()[1] {
				<-ctx.Done()
			}
			return true, ctx.Err()
		}))
		wantFirst(2)
		time.Sleep(5 * time.Second)
		wantFirst(1)
		c.router.home = c.router.routes[0]
		wantFirst(0)
	})
}
