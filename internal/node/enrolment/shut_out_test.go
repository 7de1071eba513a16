package enrolment_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/net/pki"
	"tally/internal/node/config"
	"tally/internal/ops/cli"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAnOldCopyOfTheFolderLearnsFromTheAdminsSettingsThatTheVotersIssue(t *testing.T) {
	c := startPlain(t)
	old := cluster{c.Cluster, t, c.copyOf(c.bank)}
	testkit.Must(t, os.CopyFS(filepath.Join(old.bank, "users", "admin"), os.DirFS(c.UserDir("admin"))))
	c.atBank("delegate")
	c.JoinUser("alice", pki.Client)
	for _, n := range c.Voters {
		n.Stop()
	}
	old.failsAtBank(exitUnavailable, "issue alice --role client --timeout 1s", "cannot be asked")
}

func TestAFolderThatIsOverADayOldIssuesNoClientWhileNoNodeAnswers(t *testing.T) {
	c := startPlain(t)
	c.redate(c.issue("bob"), func(certificate *x509.Certificate) {
		certificate.NotBefore = certificate.NotBefore.Add(-25 * time.Hour)
	})
	old, oldAdmin := cluster{c.Cluster, t, c.copyOf(c.bank)}, c.copyOf(c.UserDir("admin"))
	c.atBank("delegate")
	c.JoinUser("alice", pki.Client)
	for _, n := range c.Voters {
		n.Stop()
	}
	old.failsAtBank(exitUnavailable, "issue alice --role client --timeout 1s --connection "+oldAdmin, "cannot be asked")
	old.issue("alice", "--same-holder", "--timeout", "1s", "--connection", oldAdmin)
	old.atBank("issue", "watcher", "--role", "monitor", "--timeout", "1s", "--connection", oldAdmin)
}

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

// slowVoter answers like a voter whose clock is 30 days behind.
type slowVoter struct {
	tallyv1connect.UnimplementedAdminServiceHandler
	status *tallyv1.NodeStatus
}

func (v slowVoter) GetStatus(context.Context, *tallyv1.GetStatusRequest) (*tallyv1.GetStatusResponse, error) {
	return &tallyv1.GetStatusResponse{Node: v.status}, nil
}

func TestAClockDaysAheadOfTheVotersRevokesNothingInTheFolder(t *testing.T) {
	c := start(t)
	alice, a := c.issue("alice"), c.Voters[0]
	status := a.Status()
	status.ClockMs = time.Now().AddDate(0, 0, -30).UnixMilli()
	for _, n := range c.Voters {
		n.Stop()
	}
	server, web := connect.NewServer(), http.NewServeMux()
	tallyv1connect.RegisterAdminServiceHandler(server, slowVoter{status: status})
	connecthttp.Mount(web, server)
	party := logtest.Must(logtest.Must(config.ReadNode(a.Dir)).Load())
	listener := logtest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", a.Address))
	var serving sync.WaitGroup
	serving.Go(func() { _ = party.Transport(nil).Serve(t.Context(), listener, web) })
	t.Cleanup(serving.Wait)

	// On a starved host the command gives up on the voter's clock, and so each try has its own copy of the folder.
	c.Await(func() error {
		bank := c.copyOf(c.bank)
		out := c.Run("credentials", "--dir", bank, "revoke", "alice")
		if !strings.Contains(out.Stderr, "ahead of the voters") || logtest.Must(pki.ReadCAFile(filepath.Join(bank, pki.CAFile))).Revoked.Covers(certificateIn(alice)) {
			return fmt.Errorf("it has revoked her: %+v", out)
		}
		return nil
	})
}
