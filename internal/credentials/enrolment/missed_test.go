package enrolment_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// webOf gives a user's HTTP client, which renews nothing and keeps its connections open.
func (c cluster) webOf(folder string) *http.Client {
	web := logtest.Must(logtest.Must(config.ReadConnection(folder)).Load()).Transport(nil).HTTPClient()
	c.t.Cleanup(web.CloseIdleConnections)
	return web
}

func (c cluster) awaitAnswer(web *http.Client, n *testcluster.Node, method, body string) {
	c.t.Helper()
	c.Await(func() error {
		if code := post(c.Context(), web, n, method, body, func() {}); code != http.StatusOK {
			return fmt.Errorf("%s gives %d", method, code)
		}
		return nil
	})
}

func opening(account int) string {
	return fmt.Sprintf(`{"id": "%s", "account": %d}`, client.NewCommand(nil, nil).ID, account)
}

func TestAVoterThatMissedTheEndOfARotationGivesTheOldRootNoNewGrace(t *testing.T) {
	c := start(t)
	late, stolen := c.Voters[2], c.copyOf(c.bank)
	c.atBank("rotate-ca", "begin")
	c.awaitGeneration(2, c.Voters...)
	c.MustRun("credentials", "--dir", stolen, "--connection", "nowhere", "issue", "thief", "--role", "client", "--same-holder")
	thief := filepath.Join(stolen, "users", "thief")
	testkit.Must(t, os.WriteFile(filepath.Join(thief, pki.CAFile), logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	web := c.webOf(thief)
	c.awaitAnswer(web, late, "LedgerService/Open", opening(99))
	late.Stop()
	c.atBank("rotate-ca", "finish", "--force")
	time.Sleep(transport.LongestGrace + time.Second)
	c.atBank("delegate") // A later change of the CAs starts no grace either.

	c.Voters[0].Stop()
	c.Voters[1].Stop()
	late.Start()
	c.Await(func() error {
		if post(c.Context(), web, late, "LogService/GetHandovers", "{}", func() {}) == 0 {
			return errors.New("the thief has no connection")
		}
		return nil
	})
	c.Voters[0].Start()
	c.Voters[1].Start()
	own, ctx := c.webOf(c.UserDir("admin")), c.Context()
	for caughtUp := false; !caughtUp && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		caughtUp = post(ctx, own, late, "LedgerService/Open", opening(101), func() {}) == http.StatusOK
		post(ctx, web, late, "LedgerService/Open", opening(100), func() {})
		if post(ctx, web, late, "LogService/GetCertificate", `{"freshness": {"barrier": true}}`, func() {}) == http.StatusOK {
			t.Fatal("the thief has read behind a barrier")
		}
	}
	c.MustRun("balance", "101")
	c.MustFail(exitNotFound, []string{"balance", "100"})
}
