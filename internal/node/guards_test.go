package node_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// postAs returns the body of a node's answer to a user's JSON.
func postAs(t *testing.T, c *testcluster.Cluster, user string, n *testcluster.Node, method, encoding string, body io.Reader) string {
	t.Helper()
	_, party := c.Party(user)
	web := party.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	request := logtest.Must(http.NewRequestWithContext(c.Context(), http.MethodPost, "https://"+n.Address+"/tally.v1."+method, body))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Content-Encoding", encoding)
	response, err := web.Do(request)
	testkit.Must(t, err)
	defer response.Body.Close()
	return string(logtest.Must(io.ReadAll(response.Body)))
}

func TestAnAbsenceShowsAClientNoKeyOfAnothersMandateOrHold(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice", "carol", "clinic"}})
	c.MustRun("--connection", c.UserDir("alice"), "open", "100")
	c.MustRun("--connection", c.UserDir("carol"), "open", "300")
	c.MustRun("--connection", c.UserDir("alice"), "mandate", "100", "clinic", "5000")
	for method, fields := range map[string]string{"GetMandate": `"account": 300, "name": "gym"`, "GetHold": `"hold_reference": "R"`} {
		for user, readsAll := range map[string]bool{"carol": false, "admin": true} {
			answer := postAs(t, c, user, c.Voters[0], "LedgerService/"+method, "identity", strings.NewReader(`{`+fields+`, "attest": true, "freshness": {"barrier": true}}`))
			if !strings.Contains(answer, `"found"`) || strings.Contains(answer, "key_gaps") != readsAll {
				t.Errorf("%s gives %s: %s", method, user, answer)
			}
		}
	}
	carol := c.Client("carol")
	_, _, mandate := carol.Mandate(c.Context(), 300, "gym", client.Freshness{})
	_, _, hold := carol.Hold(c.Context(), ledger.HoldID{Reference: "R"}, client.Freshness{})
	if !errors.Is(mandate, client.ErrNotFound) || !errors.Is(hold, client.ErrNotFound) {
		t.Errorf("carol's client says %v, and %v", mandate, hold)
	}
}

func TestANotaryHoldsNoLargeRequest(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	large := strings.Repeat(" ", 200_000) + "{}"
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	logtest.Must(io.WriteString(packer, large))
	testkit.Must(t, packer.Close())
	for _, test := range []struct {
		what, encoding string
		body           io.Reader
		want           string
	}{
		{"a small", "identity", strings.NewReader("{}"), "a-notary"},
		{"a large", "identity", strings.NewReader(large), "resource_exhausted"},
		{"an unannounced", "identity", io.MultiReader(strings.NewReader(large)), "resource_exhausted"},
		{"a compressed", "gzip", &packed, "resource_exhausted"},
	} {
		if answer := postAs(t, c, "admin", c.Notaries[0], "AdminService/GetStatus", test.encoding, test.body); !strings.Contains(answer, test.want) {
			t.Errorf("%s request gives %.200s", test.what, answer)
		}
	}
}
