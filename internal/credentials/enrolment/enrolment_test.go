package enrolment_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

const exitFailed, exitUsage, exitUnavailable, exitNotFound, exitUnhealthy = 1, 2, 3, 4, 6

// cluster is one whose operator's folder is apart from every folder in use, so no file reaches anybody.
type cluster struct {
	*testcluster.Cluster
	t    *testing.T
	bank string
}

func start(t *testing.T) cluster {
	c := startPlain(t)
	c.atBank("delegate")
	return c
}

// startPlain is start for a cluster whose voters issue no certificates.
func startPlain(t *testing.T) cluster { return startWith(t, testcluster.Options{}) }

func startWith(t *testing.T, options testcluster.Options) cluster {
	testcluster.Parallel(t)
	c := cluster{testcluster.Start(t, options), t, t.TempDir()}
	c.RootDir = c.bank
	for _, file := range []string{pki.AuthorityFile, pki.CAFile, pki.CertificatesFile, config.GenesisFile} {
		testkit.Must(t, os.Rename(filepath.Join(c.Dir, file), filepath.Join(c.bank, file)))
	}
	return c
}

func (c cluster) atBank(args ...string) string {
	c.t.Helper()
	return c.MustRun(append([]string{"credentials", "--dir", c.bank}, args...)...)
}

func (c cluster) learner(name string) *testcluster.Node {
	c.t.Helper()
	n := c.JoinNode(name, pki.Learner)
	n.Start()
	n.AwaitReady()
	return n
}

func (c cluster) generation(folder string) int {
	certificate, err := pki.ReadCertificate(filepath.Join(folder, config.CredentialFile))
	testkit.Must(c.t, err)
	return pki.Generation(certificate)
}

func (c cluster) awaitGeneration(want int, nodes ...*testcluster.Node) {
	c.t.Helper()
	for _, n := range nodes {
		c.Await(func() error {
			if got := c.generation(n.Dir); got != want {
				return fmt.Errorf("the certificate of %s is of generation %d", n.Name, got)
			}
			return nil
		})
	}
}

func (c cluster) awaitRefusedBy(user string, nodes ...*testcluster.Node) {
	c.t.Helper()
	for _, n := range nodes {
		c.Await(func() error {
			if out := c.Run("--connection", user, "health", n.Address, "--live"); !strings.Contains(out.Stderr, "refused this credential") && !strings.Contains(out.Stderr, "is revoked") {
				return fmt.Errorf("%s answers: %+v", n.Name, out)
			}
			return nil
		})
	}
}

func (c cluster) clientOf(folder string) *client.Client {
	credentials, err := client.LoadCredentials(filepath.Join(folder, config.CredentialFile), filepath.Join(folder, pki.CAFile))
	testkit.Must(c.t, err)
	trust, err := client.NewTrust(c.Genesis)
	testkit.Must(c.t, err)
	made, err := client.New(client.Config{Trust: trust, Credentials: credentials, Dial: c.Dial()})
	testkit.Must(c.t, err)
	c.t.Cleanup(made.Close)
	return made
}

func TestHoldersEnrolRotateAndAreRevokedUnderLoadWithNoFileCopied(t *testing.T) {
	c := start(t)
	load := c.StartLoad()
	learners := []*testcluster.Node{c.learner("branch-1"), c.learner("branch-2"), c.learner("branch-3")}
	alice, bob, away := c.JoinUser("alice", pki.Client), c.JoinUser("bob", pki.Client), learners[2]
	c.MustRun("--connection", alice, "submit", "before")
	away.Stop()

	c.atBank("rotate-ca", "begin")
	c.awaitGeneration(2, append(learners[:2:2], c.Voters...)...)
	c.MustFail(exitFailed, []string{"credentials", "--dir", c.bank, "rotate-ca", "finish", "--timeout", "6s"}, "not renewed yet: branch-3")
	if holders := c.MustRun("credentials", "holders"); strings.Count(holders, "1, behind") != 3 {
		t.Errorf("alice, bob and branch-3 are behind, and the list is:\n%s", holders)
	}
	c.atBank("rotate-ca", "finish", "--force")

	// Those who were away know neither the new root nor the new issuing CAs, and their own is retired.
	away.Start()
	c.awaitGeneration(2, away)
	away.AwaitReady()
	c.MustRun("--connection", alice, "submit", "after")
	_, err := c.clientOf(bob).Submit(c.Context(), client.NewCommand([]byte("after"), nil))
	testkit.Must(t, err)
	if c.generation(alice) != 2 || c.generation(bob) != 2 {
		t.Error("a user has not renewed")
	}

	c.MustRun("credentials", "revoke", "alice")
	c.awaitRefusedBy(alice, append(learners[:3:3], c.Voters...)...)
	c.MustRun("credentials", "revoke", "branch-1")
	learners[0].AwaitOwnAlarm("feed_no_source")
	learners[0].Stop()
	c.AwaitCleared("ca_files_differ")
	load.Finish(append(learners[1:], c.Voters...)...)
}

func TestATokenIsSpentOnceAndNamesStayUnique(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := start(t)
		replaced, token := c.Invite("alice", "--role", "client"), c.Invite("alice", "--role", "client")
		folder := t.TempDir()
		c.MustFail(exitFailed, []string{"join", replaced, folder}, "replaced or revoked")
		c.MustFail(exitUsage, []string{"join", token[:len(token)-3], folder}, "cut short")
		key, err := os.ReadFile(filepath.Join(folder, "joining.key"))
		testkit.Must(t, err)
		c.MustRun("join", " "+token[:70]+"\r\n"+token[70:]+"\n", folder)
		c.MustFail(exitFailed, []string{"join", token, folder}, "already holds a credential")
		c.MustFail(exitFailed, []string{"join", token, t.TempDir()}, "used already")

		// A join that was cut off before its answer came is run again.
		testkit.Must(t, errors.Join(os.Remove(filepath.Join(folder, config.CredentialFile)), os.WriteFile(filepath.Join(folder, "joining.key"), key, 0o600)))
		c.MustRun("join", token, folder)
		c.MustRun("--connection", folder, "submit", "hello")
		c.MustFail(exitFailed, []string{"--connection", folder, "credentials", "invite", "eve", "--role", "admin"}, "role admin")

		for _, name := range []string{"alice", "admin", "b"} {
			c.MustFail(exitFailed, []string{"credentials", "invite", name, "--role", "client"}, "already has a credential")
		}
		c.MustFail(exitFailed, []string{"credentials", "--dir", c.bank, "issue", "alice", "--role", "client"}, "already has a credential")
		c.atBank("issue", "carol", "--role", "client")
		c.MustFail(exitFailed, []string{"credentials", "invite", "carol", "--role", "client"}, "already has a credential")
		c.MustFail(exitFailed, []string{"credentials", "--dir", c.bank, "revoke", "alcie"}, "no holder")

		c.MustRun("credentials", "revoke", "carol")
		c.MustFail(exitFailed, []string{"credentials", "--dir", c.bank, "renew", "carol"}, "no credential to renew")
		c.MustRun("credentials", "revoke", "alice")
		c.MustFail(exitFailed, []string{"credentials", "invite", "alice", "--role", "client"}, "--same-holder")
		again := t.TempDir()
		c.MustRun("join", c.Invite("alice", "--role", "client", "--same-holder"), again)
		c.MustRun("--connection", again, "submit", "back")
		c.awaitRefusedBy(folder, c.Voters...)

		late := c.Invite("dave", "--role", "reader", "--valid", "1s")
		c.Await(func() error {
			if !strings.Contains(c.MustRun("credentials", "holders"), "lapsed") {
				return errors.New("the token has not lapsed")
			}
			return nil
		})
		time.Sleep(time.Second) // tokens end on a whole second
		c.MustFail(exitFailed, []string{"join", late, t.TempDir()}, "token expired")
	})
}

func TestAnIssuingKeyMintsNobody(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := start(t)
		data, err := os.ReadFile(filepath.Join(c.Voters[0].DataDir, "issuer-1.pem"))
		testkit.Must(t, err)
		issuer, err := pki.ParseIssuer(data)
		testkit.Must(t, err)
		for _, name := range []string{"admin", "alice"} {
			folder := c.JoinUser(name+"-folder", pki.Admin)
			key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
			testkit.Must(t, err)
			request := pki.Request{Identity: pki.Identity{Name: name, Roles: pki.Admin}}
			minted, err := issuer.Certify(request, key.Public(), nil, time.Now().Add(-time.Hour), time.Now().Add(time.Hour))
			testkit.Must(t, err)
			testkit.Must(t, pki.WriteCredential(filepath.Join(folder, config.CredentialFile), minted, key))
			for _, n := range c.Voters {
				c.MustFail(exitUnhealthy, []string{"--connection", folder, "health", n.Address}, "refused this credential")
			}
		}
	})
}

func TestTheCAFileRevokesAnEnrolledNameWhileTheLogIsStopped(t *testing.T) {
	t.Run("by itself", func(t *testing.T) { revokeWhileTheLogIsStopped(t, false) })
	t.Run("under earlier rules, once it is published", func(t *testing.T) { revokeWhileTheLogIsStopped(t, true) })
}

func revokeWhileTheLogIsStopped(t *testing.T, earlierRules bool) {
	c := startWith(t, testcluster.Options{FourthRules: earlierRules})
	c.atBank("delegate")
	alice, a := c.JoinUser("alice", pki.Client), c.Voters[0]
	c.Await(func() error {
		if out := c.Run("--connection", alice, "health", a.Address); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	c.Voters[1].Stop()
	c.Voters[2].Stop()
	c.MustFail(exitUnavailable, []string{"credentials", "--dir", c.bank, "revoke", "alice", "--timeout", "2s"}, "NOT logged")
	file, err := os.ReadFile(filepath.Join(c.bank, pki.CAFile))
	testkit.Must(t, errors.Join(err, os.WriteFile(filepath.Join(a.Dir, pki.CAFile), file, 0o600)))
	c.awaitRefusedBy(alice, a)

	c.Voters[1].Start()
	c.Voters[2].Start()
	c.AwaitVoting()
	if earlierRules {
		c.AwaitAlarm("", "ca_files_differ")
		c.atBank("publish")
	}
	c.awaitLoggedRevocation(alice)
	c.AwaitCleared("ca_files_differ")
	c.awaitRefusedBy(alice, c.Voters...)
}

func TestAVoterJoinsByTokenAndAWipedOneStillLinksUp(t *testing.T) {
	c := start(t)
	c.atBank("rotate-ca", "begin")
	c.atBank("rotate-ca", "finish")
	load, learner := c.StartLoad(), c.learner("branch-1")
	b2 := c.JoinNode("b2", pki.Voter)
	b2.Start()
	c.MustRun("replace", "b", "--with", b2.Address)
	c.Voters[1].Stop()
	c.MustRun("credentials", "revoke", "b")

	a := c.Voters[0]
	a.Stop()
	a.Wipe()
	a.Start()
	a.AwaitReady()
	// Only c has an issuing CA left, until the root signs a new list.
	c.JoinUser("alice", pki.Client)
	c.atBank("delegate")
	c.awaitGeneration(3, a, b2, c.Voters[2], learner)
	load.Finish(a, b2, learner)
}

func TestACertificateNearItsEndRenewsAndAShortOneDoesNot(t *testing.T) {
	c := start(t)
	trust, err := pki.ReadCAFile(filepath.Join(c.bank, pki.CAFile))
	testkit.Must(t, err)
	short := t.TempDir()
	c.MustRun("join", c.Invite("visitor", "--role", "reader", "--lifetime", "240h"), short)
	for folder, want := range map[string]bool{c.JoinUser("alice", pki.Client): true, c.UserDir("admin"): true, short: false} {
		certificate, err := pki.ReadCertificate(filepath.Join(folder, config.CredentialFile))
		testkit.Must(t, err)
		if trust.Due(certificate, time.Now()) || trust.Due(certificate, certificate.NotAfter.Add(-48*time.Hour)) != want {
			t.Errorf("%s: two days before its end, being due should be %t", certificate.Subject.CommonName, want)
		}
	}
	c.atBank("delegate")
	c.MustRun("credentials", "refresh", "--connection", short)
	renewed, err := pki.ReadCertificate(filepath.Join(short, config.CredentialFile))
	if err != nil || pki.Generation(renewed) != 2 || time.Until(renewed.NotAfter) > 240*time.Hour {
		t.Errorf("the short certificate is now %v, until %v", renewed.Issuer, renewed.NotAfter)
	}
}
