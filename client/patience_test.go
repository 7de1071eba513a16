package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAHistoryWithPatienceTakesPagesThatEndEarly(t *testing.T) {
	b := startBank(t)
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	slowArchive := &liar{heed: func(request protoreflect.Message, m proto.Message) error {
		if _, is := m.(*tallyv1.GetHistoryResponse); is && !request.Get(request.Descriptor().Fields().ByName("hurry")).Bool() {
			return connect.NewError(connect.CodeDeadlineExceeded, "a whole page takes too long")
		}
		return nil
	}}
	r := readerWith(b, "admin", noVoters, slowArchive.serve(t, b.Cluster, "learner").address)
	_, err := r.History(b.Context(), client.HistoryQuery{Account: 10, Patience: testcluster.Patience}, client.Freshness{})
	testkit.Must(t, err)
}

func TestADialEndsOnceItsVoterIsKnownToBeReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	old, next := c.Voters[2], c.AddNode("next", pki.Voter)
	settings := c.ClientConfig("admin", c.Voters[0])
	next.Start()
	c.MustRun("replace", old.Name, "--with", next.Address)
	dialing, ended := make(chan struct{}), make(chan error, 1)
	settings.Credentials.ClaimRefresh(testcluster.Patience) // It would dial too.
	var first sync.Once
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != old.Address {
			<-dialing // or the client could hear of the handover first
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		first.Do(func() {
			close(dialing)
			<-ctx.Done()
			ended <- context.Cause(ctx)
		})
		return nil, errors.New("its host is off")
	}
	user := logtest.Must(client.New(settings))
	defer user.Close()
	logtest.Must(user.Barrier(c.Context()))
	if err := <-ended; !strings.Contains(err.Error(), "no longer holds the seat") {
		t.Errorf("the dial ended because %v", err)
	}
}
