package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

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

func TestASilentVoterHoldsUpOnlyTheFirstPrunedRead(t *testing.T) {
	for silent := 1; silent <= 2; silent++ {
		synctest.Test(t, func(t *testing.T) {
			r := unconnected(t)
			read := func(ctx context.Context, n *node, _ demand) (none reply[historyPage], _ error) {
				if n.target == r.voters()[silent] {
					<-ctx.Done()
				}
				return none, connect.NewError(connect.CodeOutOfRange, "pruned")
			}
			began := time.Now()
			for range 20 {
				if _, err := believeUnlessPruned(t.Context(), r, Freshness{}, read); !errors.Is(err, ErrPruned) {
					t.Fatal(err)
				}
			}
			if waited := time.Since(began); waited != spareTime {
				t.Errorf("with seat %d silent, the reads waited for %v", silent, waited)
			}
		})
	}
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

func TestTwoVotersThatAreOftenApartDoNotWaitForASilentThird(t *testing.T) {
	for silent := range 3 {
		synctest.Test(t, func(t *testing.T) {
			r := unconnected(t)
			var calls atomic.Uint64
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := askTwoVoters(ctx, r, demand{}, func(ctx context.Context, n *node, _ demand) (reply[bool], error) {
				if n.target == r.voters()[silent] {
					<-ctx.Done()
					return reply[bool]{}, ctx.Err()
				}
				return reply[bool]{open: &claim{at: Verified{Index: min(calls.Add(1), 9)}}}, nil
			})
			if err != nil {
				t.Errorf("with seat %d silent: %v", silent, err)
			}
		})
	}
}
