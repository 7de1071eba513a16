//go:build knownbugs

package operator_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

// showIfItSaves is for voters that all lack a receipt's entry, so that any further receipt is of a second history.
func showIfItSaves(t *testing.T, c *testcluster.Cluster, first client.Receipt) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if second, err := save(ctx, c, "pay Bob"); err == nil {
		knownbugs.Show(t, "after a receipt for entry %d, a second history gives one for entry %d", first.Index, second.Index)
	}
}

func TestRegionsThatAreRestoredWithTheirLearnerMakeNoSecondHistory(t *testing.T) {
	c := startNotarized(t, testcluster.Options{Learners: 1})
	all := slices.Concat(c.Voters, c.Notaries, c.Learners)
	rollBack := copyStoppedDisks(t, all)
	each(all, start)
	first := mustSave(t, c, "pay Alice")
	each(all, (*testcluster.Node).Kill)
	rollBack()
	forget(t, c)
	each(all, start)
	showIfItSaves(t, c, first)
}

func TestAFalseWordBesideRestoredNotariesMakesNoSecondHistory(t *testing.T) {
	c := startNotarized(t, testcluster.Options{Learners: 1})
	all := votersAndNotaries(c)
	rollBack := copyStoppedDisks(t, all)
	each(all, start)
	first := mustSave(t, c, "pay Alice", c.Learners...)
	each(append(all, c.Learners...), (*testcluster.Node).Kill)
	rollBack()
	forget(t, c)
	each(all, start)
	c.Run(resume("--no-witnesses")...)
	showIfItSaves(t, c, first)
}

func TestWithoutNotariesAVoterThatGoesBackWithItsMemoryForksNothingBesideAPeerThatWasAway(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	showIfItSaves(t, c, revertBesideAPeerThatWasAway(t, c))
}
