package feed

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tally/internal/feed/feedtest"
	"tally/internal/feed/local"
	"tally/internal/testing/kit/logtest"
)

func TestASurvivorThatLagsTakesASnapshotThoughAThinPeerHasItsNextEntry(t *testing.T) {
	if err := catchUpPastPruned(t, true, false); err != nil {
		t.Fatalf("with no thin peer: %v", err)
	}
	if err := catchUpPastPruned(t, false, true); err != nil {
		t.Fatalf("with no successor: %v", err)
	}
	if err := catchUpPastPruned(t, true, true); err != nil {
		t.Errorf("the survivor gets no entries, and turns to no snapshot: %v", err)
	}
}

// catchUpPastPruned has a voter fetch entries that the only full source has pruned. It gives nil if the voter gets them, or turns to a snapshot.
func catchUpPastPruned(t *testing.T, successor, thinPeer bool) error {
	c := newLoneCluster(t)
	c.fill(10)
	early := len(c.log.Blocks)
	pruned := c.fill(10)
	c.fill(10)
	if successor {
		c.log = c.log.Successor()
	}
	start := func(cfg Config, blocks int) *testNode {
		log := feedtest.NewLog(c.log.Genesis)
		c.copyInto(log, c.log.Blocks[:blocks])
		cfg.Log = log
		return c.start(cfg)
	}
	survivor := start(Config{Name: "survivor", Voter: true}, early)
	peers := []*testNode{start(Config{Name: "full", Voter: true}, len(c.log.Blocks))}
	peers[0].log.Pruned.Store(pruned)
	if thinPeer {
		thin := start(Config{Name: "thin", Thin: true}, len(c.log.Blocks))
		thin.log.Spoil.Store(new(func(s *local.Span) { *s = s.Thinned() }))
		peers = append(peers, thin)
	}
	var err error
	for range 3 { // It may take a refusal to learn what a peer lacks.
		var sources []*source
		for _, peer := range peers {
			sources = append(sources, logtest.Must(openWithin(t.Context(), survivor.cfg.Dial, peer.cfg.Address, time.Minute, false)))
		}
		_, err = survivor.fetchFrom(sources, survivor.log.Accept)
		for _, s := range sources {
			s.hangUp()
		}
		if errors.As(err, new(goneError)) || survivor.log.Head().Size == c.log.Tail.Size {
			return nil
		}
	}
	return fmt.Errorf("it holds %d entries of %d (error %w)", survivor.log.Head().Size, c.log.Tail.Size, err)
}
