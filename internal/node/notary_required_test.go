package node_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/ops/site"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// Both are refused before anything is dialled.
func TestAClusterWithoutNotariesStaysOnLoopback(t *testing.T) {
	t.Parallel()
	const elsewhere, reason = "elsewhere.invalid:7400", "each voter needs a notary"
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a := c.Voters[0]
	_, admin := c.Party(site.Admin)
	web := admin.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	voter := tallyv1connect.NewAdminServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+a.Address)))
	swap := &tallyv1.SwapRequest{Seat: "c", Outgoing: "c", Identity: "c2", Address: elsewhere, Key: make([]byte, len(verify.PublicKey{}))}
	if _, err := voter.Swap(c.Context(), swap); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("a swap to another host: %v", err)
	}
	a.Stop()
	c.MustFail(1, []string{"voter", "--config", a.Dir, "--mark-dir", a.MarkDir, "--address", elsewhere, "--listen", a.Address}, reason)
	a.Start()
	a.AwaitReady()
}
