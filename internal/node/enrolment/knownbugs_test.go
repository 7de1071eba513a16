//go:build knownbugs

package enrolment_test

import (
	"bytes"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/internal/net/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestAnOldCopyOfTheFolderIssuesNoNameThatIsInUseWhileNoNodeAnswers(t *testing.T) {
	c := startPlain(t)
	old, oldAdmin := c.copyOf(c.bank), c.copyOf(c.UserDir("admin"))
	c.atBank("delegate")
	c.JoinUser("alice", pki.Client)
	for _, n := range c.Voters {
		n.Stop()
	}
	if out := c.Run("credentials", "--dir", old, "issue", "alice", "--role", "client", "--connection", oldAdmin, "--timeout", "2s"); out.Code == 0 {
		knownbugs.Show(t, "a second holder has alice's name: %s", out.Stderr)
	}
}

// letsIn says whether the voters still take a credential some seconds after its revocation.
func (c cluster) letsIn(folder string) bool {
	time.Sleep(3 * time.Second)
	return c.Run("--connection", folder, "submit", "hello", "--timeout", "5s").Code == 0
}

func TestARevocationCoversWhatAFasterClockIssuedAndNobodyPublished(t *testing.T) {
	c := start(t)
	alice := c.issue("alice")
	c.redate(alice, func(certificate *x509.Certificate) {
		certificate.NotBefore = certificate.NotBefore.Add(time.Hour)
	})
	c.MustRun("credentials", "revoke", "alice")
	if c.letsIn(alice) {
		knownbugs.Show(t, "alice still saves commands")
	}
}

func TestARevocationThatWasNeverLoggedOutlivesANodesFiles(t *testing.T) {
	c := start(t)
	alice, a := c.issue("alice"), c.Voters[0]
	caFile := filepath.Join(a.Dir, pki.CAFile)
	before := logtest.Must(os.ReadFile(caFile))
	c.Voters[1].Stop()
	c.Voters[2].Stop()
	c.failsAtBank(exitUnavailable, "revoke alice --timeout 2s", "NOT logged")
	testkit.Must(t, os.WriteFile(caFile, logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	c.awaitRefusedBy(c.copyOf(alice), a)
	a.Stop()
	testkit.Must(t, errors.Join(os.WriteFile(caFile, before, 0o600), os.RemoveAll(filepath.Join(a.Dir, pki.KeptFile)), os.RemoveAll(filepath.Join(a.DataDir, pki.KeptFile))))
	for _, n := range c.Voters {
		n.Start()
	}
	c.AwaitVoting()
	if c.letsIn(alice) {
		knownbugs.Show(t, "alice saves commands again")
	}
}

func TestARenewalReplacesTheKey(t *testing.T) {
	c := start(t)
	alice := c.JoinUser("alice", pki.Client)
	before := certificateIn(alice)
	c.atBank("delegate")
	c.MustRun("credentials", "refresh", "--connection", alice)
	if after := certificateIn(alice); !after.Equal(before) && bytes.Equal(after.RawSubjectPublicKeyInfo, before.RawSubjectPublicKeyInfo) {
		knownbugs.Show(t, "the new certificate has the old key")
	}
}

func TestANameThatAFastClockRevokedWhileNoVoterAnsweredWorksAgain(t *testing.T) {
	c := start(t)
	c.issue("alice")
	func() { // as the command leaves the folder on such a host
		authority := logtest.Must(pki.OpenAuthority(c.bank))
		defer authority.Close()
		authority.Absorb(pki.Revocations{}.RevokeName("alice", time.Now().AddDate(0, 0, 30)))
		testkit.Must(t, authority.Save())
	}()
	starts := certificateIn(c.issue("alice", "--same-holder")).NotBefore
	if time.Until(starts) > 24*time.Hour {
		knownbugs.Show(t, "her next certificate starts on %v", starts)
	}
}

func TestACommandThatAVoterTookBeforeARevocationIsNotLoggedAfterIt(t *testing.T) {
	c := start(t)
	web, taker := c.webOf(c.JoinUser("alice", pki.Client)), c.Voters[2]
	c.awaitAnswer(web, taker, "LedgerService/Open", opening(99))
	c.Voters[0].Kill()
	c.Voters[1].Kill()
	post(c.Context(), web, taker, "LedgerService/Open", opening(100), func() {})
	taker.Pause()
	c.Voters[0].Start()
	c.Voters[1].Start()
	own := c.webOf(c.UserDir("admin"))
	c.awaitAnswer(own, c.Voters[0], "CredentialService/Revoke", `{"name_or_serial": "alice"}`)
	c.MustFail(exitNotFound, []string{"balance", "100"})
	taker.Resume()
	c.awaitAnswer(own, taker, "LedgerService/Open", opening(101))
	if c.Run("balance", "100").Code == 0 {
		knownbugs.Show(t, "her account was opened after her revocation")
	}
}

func TestARotationWaitsForARenewalThatALostCopyOfTheFolderNeverLogged(t *testing.T) {
	c := start(t)
	first := c.issue("alice")
	lost := cluster{c.Cluster, t, c.copyOf(c.bank)}
	lost.atBank("renew", "alice", "--connection", "nowhere")
	c.atBank("rotate-ca", "begin")
	c.MustRun("credentials", "refresh", "--connection", first)
	if c.Run("credentials", "--dir", c.bank, "rotate-ca", "finish").Code == 0 && !c.letsIn(filepath.Join(lost.bank, "users", "alice")) {
		knownbugs.Show(t, "alice is locked out")
	}
}
