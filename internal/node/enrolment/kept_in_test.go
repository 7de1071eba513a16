package enrolment_test

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/net/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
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

// freeze keeps even the superuser from replacing a folder's files: each is a link to a name that leaves no room for a temporary one.
func (c cluster) freeze(folder string) {
	for _, file := range []string{config.CredentialFile, pki.CAFile, pki.KeptFile} {
		path := filepath.Join(folder, file)
		long := path + strings.Repeat("x", 250-len(file))
		if err := os.Rename(path, long); !os.IsNotExist(err) {
			testkit.Must(c.t, err)
		}
		testkit.Must(c.t, os.Symlink(long, path))
	}
}

func TestAUserWithAReadOnlyFolderGetsThroughARotation(t *testing.T) {
	c := start(t)
	alice := c.issue("alice")
	c.freeze(alice)
	c.atBank("rotate-ca", "begin")
	c.MustFail(exitUnavailable, []string{"credentials", "refresh", "--connection", alice}, "for the next start")
	c.atBank("rotate-ca", "finish")
	c.MustRun("--connection", alice, "submit", "by the command")
	_, err := c.clientOf(alice).Submit(c.Context(), client.NewCommand([]byte("by the client"), nil))
	testkit.Must(t, err)
	if c.generation(alice) != 0 {
		t.Error("the folder was written")
	}
}

func TestARenewalMendsACertificateThatStartsInTheFuture(t *testing.T) {
	c := start(t)
	c.redate(c.issue("alice"), func(certificate *x509.Certificate) { certificate.NotBefore = certificate.NotBefore.AddDate(0, 0, 30) })
	c.failsAtBank(exitFailed, "renew alice --connection nowhere", "in the future")
	c.atBank("renew", "alice")
	c.MustRun("--connection", c.copyOf(filepath.Join(c.bank, "users", "alice")), "submit", "today")
}
