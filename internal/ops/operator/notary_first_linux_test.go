package operator_test

import (
	"errors"
	"testing"

	"tally/internal/testing/kit/testcluster"
)

// Its peers are down, so no key under the notary can be listed before the snapshot is taken.
func TestASnapshotFromBeforeAFirstNotarysKeyIsListedIsRefused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	a, notary := c.Voters[0], spareNotary(c, "a-notary")
	each(c.Voters[1:], (*testcluster.Node).Kill)
	c.Await(func() error { return c.Operator.Appoint(t.Context(), a.Address, notary.Address) })
	c.Await(func() error {
		if voter := a.Status().GetVoter(); voter.GetNotary().GetRequests() == 0 || len(voter.GetKey()) == 0 {
			return errors.New("it has not called its notary yet")
		}
		return nil
	})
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
