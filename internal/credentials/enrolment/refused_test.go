package enrolment_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func (c cluster) copyOf(folder string) string {
	copied := c.t.TempDir()
	testkit.Must(c.t, os.CopyFS(copied, os.DirFS(folder)))
	return copied
}

// issue makes a user's folder from the root key, and returns a copy of it that no later command touches.
func (c cluster) issue(name string, flags ...string) string {
	c.atBank(append([]string{"issue", name, "--role", "client"}, flags...)...)
	return c.copyOf(filepath.Join(c.bank, "users", name))
}

func (c cluster) failsAtBank(code int, args string, texts ...string) {
	c.t.Helper()
	c.MustFail(code, append([]string{"credentials", "--dir", c.bank}, strings.Fields(args)...), texts...)
}

func certificateIn(folder string) *x509.Certificate {
	return logtest.Must(pki.ReadCertificate(filepath.Join(folder, config.CredentialFile)))
}

// redate renews the credential in a folder with the bank's root, after an edit. Only the bank's records know of that.
func (c cluster) redate(folder string, edit func(*x509.Certificate)) {
	path := filepath.Join(c.bank, pki.AuthorityFile)
	var keys struct {
		Signers []struct{ Certificate, Key []byte }
	}
	raw := logtest.Must(os.ReadFile(path))
	testkit.Must(c.t, json.Unmarshal(raw, &keys))
	template, key := certificateIn(folder), logtest.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template.RawSubject, template.Subject.SerialNumber = nil, fmt.Sprint(pki.TenureOf(template).Renewed())
	edit(template)
	template.SerialNumber = nil
	root, rootKey := logtest.Must(x509.ParseCertificate(keys.Signers[0].Certificate)), logtest.Must(x509.ParsePKCS8PrivateKey(keys.Signers[0].Key))
	made := logtest.Must(x509.ParseCertificate(logtest.Must(x509.CreateCertificate(rand.Reader, template, root, key.Public(), rootKey))))
	testkit.Must(c.t, pki.WriteCredential(filepath.Join(folder, config.CredentialFile), made, key))
	authority := logtest.Must(pki.OpenAuthority(c.bank))
	defer authority.Close()
	authority.Recognize(made)
	testkit.Must(c.t, authority.Save())
}

// post makes a JSON call, and calls sent once that is on its way or has failed.
func post(ctx context.Context, web *http.Client, n *testcluster.Node, method, body string, sent func()) int {
	sent = sync.OnceFunc(sent)
	defer sent()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { sent() }})
	request := logtest.Must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+n.Address+"/tally.v1."+method, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	response, err := web.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestAVoterThatMissedARevocationLogsNothingFromItsHolder(t *testing.T) {
	c := start(t)
	late, ctx := c.Voters[2], c.Context()
	party := logtest.Must(logtest.Must(config.ReadConnection(c.JoinUser("former", pki.Admin|pki.Client))).Load())
	web := party.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	open := func(account int) string {
		return fmt.Sprintf(`{"id": "%s", "account": %d}`, client.NewCommand(nil, nil).ID, account)
	}
	c.Await(func() error {
		if code := post(ctx, web, late, "LedgerService/Open", open(99), func() {}); code != http.StatusOK {
			return fmt.Errorf("before the revocation the call gives %d", code)
		}
		return nil
	})
	_, admin := c.Party("admin")
	own := admin.Transport(nil).HTTPClient()
	defer own.CloseIdleConnections()
	late.Pause()
	c.Await(func() error { // The command would wait for the paused voter until the connection had timed out.
		if code := post(ctx, own, c.Voters[0], "CredentialService/Revoke", `{"name_or_serial": "former"}`, func() {}); code != http.StatusOK {
			return fmt.Errorf("the revocation gives %d", code)
		}
		return nil
	})
	time.Sleep(time.Second) // as the command does

	// The calls wait in the open connection, and the voter reads them before it can catch up.
	var sent, answered sync.WaitGroup
	for method, body := range map[string]string{
		"LedgerService/Open":       open(100),
		"StateService/SetBounds":   `{"bounds": {"all_accounts": 123456}}`,
		"CredentialService/Invite": `{"name": "eve", "roles": ["admin"], "valid_ms": 60000, "token": "` + base64.StdEncoding.EncodeToString(make([]byte, 32)) + `"}`,
	} {
		sent.Add(1)
		answered.Go(func() { post(ctx, web, late, method, body, sent.Done) })
	}
	sent.Wait()
	late.Resume()
	answered.Wait()
	c.Await(func() error { // This one goes behind them, in the same lane.
		if code := post(ctx, own, late, "LedgerService/Open", open(101), func() {}); code != http.StatusOK {
			return fmt.Errorf("the admin's call gives %d", code)
		}
		return nil
	})
	c.MustFail(exitNotFound, []string{"balance", "100"})
	if shown := c.MustRun("credentials", "holders") + c.MustRun("bounds", "--json"); strings.Contains(shown, "eve") || strings.Contains(shown, "123456") {
		t.Errorf("the revoked admin has changed something:\n%s", shown)
	}
}

func TestAWipedVoterStillKnowsWhoIsRevoked(t *testing.T) {
	c := start(t)
	alice, wiped := c.issue("alice"), c.Voters[2]
	c.MustRun("credentials", "revoke", "alice")
	c.awaitRefusedBy(c.copyOf(alice), wiped)
	for _, n := range c.Voters {
		n.Stop()
	}
	wiped.Wipe()
	wiped.Start()
	c.awaitRefusedBy(alice, wiped)
}

func TestANameThatWasIssuedAgainIsRevokedAgain(t *testing.T) {
	c := startPlain(t)
	c.issue("alice")
	c.atBank("revoke", "alice")
	c.MustRun("credentials", "--dir", c.bank, "--connection", "nowhere", "issue", "alice", "--role", "client", "--same-holder")
	alice := c.copyOf(filepath.Join(c.bank, "users", "alice"))
	c.MustRun("--connection", alice, "submit", "back")
	c.MustRun("credentials", "revoke", "alice")
	c.awaitRefusedBy(alice, c.Voters...)
}

func TestASerialNumberIsRevokedWhileTheLogIsStoppedAndTheCommandSaysThatItIsNotLogged(t *testing.T) {
	c := start(t)
	alice := c.JoinUser("alice", pki.Client)
	for _, n := range c.Voters {
		n.Stop()
	}
	c.failsAtBank(exitUnavailable, "revoke "+pki.Serial(certificateIn(alice)), "NOT logged")
	if !logtest.Must(pki.ReadCAFile(filepath.Join(c.bank, pki.CAFile))).Revoked.Covers(certificateIn(alice)) {
		t.Error("the CA file does not revoke it")
	}
}

func TestARevocationCoversWhatAFasterClockIssued(t *testing.T) {
	c := start(t)
	alice := c.issue("alice")
	c.redate(alice, func(certificate *x509.Certificate) { certificate.NotBefore = certificate.NotBefore.Add(time.Hour) })
	c.atBank("publish")
	c.MustRun("credentials", "revoke", "alice")
	c.awaitRefusedBy(alice, c.Voters...)
}

func TestARenewalThatCannotAskTheLogUndoesNoRevocation(t *testing.T) {
	c := startPlain(t)
	c.issue("alice")
	c.MustRun("credentials", "revoke", "alice")
	for second := time.Now().Unix(); time.Now().Unix() == second; { // certificates are dated in seconds
		time.Sleep(10 * time.Millisecond)
	}
	c.MustRun("credentials", "--dir", c.bank, "--connection", "nowhere", "renew", "alice")
	c.awaitRefusedBy(filepath.Join(c.bank, "users", "alice"), c.Voters...)
}

func TestARotationRevokesAKeyThatACopyOfTheRootHasMade(t *testing.T) {
	c := startPlain(t)
	alice, copied := c.issue("alice"), c.copyOf(c.bank)
	c.atBank("delegate")
	c.MustRun("credentials", "--dir", copied, "--connection", "nowhere", "renew", "alice")
	second := filepath.Join(copied, "users", "alice")
	c.atBank("rotate-ca", "begin")
	unrenewed := c.copyOf(second)
	for _, folder := range []string{second, alice} {
		c.MustRun("credentials", "refresh", "--connection", folder)
	}
	testkit.Must(t, os.WriteFile(filepath.Join(unrenewed, pki.CAFile), logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	c.awaitEndOf(unrenewed, c.Voters...) // By then the second key's use has ended all that it will.
	if holders := c.MustRun("credentials", "holders"); !strings.Contains(holders, pki.Serial(certificateIn(second))) {
		t.Errorf("the second key is not shown:\n%s", holders)
	}
	c.atBank("rotate-ca", "finish")
	c.awaitRefusedBy(second, c.Voters...)
	c.MustRun("--connection", alice, "submit", "still here")
}

func TestAUsersKeyFromAnOldCopyOfTheFolderEndsHerLastOnceItIsPublished(t *testing.T) {
	c := startPlain(t)
	alice := c.issue("alice")
	old := cluster{c.Cluster, t, c.copyOf(c.bank)}
	c.atBank("delegate")
	old.offline("renew", "alice")
	second := old.user("alice")
	c.MustRun("--connection", second, "submit", "beside")
	old.atBank("publish")
	c.MustRun("--connection", second, "submit", "alone")
	testkit.Must(t, os.WriteFile(filepath.Join(alice, pki.CAFile), logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	c.awaitEndOf(alice, c.Voters...)
}

func TestAFormerClientsNameGoesOnlyToTheSameHolder(t *testing.T) {
	c := startPlain(t)
	c.MustRun("credentials", "--dir", c.bank, "--connection", "nowhere", "issue", "bob", "--role", "client")
	c.atBank("revoke", pki.Serial(certificateIn(filepath.Join(c.bank, "users", "bob"))))
	c.atBank("delegate")
	c.JoinUser("alice", pki.Client)
	c.MustRun("credentials", "revoke", "alice")
	c.Invite("alice", "--role", "monitor")
	for _, name := range []string{"alice", "bob"} {
		c.MustFail(exitFailed, []string{"credentials", "invite", name, "--role", "client"}, "--same-holder")
		c.Invite(name, "--role", "client", "--same-holder")
	}
}

func TestAnOldCopyOfTheFolderIssuesNoNameThatIsInUse(t *testing.T) {
	c := startPlain(t)
	old := cluster{c.Cluster, t, c.copyOf(c.bank)}
	c.issue("bob")
	old.failsAtBank(exitFailed, "issue bob --role client", "already has a credential")
	old.bank = c.copyOf(c.bank)
	c.atBank("delegate")
	c.JoinUser("alice", pki.Client)
	old.failsAtBank(exitFailed, "issue alice --role client", "already has a credential")
	c.failsAtBank(exitFailed, "issue alice --role client --connection nowhere", "cannot be asked")
}

func TestNoAdminRevokesItsOwnSerialNumber(t *testing.T) {
	c := start(t)
	deputy := c.JoinUser("deputy", pki.Admin)
	c.MustFail(exitFailed, []string{"--connection", deputy, "credentials", "revoke", pki.Serial(certificateIn(deputy))}, "cannot revoke itself")
}

func TestACredentialForADayLessThanAYearEndsThen(t *testing.T) {
	c := start(t)
	invited := t.TempDir()
	c.MustRun("join", c.Invite("visitor", "--role", "reader", "--lifetime", "364d"), invited)
	for _, folder := range []string{invited, c.issue("guest", "--lifetime", "8740h")} {
		if certificate := certificateIn(folder); pki.IsLasting(certificate.NotBefore, certificate.NotAfter) {
			t.Errorf("the credential of %s would renew itself", certificate.Subject.CommonName)
		}
	}
}

func TestAVoterThatWasReplacedAndRevokedWhileAwayErasesItsKeys(t *testing.T) {
	c := start(t)
	away := c.Voters[2]
	away.Kill()
	next := c.JoinNode("c2", pki.Voter)
	next.Start()
	c.MustRun("replace", "c", "--with", next.Address)
	c.MustRun("credentials", "revoke", "c")
	signing := filepath.Join(away.DataDir, "keys", "signing")
	seed := logtest.Must(os.ReadFile(signing))[5:][:32] // after the version and the count
	away.Start()
	c.Await(func() error {
		keys, _ := os.ReadFile(signing)
		if _, err := os.Stat(filepath.Join(away.DataDir, "issuer-1.pem")); err == nil || bytes.Contains(keys, seed) {
			return errors.New("a key is still there")
		}
		return nil
	})
}

func TestAProgramThatRunsForAMomentRenewsAndLearnsOfRevocations(t *testing.T) {
	c := start(t)
	alice, branch := c.issue("alice"), c.JoinNode("branch", pki.Learner)
	c.redate(alice, func(certificate *x509.Certificate) {
		certificate.NotBefore, certificate.NotAfter = certificate.NotBefore.AddDate(0, -11, 0), certificate.NotAfter.AddDate(0, -11, 0)
	})
	c.MustRun("credentials", "revoke", "branch")
	c.Await(func() error {
		_ = os.Remove(filepath.Join(alice, "trust.asked")) // as if half a minute had passed
		c.clientOf(alice).Close()
		kept := logtest.Must(pki.Load(filepath.Join(alice, config.CredentialFile), filepath.Join(alice, pki.CAFile)))
		if time.Until(kept.Status().Expires) < 300*24*time.Hour || !kept.Trust().Revoked.Covers(certificateIn(branch.Dir)) {
			return errors.New("the folder is not current")
		}
		return nil
	})
}
