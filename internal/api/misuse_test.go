package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestTheUsualSlipsWithCurlAreExplained(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	_, party := c.Party("admin")
	secure := party.Transport(nil).HTTPClient()
	defer secure.CloseIdleConnections()
	place := c.Voters[0].Address + tallyv1connect.LedgerServiceGetBalanceProcedure
	for _, slip := range []struct {
		via                  *http.Client
		method, scheme, want string
	}{
		{secure, http.MethodGet, "https://", "curl --json"},
		{secure, http.MethodPost, "https://", "curl --json"},
		{&http.Client{Transport: new(http.Transport)}, http.MethodGet, "http://", "needs https"},
	} {
		request, err := http.NewRequestWithContext(c.Context(), slip.method, slip.scheme+place, nil)
		testkit.Must(t, err)
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		response, err := slip.via.Do(request)
		testkit.Must(t, err)
		reason, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if response.StatusCode/100 != 4 || !strings.Contains(string(reason), slip.want) {
			t.Errorf("%s %s: %s: %s", slip.method, slip.scheme, response.Status, reason)
		}
	}
}
