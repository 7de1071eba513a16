package enrolment_test

import (
	"bytes"
	"crypto/x509"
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
	"tally/internal/node/config"
	"tally/internal/ops/cli"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAnInvitationEndsWithTheRevocationOfItsAdmin(t *testing.T) {
	c := start(t)
	deputy := c.JoinUser("deputy", pki.Admin)
	invite := func(name string) string {
		return strings.TrimSpace(c.MustRun("--connection", deputy, "credentials", "invite", name, "--role", "client"))
	}
	alice, unused := t.TempDir(), invite("bob")
	c.MustRun("join", invite("alice"), alice)
	c.MustRun("credentials", "revoke", "deputy")
	c.awaitRefusedBy(deputy, c.Voters...)
	if out := c.Run("join", unused, t.TempDir()); !strings.Contains(out.Stderr, "deputy, who has been revoked") {
		t.Errorf("the join gives %+v", out)
	}
	c.JoinUser("bob", pki.Client)
	c.MustRun("--connection", alice, "submit", "still here")
}

func TestAVoterThatMissedARevocationShowsItsHolderNothingLater(t *testing.T) {
	c := start(t)
	late, ctx := c.Voters[2], c.Context()
	party := logtest.Must(logtest.Must(config.ReadConnection(c.JoinUser("former", pki.Reader))).Load())
	web := party.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	const method, body = "LogService/GetCertificate", `{"freshness": {"barrier": true}}`
	await := func(web *http.Client, n *testcluster.Node, method, body string) {
		c.Await(func() error {
			if code := post(ctx, web, n, method, body, func() {}); code != http.StatusOK {
				return fmt.Errorf("%s gives %d", method, code)
			}
			return nil
		})
	}
	await(web, late, method, body)
	_, admin := c.Party("admin")
	own := admin.Transport(nil).HTTPClient()
	defer own.CloseIdleConnections()
	late.Pause()
	await(own, c.Voters[0], "CredentialService/Revoke", `{"name_or_serial": "former"}`)

	var sent, answered sync.WaitGroup
	sent.Add(2)
	proved := fmt.Sprintf(`{"account": 1, "prove": true, "provedIndex": %d}`, c.Voters[0].Status().GetVerifiedIndex())
	answered.Go(func() {
		if post(ctx, web, late, "LedgerService/GetBalance", proved, sent.Done) == http.StatusOK {
			t.Error("the revoked holder has waited for a later state")
		}
	})
	answered.Go(func() {
		if post(ctx, web, late, method, body, sent.Done) == http.StatusOK {
			t.Error("the revoked holder has read behind a barrier")
		}
	})
	sent.Wait()
	late.Resume()
	answered.Wait()
}

func TestARetiredVoterThatCannotStartErasesItsKeys(t *testing.T) {
	c := start(t)
	away, seated := c.Voters[2], c.Voters[0]
	away.Kill()
	next := c.JoinNode("c2", pki.Voter)
	next.Start()
	c.MustRun("replace", "c", "--with", next.Address)
	c.redate(away.Dir, func(certificate *x509.Certificate) { certificate.NotAfter = time.Now().Add(-time.Hour) })
	// erases runs the retired voter's settings on a data folder.
	erases := func(data string) bool {
		signing := filepath.Join(data, "keys", "signing")
		seed := logtest.Must(os.ReadFile(signing))[5:][:32] // after the version and the count
		var stderr bytes.Buffer
		cli.Main(t.Context(), []string{"voter", "--config", away.Dir, "--data", data}, strings.NewReader(""), &stderr, &stderr)
		if !strings.Contains(stderr.String(), "expired") {
			t.Fatalf("the voter says: %s", &stderr)
		}
		_, err := os.Stat(filepath.Join(data, "issuer-1.pem"))
		return err != nil && !bytes.Contains(logtest.Must(os.ReadFile(signing)), seed)
	}
	c.Await(func() error {
		if !erases(away.DataDir) {
			return errors.New("a key is still there")
		}
		return nil
	})
	if erases(seated.DataDir) {
		t.Error("it has erased the keys of a voter that holds a seat")
	}
}
