package enrolment_test

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/ops/site"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// offline runs a command of the operator's folder on a host that reaches no node.
func (c cluster) offline(args ...string) {
	c.t.Helper()
	c.atBank(append(args, "--connection", "nowhere")...)
}

func (c cluster) user(name string) string { return c.copyOf(site.UserDir(c.bank, name)) }

func (c cluster) stopVoters() {
	for _, n := range c.Voters {
		n.Stop()
	}
}

func (c cluster) startVoters() {
	for _, n := range c.Voters {
		n.Start()
	}
	c.AwaitVoting()
}

// mustBeShutOut is for a key that was never valid, so one call that gets through fails the test.
func (c cluster) mustBeShutOut(folder string) {
	c.t.Helper()
	web := c.webOf(folder)
	for _, n := range c.Voters {
		if post(c.Context(), web, n, "LedgerService/Open", opening(666), func() {}) == http.StatusOK {
			c.t.Errorf("%s has taken its command", n.Name)
		}
	}
	c.awaitRefusedBy(folder, c.Voters...)
}

func TestAKeyThatAnOldCopyOfTheFolderGivesANameInUseIsNeverValid(t *testing.T) {
	c := startPlain(t)
	old := cluster{c.Cluster, t, c.copyOf(c.bank)}
	c.atBank("delegate")
	alice := c.JoinUser("alice", pki.Client)
	c.stopVoters()
	old.offline("issue", "alice", "--role", "client")
	second := old.user("alice")
	old.offline("renew", "alice")
	c.startVoters()
	c.mustBeShutOut(second)
	c.mustBeShutOut(old.user("alice"))
	old.failsAtBank(exitFailed, "publish", "another holder")
	c.MustRun("--connection", alice, "submit", "still here")
}

func TestOfTwoKeysThatNobodyLoggedTheFirstToBeUsedGetsTheName(t *testing.T) {
	c := startPlain(t)
	other := cluster{c.Cluster, t, c.copyOf(c.bank)}
	c.offline("issue", "bob", "--role", "client")
	other.offline("issue", "bob", "--role", "client")
	c.awaitAnswer(c.webOf(c.user("bob")), c.Voters[0], "LedgerService/Open", opening(100))
	c.MustRun("--connection", c.user("bob"), "balance", "100")
	if holders := c.MustRun("credentials", "holders"); !strings.Contains(holders, pki.Serial(certificateIn(c.user("bob")))) {
		t.Errorf("the key is not listed:\n%s", holders)
	}
	c.mustBeShutOut(other.user("bob"))
}

func TestAVoterThatIsBehindTakesNoCommandFromASecondHolderOfAName(t *testing.T) {
	c := startPlain(t)
	old, late := cluster{c.Cluster, t, c.copyOf(c.bank)}, c.Voters[2]
	late.Stop()
	c.issue("alice")
	old.offline("issue", "alice", "--role", "client")
	c.Voters[0].Stop()
	c.Voters[1].Stop()
	late.Start()
	web := c.webOf(old.user("alice"))
	c.Await(func() error {
		if post(c.Context(), web, late, "LogService/GetHandovers", "{}", func() {}) == 0 {
			return errors.New("she has no connection")
		}
		return nil
	})
	var calling sync.WaitGroup
	calling.Go(func() { post(c.Context(), web, late, "LedgerService/Open", opening(100), func() {}) })
	c.Voters[0].Start()
	c.Voters[1].Start()
	c.awaitAnswer(c.webOf(c.UserDir("admin")), late, "LedgerService/Open", opening(101))
	calling.Wait()
	post(c.Context(), web, late, "LedgerService/Open", opening(100), func() {})
	c.MustFail(exitNotFound, []string{"balance", "100"})
}

func TestARevocationCoversWhatAFasterClockIssuedAndNobodyPublished(t *testing.T) {
	c := start(t)
	alice := c.issue("alice")
	c.redate(alice, func(certificate *x509.Certificate) { certificate.NotBefore = certificate.NotBefore.Add(time.Hour) })
	c.MustRun("credentials", "revoke", "alice")
	c.mustBeShutOut(c.copyOf(alice))
	c.issue("alice", "--same-holder")
	c.mustBeShutOut(alice)
}

func TestANameThatAFastClockRevokedWhileNoVoterAnsweredWorksAgain(t *testing.T) {
	c := start(t)
	before := c.issue("alice")
	func() { // as the command leaves the folder on such a host
		authority := logtest.Must(pki.OpenAuthority(c.bank))
		defer authority.Close()
		authority.Absorb(pki.Revocations{}.RevokeName("alice", time.Now().AddDate(0, 0, 30)))
		testkit.Must(t, authority.Save())
	}()
	again := c.issue("alice", "--same-holder")
	c.MustRun("--connection", again, "submit", "today")
	c.awaitRefusedBy(before, c.Voters...)
	c.MustRun("credentials", "revoke", "alice")
	c.awaitRefusedBy(again, c.Voters...)
}

// openAcrossARevocation has a paused voter hold alice's opening of account 100 while she is revoked.
func (c cluster) openAcrossARevocation(meanwhile func()) {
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
	meanwhile()
	taker.Resume()
	c.awaitAnswer(own, taker, "LedgerService/Open", opening(101))
}

func TestACommandThatIsLoggedAfterItsSendersRevocationIsDenied(t *testing.T) {
	c := start(t)
	c.openAcrossARevocation(func() {})
	c.MustFail(exitNotFound, []string{"balance", "100"})
}

func TestARevokedKeysCommandIsDeniedThoughItsNameHasANewKey(t *testing.T) {
	c := start(t)
	var again string
	c.openAcrossARevocation(func() {
		again = c.issue("alice", "--same-holder")
		c.MustRun("--connection", again, "open", "102")
	})
	c.MustFail(exitNotFound, []string{"balance", "100"})
	c.MustRun("--connection", again, "open", "103")
}

func TestNoRenewalThatARotationCouldMissIsMadeForAUser(t *testing.T) {
	c := start(t)
	c.issue("alice")
	lost := cluster{c.Cluster, t, c.copyOf(c.bank)}
	lost.failsAtBank(exitFailed, "renew alice --connection nowhere", "must be logged")
	lost.offline("renew", "--all")
	alice := lost.user("alice")
	c.atBank("rotate-ca", "begin")
	c.failsAtBank(exitFailed, "rotate-ca finish --force", "alice")
	c.MustRun("credentials", "refresh", "--connection", alice)
	c.atBank("rotate-ca", "finish")
	c.MustRun("--connection", alice, "submit", "still here")
}

func TestTheRootKeyBringsBackAnAdminWhenEveryAdminsKeyIsLost(t *testing.T) {
	c := start(t)
	c.offline("issue", "rescuer", "--role", "admin")
	c.MustRun("--connection", c.user("rescuer"), "credentials", "revoke", "admin")
	c.awaitRefusedBy(c.UserDir("admin"), c.Voters...)
}

func TestAnAdminAloneInvitesNobodyWhoHasPowerOrAccounts(t *testing.T) {
	c := start(t)
	c.JoinUser("alice", pki.Client)
	c.JoinUser("bob", pki.Client)
	c.MustRun("credentials", "revoke", "bob")
	for _, invitation := range []string{
		"eve --role admin", "d --role voter --address d.example:7400", "bob --role client --same-holder",
	} {
		args := strings.Fields("credentials invite " + invitation)
		c.MustFail(exitFailed, args, "takes the root key")
		c.MustRun(append(args, "--dir", c.bank)...)
	}
	forged := fmt.Sprintf(`{"name": "mallory", "roles": ["admin"], "valid_ms": 60000, "token": %[1]q, "signatures": [%[1]q]}`, base64.StdEncoding.EncodeToString(make([]byte, 32)))
	if code := post(c.Context(), c.webOf(c.UserDir("admin")), c.Voters[0], "CredentialService/Invite", forged, func() {}); code == http.StatusOK {
		t.Error("a false signature was taken")
	}
}

func TestANodeThatIsBehindLetsInAKeyThatWasListedLater(t *testing.T) {
	c := start(t)
	away := c.Voters[2]
	away.Stop()
	before := certificateIn(c.Voters[0].Dir)
	c.atBank("rotate-ca", "begin")
	c.awaitGeneration(2, c.Voters[:2]...)
	if bytes.Equal(before.RawSubjectPublicKeyInfo, certificateIn(c.Voters[0].Dir).RawSubjectPublicKeyInfo) {
		t.Fatal("the voter has kept its key")
	}
	c.Voters[1].Kill()
	c.Voters[0].Kill()
	c.Voters[0].Start()
	away.Start()
	c.MustRun("submit", "by the two that are left")
}

func TestAVoterLogsWhatItsCAFileBarredWhileTheLogWasStopped(t *testing.T) {
	c := start(t)
	alice, a := c.JoinUser("alice", pki.Client), c.Voters[0]
	caFile := filepath.Join(a.Dir, pki.CAFile)
	before := logtest.Must(os.ReadFile(caFile))
	c.Voters[1].Stop()
	c.Voters[2].Stop()
	c.offline("revoke", "alice")
	testkit.Must(t, os.WriteFile(caFile, logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	c.awaitEndOf(alice, a)
	c.Voters[1].Start()
	c.Voters[2].Start()
	c.awaitEndOf(alice, c.Voters...)

	a.Stop()
	testkit.Must(t, errors.Join(os.WriteFile(caFile, before, 0o600), os.RemoveAll(filepath.Join(a.Dir, pki.KeptFile)), os.RemoveAll(filepath.Join(a.DataDir, pki.KeptFile))))
	a.Start()
	c.awaitEndOf(alice, a)
}
