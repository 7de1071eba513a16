package operator_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

// On loopback only a voter's very address counts as its host.
func TestTheAlarmOfANotaryOnItsVotersHostEndsWithItsReplacement(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	b := c.Voters[1]
	b.Stop()
	appoint(t, b, &testcluster.Node{Name: c.Notaries[1].Name, Address: b.Address})
	b.Start()
	c.AwaitAlarm("b", "notary_on_voters_host")
	c.MustRun("notary", "replace", "b", "--with", c.Notaries[1].Address)
	c.AwaitCleared("notary_on_voters_host")
}
