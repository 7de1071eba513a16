package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/net/pki"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/testcluster"
)

// ledgerPoster posts plain JSON to a voter's LedgerService, with a new id in the place of ID.
func ledgerPoster(t *testing.T, c *testcluster.Cluster) func(method, body string) string {
	credentials := issue(t, c, "poster", pki.Client)
	web := transport.New(transport.Config{Credentials: credentials, Cluster: c.Genesis.ID().String()}).HTTPClient()
	t.Cleanup(web.CloseIdleConnections)
	return func(method, body string) string {
		t.Helper()
		body = strings.Replace(body, "ID", `"id": "`+client.NewID().String()+`"`, 1)
		request, err := http.NewRequestWithContext(c.Context(), http.MethodPost, "https://"+c.Voters[0].Address+"/tally.v1.LedgerService/"+method, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Content-Type", "application/json")
		response, err := web.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if err != nil {
			t.Fatal(err)
		}
		return string(answer)
	}
}

func TestAMissingAccountIsNeverAccountZero(t *testing.T) {
	t.Parallel()
	post := ledgerPoster(t, testcluster.Start(t, testcluster.Options{}))
	for _, call := range [][3]string{
		{"Open", `{ID, "account": 0}`, `"ok"`},
		{"Open", `{ID}`, `\"account\" is missing`},
		{"Open", `{ID, "account": 2, "owner": "poster "}`, "no credential"},
		{"Transfer", `{ID, "from": 1, "amount": 5000}`, `\"to\" is missing`},
		{"Transfer", `{ID, "from": 1, "to": null, "amount": 5000}`, "invalid_argument"},
		{"Execute", `{ID, "transfer": {"from": 0, "to": 1}}`, `\"amount\" is missing`},
		{"GetBalance", `{}`, `\"account\" is missing`},
		{"GetHistory", `{"account": null}`, `\"account\" is missing`},
		{"GetBalance", `{"account": 0}`, `"poster"`},
	} {
		if answer := post(call[0], call[1]); !strings.Contains(answer, call[2]) {
			t.Errorf("%s %s: %s, want %s", call[0], call[1], answer, call[2])
		}
	}
}
