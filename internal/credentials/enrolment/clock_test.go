package enrolment_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/testing/kit/logtest"
)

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
