//go:build knownbugs

package mesh

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/feed"
	"tally/internal/feed/roster"
	"tally/internal/testing/knownbugs"
)

func TestALearnerFindsTheOneHolderInALargeRosterBeforeItTakesASnapshot(t *testing.T) {
	c := newCluster(t)
	c.unswitched = true // So the roster stays as it is.
	c.running()
	keeper := c.learner("keeper")
	c.awaitSize(c.fill(100), keeper)
	old := roster.Roster{Version: 1, Members: []roster.Member{{Name: "back", Address: "back.example:7400", Standing: roster.Slow}}}
	present := roster.Roster{Version: 2, Members: slices.Clone(old.Members)}
	for i := range 600 {
		name := fmt.Sprintf("branch-%03d", i)
		present.Members = append(present.Members, roster.Member{Name: name, Address: name + ".example:7400", Standing: roster.Slow})
	}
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
		knownbugs.Show(t, "it turned to a snapshot, though the keeper holds every entry")
	}
}

func TestARelayCannotInventItsChildsReport(t *testing.T) {
	c := newCluster(t)
	relay, _ := c.soleRelay()
	if claimFor(c.voters[0], relay.cfg.Name, "absent", false) {
		knownbugs.Show(t, "the voter takes the relay's word that a learner which never ran holds a million entries")
	}
}

func TestALearnerCannotInventAnothersReportWhileTheLogStands(t *testing.T) {
	c := newCluster(t)
	_, leaf := c.soleRelay()
	if claimFor(c.voters[0], leaf.cfg.Name, "absent", true) {
		knownbugs.Show(t, "the voter takes a leaf's word that a stopped learner is ahead of it, which stops a resume")
	}
}
