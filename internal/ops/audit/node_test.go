package audit_test

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/widejson"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/ops/audit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// liar passes on a real node's log, one entry to a batch, and lies from one index on.
type liar struct {
	tallyv1connect.UnimplementedLogServiceHandler
	upstream tallyv1connect.LogServiceClient
	from     uint64
	ask      func(*tallyv1.TailRequest)
	answer   func(*tallyv1.TailResponse)
}

func (l liar) GetCertificate(ctx context.Context, r *tallyv1.GetCertificateRequest) (*tallyv1.GetCertificateResponse, error) {
	return l.upstream.GetCertificate(ctx, r)
}

func (l liar) GetHandovers(ctx context.Context, r *tallyv1.GetHandoversRequest) (*tallyv1.GetHandoversResponse, error) {
	return l.upstream.GetHandovers(ctx, r)
}

func (l liar) Tail(ctx context.Context, r *tallyv1.TailRequest, stream tallyv1connect.LogServiceTailServerStream) error {
	for index := r.GetFrom(); ; index = min(index+1, r.GetUntil()-1) {
		one := proto.CloneOf(r)
		if one.From = index; index >= l.from && l.ask != nil {
			l.ask(one)
		}
		one.Until = new(one.GetFrom() + 1)
		batches, err := l.upstream.Tail(ctx, one)
		if err != nil {
			return err
		}
		response, err := batches.Receive()
		if _ = batches.Close(); err != nil {
			return err
		}
		if index >= l.from && l.answer != nil {
			l.answer(response)
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// serve returns the address of the liar, which acts with a learner's credential.
func (l liar) serve(t *testing.T, learner config.Party, upstream string) string {
	l.upstream = logAt(t, learner, upstream)
	return serveLog(t, learner, l)
}

func logAt(t *testing.T, caller config.Party, address string) tallyv1connect.LogServiceClient {
	web := caller.Transport(nil).HTTPClient()
	t.Cleanup(web.CloseIdleConnections)
	return tallyv1connect.NewLogServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+address)))
}

func serveLog(t *testing.T, learner config.Party, log tallyv1connect.LogServiceHandler) string {
	node, rpc, mux := learner.Transport(nil), connect.NewServer(), http.NewServeMux()
	tallyv1connect.RegisterLogServiceHandler(rpc, log)
	connecthttp.Mount(mux, rpc)
	node.Handle(transport.Read, func(conn *transport.Conn) {
		framedrpc.Serve(t.Context(), conn, rpc, func(string, []byte) bool { return false })
	})
	return pkitest.Serve(t, node, mux)
}

func auditNode(t *testing.T, c *testcluster.Cluster, args ...string) (code int, r audit.Report) {
	t.Helper()
	out := c.Run(append([]string{"audit", "--json", "--node"}, args...)...)
	if err := widejson.Unmarshal([]byte(out.Stdout), &r); err != nil {
		t.Fatalf("audit of %q gave no report: %+v", args, out)
	}
	return out.Code, r
}

func payWithMemo(c *testcluster.Cluster) (index uint64) {
	user := c.Client("admin", c.Voters[0])
	index = logtest.Must(user.Submit(c.Context(), client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 5}, "the memo"))).Index
	last := logtest.Must(user.Submit(c.Context(), client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 6}, "")))
	logtest.Must(user.Certificate(c.Context(), last.Fresh()))
	return index
}

func TestALyingNodeIsCaughtAtItsFirstLie(t *testing.T) {
	c := openAccounts(t)
	index := payWithMemo(c)
	learner := logtest.Must(logtest.Must(config.ReadNode(c.AddNode("liar", pki.Learner).Dir)).Load())
	foreign := logtest.New("another").Fill(int(index) + 1).Certificate
	paid := ledger.Transfer{From: 1, To: 2, Amount: 5}.Encode()
	replace := func(old, forged []byte) func(*tallyv1.TailResponse) {
		return func(r *tallyv1.TailResponse) { r.PackedEntries = bytes.Replace(r.GetPackedEntries(), old, forged, 1) }
	}
	for name, test := range map[string]struct {
		liar
		needsMemos bool
	}{
		"another amount":    {liar: liar{answer: replace(paid, ledger.Transfer{From: 1, To: 2, Amount: 50}.Encode())}},
		"another submitter": {liar: liar{answer: replace([]byte("admin"), []byte("alice"))}},
		"a skipped entry":   {liar: liar{ask: func(r *tallyv1.TailRequest) { r.From++ }}},
		"a false result":    {liar: liar{answer: func(r *tallyv1.TailResponse) { r.PackedResults[len(r.PackedResults)-1] ^= 1 }}},
		"no results":        {liar: liar{answer: func(r *tallyv1.TailResponse) { r.PackedResults = nil }}},
		"another cluster's": {liar: liar{answer: func(r *tallyv1.TailResponse) { r.Certificate = string(foreign.Note()) }}},
		"one signer twice": {liar: liar{answer: func(r *tallyv1.TailResponse) {
			forged := logtest.Must(verify.ParseNote([]byte(r.GetCertificate())))
			forged.Signatures[1] = forged.Signatures[0]
			r.Certificate = string(forged.Note())
		}}},
		"another memo":    {liar{answer: replace([]byte("the memo"), []byte("the demo"))}, true},
		"a withheld memo": {liar{ask: func(r *tallyv1.TailRequest) { r.Attachments = false }}, true},
	} {
		test.from = index
		address := test.serve(t, learner, c.Voters[0].Address)
		if code, r := auditNode(t, c, address); code != 6 || r.Fault == nil || r.Fault.Index != index || r.Size != index {
			t.Errorf("%s at %d: exit code %d, %+v, %v", name, index, code, r, r.Fault)
		}
		code, r := auditNode(t, c, address, "--thin")
		if caught := code == 6 && r.Fault != nil && r.Fault.Index == index; caught == test.needsMemos || !caught && (code != 0 || r.Withheld != 1) {
			t.Errorf("%s at %d, with --thin: exit code %d, %+v, %v", name, index, code, r, r.Fault)
		}
	}

	// A node that keeps the stream alive and sends no more entries gets no verdict.
	stalling := liar{from: index, answer: func(r *tallyv1.TailResponse) { r.PackedEntries, r.PackedResults = nil, nil }}
	out := c.Run("audit", "--node", stalling.serve(t, learner, c.Voters[0].Address), "--timeout", "1s")
	if out.Code != 3 || strings.Contains(out.Stdout, "sound") {
		t.Errorf("a stalling node: %+v", out)
	}
}

func TestAThinLearnerIsAuditedWithAndWithoutItsAttachments(t *testing.T) {
	c := openAccounts(t)
	learner := c.AddNode("thin", pki.Learner)
	learner.Start("--thin")
	learner.AwaitReady()
	index := payWithMemo(c)
	logtest.Must(c.Client("admin", learner).Certificate(c.Context(), client.Freshness{MinIndex: index + 1}))
	for withheld, args := range [][]string{{learner.Address}, {learner.Address, "--thin"}} {
		if code, r := auditNode(t, c, args...); code != 0 || r.Withheld != uint64(withheld) || r.Size <= index || r.Replayed != r.Size {
			t.Errorf("%q: exit code %d, %+v", args, code, r)
		}
	}
}
