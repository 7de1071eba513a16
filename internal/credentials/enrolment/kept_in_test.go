package enrolment_test

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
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
	testcluster.Simulate(t, func(t *testing.T) {
		c := start(t)
		c.failsAtBank(exitFailed, "revoke admin", "cannot revoke itself")
		c.issue("alice")
		c.MustRun("submit", "after the refusal")

		c.atBank("revoke", "admin", "--connection", "nowhere")
		c.failsAtBank(exitFailed, "publish", "cannot revoke itself")
		c.MustRun("submit", "after the second")
	})
}

func TestAnEnrolledHolderKeepsANameThatTheFolderIssuedForOtherRoles(t *testing.T) {
	c := start(t)
	alice := c.JoinUser("alice", pki.Client)
	c.atBank("issue", "alice", "--role", "monitor", "--connection", "nowhere")
	monitor := c.copyOf(filepath.Join(c.bank, "users", "alice"))
	serial := pki.Serial(certificateIn(monitor))
	c.failsAtBank(exitFailed, "publish", "another holder", "alice")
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
func (c cluster) freeze(folder string, files ...string) {
	for _, file := range files {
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
	c.freeze(alice, config.CredentialFile, pki.CAFile, pki.KeptFile)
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
	testcluster.Simulate(t, func(t *testing.T) {
		c := start(t)
		c.redate(c.issue("alice"), func(certificate *x509.Certificate) { certificate.NotBefore = certificate.NotBefore.AddDate(0, 0, 30) })
		c.failsAtBank(exitFailed, "renew alice --connection nowhere", "must be logged")
		c.atBank("renew", "alice")
		c.MustRun("--connection", c.copyOf(filepath.Join(c.bank, "users", "alice")), "submit", "today")
	})
}

func TestAUserWithAReadOnlyCredentialGetsThroughARotation(t *testing.T) {
	c := start(t)
	alice := c.issue("alice")
	c.freeze(alice, config.CredentialFile)
	c.atBank("rotate-ca", "begin")
	c.MustFail(exitUnavailable, []string{"credentials", "refresh", "--connection", alice}, "for the next start")
	c.atBank("rotate-ca", "finish")
	c.Await(func() error {
		c.Run("credentials", "refresh", "--connection", alice)
		if !logtest.Must(pki.ReadCAFile(filepath.Join(alice, pki.CAFile))).Retired(certificateIn(alice)) {
			return errors.New("her CA file still has the old root")
		}
		return nil
	})
	c.MustRun("--connection", alice, "submit", "by the command")
	_, err := c.clientOf(alice).Submit(c.Context(), client.NewCommand([]byte("by the client"), nil))
	testkit.Must(t, err)
}

func TestANameThatAFastClockIssuedWorksAgainAfterARevocation(t *testing.T) {
	c := start(t)
	for name, revoke := range map[string][]string{"alice": {"credentials", "revoke"}, "bob": {"credentials", "--dir", c.bank, "revoke"}} {
		early := c.issue(name)
		c.redate(early, func(certificate *x509.Certificate) { certificate.NotBefore = certificate.NotBefore.AddDate(0, 0, 30) })
		c.atBank("publish")
		c.MustRun(append(revoke, name)...)
		c.atBank("publish")
		c.MustRun("--connection", c.issue(name, "--same-holder"), "submit", "today")
		if !logtest.Must(pki.ReadCAFile(filepath.Join(c.bank, pki.CAFile))).Revoked.Covers(certificateIn(early)) {
			t.Errorf("the early certificate of %s would work once it starts", name)
		}
	}
}

func TestARotationWaitsForARenewalThatALostCopyOfTheFolderMade(t *testing.T) {
	c := start(t)
	first := c.issue("alice")
	lost := cluster{c.Cluster, t, c.copyOf(c.bank)}
	lost.atBank("renew", "alice")
	c.atBank("rotate-ca", "begin")
	c.MustRun("credentials", "refresh", "--connection", first)
	c.failsAtBank(exitFailed, "rotate-ca finish --force", "no record", "alice")
	c.atBank("renew", "alice")
	c.atBank("rotate-ca", "finish")
	c.MustRun("--connection", c.copyOf(filepath.Join(c.bank, "users", "alice")), "submit", "still here")
}

func TestARotationDoesNotWaitForANodeThatHasACertificateOfTheNewRoot(t *testing.T) {
	c := start(t)
	c.atBank("rotate-ca", "begin")
	c.awaitGeneration(2, c.Voters...)
	c.atBank("renew", "a")
	a := c.Voters[0]
	a.Stop()
	renewed := logtest.Must(os.ReadFile(filepath.Join(c.bank, "nodes", "a", config.CredentialFile)))
	testkit.Must(t, os.WriteFile(filepath.Join(a.Dir, config.CredentialFile), renewed, 0o600))
	a.Start()
	a.AwaitReady()
	c.atBank("delegate")
	c.atBank("rotate-ca", "finish")
	c.MustRun("submit", "after it")
}

func TestSettingsThatAreIssuedAfterARotationNameTheVotersWhileNoneAnswers(t *testing.T) {
	c := start(t)
	c.atBank("rotate-ca", "begin")
	c.atBank("rotate-ca", "finish")
	for _, n := range c.Voters {
		n.Stop()
	}
	if voters := logtest.Must(config.ReadConnection(c.issue("alice", "--same-holder", "--timeout", "1s"))).Voters; len(voters) != len(c.Voters) {
		t.Errorf("her settings name the voters %v", voters)
	}
}
