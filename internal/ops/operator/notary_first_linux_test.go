package operator_test

import (
	"errors"
	"slices"
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func giveFirstNotary(t *testing.T, c *testcluster.Cluster, a, notary *testcluster.Node) {
	t.Helper()
	c.Await(func() error { return c.Operator.Appoint(t.Context(), a.Address, notary.Address) })
	c.Await(func() error {
		if voter := a.Status().GetVoter(); voter.GetNotary().GetRequests() == 0 || len(voter.GetKey()) == 0 {
			return errors.New("it has not called its notary yet")
		}
		return nil
	})
}

// Its peers are down, so no key under the notary can be listed before the snapshot is taken.
func TestASnapshotFromBeforeAFirstNotarysKeyIsListedIsRefused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a, notary := c.Voters[0], spareNotary(c, "a-notary")
	each(c.Voters[1:], (*testcluster.Node).Kill)
	giveFirstNotary(t, c, a, notary)
	a.Kill()
	revert := a.CopyWithMemory()
	each(c.Voters[:2], start)
	c.MustRun(replaceNotary("a", notary)...)
	mustSave(t, c, "pay Alice")
	each(c.Voters[:2], (*testcluster.Node).Kill)

	revert()
	a.Start()
	a.AwaitOwnAlarm("voter_unproven")
}

// A key under the first notary may be listed at any time, and the second would not know its record.
func TestAVoterTakesItsFirstNotaryWhollyBeforeAnyOther(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a, first, second := c.Voters[0], spareNotary(c, "a-notary"), spareNotary(c, "a-notary-2")
	key := a.Status().GetVoter().GetKey()
	each(c.Voters[1:], (*testcluster.Node).Kill)
	giveFirstNotary(t, c, a, first)
	c.Await(func() error { return c.Operator.Appoint(t.Context(), a.Address, first.Address) }) // The command is run again.
	if c.Operator.Appoint(t.Context(), a.Address, second.Address) == nil {
		t.Fatal("it has taken a second notary")
	}
	each(c.Voters[1:], start)
	c.MustRun(replaceNotary("a", first)...)
	if slices.Equal(key, a.Status().GetVoter().GetKey()) {
		t.Error("it still votes under the key that copies from before its notary hold")
	}
}
