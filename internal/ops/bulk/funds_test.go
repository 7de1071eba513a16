package bulk_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/framedrpc"
	"tally/internal/net/pki"
	"tally/internal/net/pki/pkitest"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/ops/bulk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// startRelay gives the address of a learner that passes on the first voter's answers, but for balances while failing is set.
func startRelay(t *testing.T, c *testcluster.Cluster, failing *atomic.Bool) string {
	node := logtest.Must(logtest.Must(config.ReadNode(c.AddNode("relay", pki.Learner).Dir)).Load()).Transport(nil)
	web := node.HTTPClient()
	t.Cleanup(web.CloseIdleConnections)
	upstream, rpc := connect.NewClient(connecthttp.NewTransport(web, "https://"+c.Voters[0].Address)), connect.NewServer()
	relay := func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		method := spec.Schema.(protoreflect.MethodDescriptor)
		request, response := dynamicpb.NewMessage(method.Input()), dynamicpb.NewMessage(method.Output())
		if err := stream.Receive(request); err != nil {
			return err
		} else if method.Name() == "GetBalance" && failing.Load() {
			return connect.NewError(connect.CodeInternal, "the disk has failed")
		} else if err := upstream.CallUnary(ctx, spec, request, response); err != nil {
			return err
		}
		return stream.Send(response)
	}
	for _, file := range []protoreflect.FileDescriptor{tallyv1.File_tally_v1_log_proto, tallyv1.File_tally_v1_ledger_proto} {
		service := file.Services().Get(0)
		for i := range service.Methods().Len() {
			method := service.Methods().Get(i)
			rpc.Register(connect.Method{Handler: relay, Spec: connect.Spec{
				Procedure: fmt.Sprintf("/%s/%s", service.FullName(), method.Name()), StreamType: connect.StreamTypeUnary, Schema: method,
			}})
		}
	}
	ctx := c.Context()
	node.Handle(transport.Read, func(conn *transport.Conn) {
		framedrpc.Serve(ctx, conn, rpc, func(string, []byte) bool { return false })
	})
	return pkitest.Serve(t, node, http.NewServeMux())
}

func TestDebitsKeepTheirOrderWhenTheBalanceCannotBeRead(t *testing.T) {
	const debits = 20
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2", "--amount", "50", "--from", "1")
	c.MustRun("mandate", "2", "admin", "3") // which does not bind the owner
	var failing atomic.Bool
	settings := c.ClientConfig("admin")
	settings.Nodes, settings.Alone = []string{startRelay(t, c, &failing)}, true
	admin := logtest.Must(client.New(settings))
	defer admin.Close()
	path := filepath.Join(t.TempDir(), "pay")
	testkit.Must(t, os.WriteFile(path, []byte(strings.Repeat(`{"transfer": {"from": 2, "to": 1, "amount": 5}}`+"\n", debits)), 0o600))
	job := bulk.Job{Client: admin, File: logtest.Must(bulk.Load(path, true, bulk.CSVFormat{})), Patience: testcluster.Patience}
	if waves := logtest.Must(job.Waves(c.Context())); len(waves[0]) != 10 {
		t.Errorf("with funds for 10, the waves are %v", waves)
	}
	failing.Store(true)
	if waves := logtest.Must(job.Waves(c.Context())); len(waves) != debits {
		t.Errorf("with no balance, the waves are %v", waves)
	}
}
