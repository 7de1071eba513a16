package enrolment_test

import (
	"path/filepath"
	"testing"

	"tally/internal/net/pki"
)

func TestARotationWaitsForTheNewKeyOfANameThatOnceEnrolled(t *testing.T) {
	c := start(t)
	c.JoinUser("alice", pki.Client)
	alice := c.issue("alice", "--same-holder")
	c.atBank("rotate-ca", "begin")
	c.failsAtBank(exitFailed, "rotate-ca finish --force", "only from the old CA", "alice")
	c.MustRun("credentials", "refresh", "--connection", alice)
	c.atBank("rotate-ca", "finish")
	c.MustRun("--connection", alice, "submit", "still here")
}

func TestTheOnlyAdminIsNotRevokedByWayOfTheFolder(t *testing.T) {
	c := start(t)
	c.failsAtBank(exitFailed, "revoke admin", "cannot revoke itself")
	c.issue("alice")
	c.MustRun("submit", "after the refusal")

	c.atBank("revoke", "admin", "--connection", "nowhere")
	c.failsAtBank(exitFailed, "publish", "cannot revoke itself")
	c.MustRun("submit", "after the second")
}

func TestAnEnrolledHolderKeepsANameThatTheFolderIssuedForOtherRoles(t *testing.T) {
	c := start(t)
	alice := c.JoinUser("alice", pki.Client)
	c.atBank("issue", "alice", "--role", "monitor", "--connection", "nowhere")
	monitor := c.copyOf(filepath.Join(c.bank, "users", "alice"))
	serial := pki.Serial(certificateIn(monitor))
	c.failsAtBank(exitFailed, "publish", "another holder", serial)
	c.atBank("rotate-ca", "begin")
	if out := c.Run("credentials", "refresh", "--connection", monitor); out.Code == 0 {
		t.Error("the monitor has taken the name")
	}
	c.atBank("revoke", serial)
	c.atBank("publish")
	c.atBank("rotate-ca", "finish")
	c.MustRun("--connection", alice, "submit", "still here")
}

func TestARotationFromAnOldCopyOfTheFolderWaitsForThoseIssuedSince(t *testing.T) {
	c := start(t)
	old := cluster{c.Cluster, t, c.copyOf(c.bank)}
	c.issue("alice")
	c.issue("bob")
	old.atBank("rotate-ca", "begin")
	old.failsAtBank(exitFailed, "rotate-ca finish --force", "no record", "alice, bob")
	alice := old.issue("alice", "--same-holder")
	old.atBank("revoke", "bob")
	old.atBank("rotate-ca", "finish")
	c.MustRun("--connection", alice, "submit", "still here")
}
