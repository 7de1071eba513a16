package enrolment_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

// The voters count only a client as acting for an owner. The folder decides alone while they cannot be asked.
func TestAViewerThatIsLeftDoesNotHandOnARevokedOwnersAccounts(t *testing.T) {
	c := startPlain(t)
	for _, owner := range []string{"ann", "bob"} {
		c.issue(owner)
		if owner == "bob" {
			c.atBank("issue", "bob+books", "--role", "viewer")
		}
		c.atBank("revoke", owner)
		c.failsAtBank(exitFailed, "issue "+owner+"+new --role client", "--same-holder")
		c.failsAtBank(exitFailed, "issue "+owner+"+new --role client --connection nowhere", "--same-holder")
	}
}

func TestNoViewerIsIssuedOrInvitedUntilTheUpgradeIsFinished(t *testing.T) {
	c := startWith(t, testcluster.Options{FifthRules: true})
	c.atBank("delegate")
	c.failsAtBank(exitFailed, "issue admin+books --role viewer", "needs rules 6")
	c.failsAtBank(exitFailed, "invite admin+audit --role viewer", "needs rules 6")
	c.MustRun("upgrade", "finish")
	c.atBank("issue", "admin+books", "--role", "viewer")
	c.atBank("invite", "admin+audit", "--role", "viewer")
}
