package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/proofpb"
	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func serveMock(t *testing.T, node *transport.Transport, handler tallyv1connect.LogServiceHandler) (address string) {
	return pkitest.Serve(t, node, mockRoutes(t, node, handler))
}

func mockRoutes(t *testing.T, node *transport.Transport, handler tallyv1connect.LogServiceHandler) http.Handler {
	rpc, mux := connect.NewServer(), http.NewServeMux()
	tallyv1connect.RegisterLogServiceHandler(rpc, handler)
	connecthttp.Mount(mux, rpc)
	node.Handle(transport.Read, func(conn *transport.Conn) {
		framedrpc.Serve(t.Context(), conn, rpc, func(string, []byte) bool { return false })
	})
	return mux
}

// relay is a learner that passes on a real node's answers, and changes them as its test says.
type relay struct {
	tallyv1connect.UnimplementedLogServiceHandler
	upstream tallyv1connect.LogServiceClient
	ask      func(*tallyv1.TailRequest)
	answer   func(*tallyv1.TailResponse)
	barrier  func(context.Context, *tallyv1.BarrierRequest) (*tallyv1.BarrierResponse, error)
}

func (r *relay) GetHandovers(ctx context.Context, m *tallyv1.GetHandoversRequest) (*tallyv1.GetHandoversResponse, error) {
	return r.upstream.GetHandovers(ctx, m)
}

func (r *relay) GetCertificate(ctx context.Context, m *tallyv1.GetCertificateRequest) (*tallyv1.GetCertificateResponse, error) {
	return r.upstream.GetCertificate(ctx, m)
}

func (r *relay) Barrier(ctx context.Context, m *tallyv1.BarrierRequest) (*tallyv1.BarrierResponse, error) {
	return r.barrier(ctx, m)
}

func (r *relay) Tail(ctx context.Context, request *tallyv1.TailRequest, stream tallyv1connect.LogServiceTailServerStream) error {
	if r.ask != nil {
		r.ask(request)
	}
	batches, err := r.upstream.Tail(ctx, request)
	for err == nil {
		var response *tallyv1.TailResponse
		if response, err = batches.Receive(); err == nil {
			if r.answer != nil {
				r.answer(response)
			}
			err = stream.Send(response)
		}
	}
	return err
}

// behindRelay returns a reader that asks the relay first, and then any other nodes.
func behindRelay(t *testing.T, c *testcluster.Cluster, learner config.Party, r *relay, others ...*testcluster.Node) *client.Reader {
	node := learner.Transport(nil)
	web := node.HTTPClient()
	t.Cleanup(web.CloseIdleConnections)
	r.upstream = tallyv1connect.NewLogServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+c.Voters[0].Address)))
	settings := c.ClientConfig("admin")
	settings.Nodes = []string{pkitest.ServeOn(t, c.Listen(), node, mockRoutes(t, node, r))}
	for _, other := range others {
		settings.Nodes = append(settings.Nodes, other.Address)
	}
	reader := logtest.Must(client.NewReader(settings))
	t.Cleanup(reader.Close)
	return reader
}

// withOverdraft starts a cluster whose last command the ledger refused.
func withOverdraft(t *testing.T) (_ *testcluster.Cluster, learner config.Party, refused client.Receipt) {
	testcluster.Parallel(t)
	c := testcluster.Start(t, testcluster.Options{})
	admin := c.Client("admin")
	for _, command := range []ledger.Command{ledger.Open{Account: 1, Count: 2}, ledger.Transfer{From: 1, To: 2, Amount: 5}} {
		refused = logtest.Must(admin.Submit(c.Context(), client.LedgerCommand(command, "")))
	}
	return c, c.AddNode("relay", pki.Learner).Party(), refused
}

func changeOutcome(change func(*verify.Outcome)) func(*tallyv1.TailResponse) {
	return func(m *tallyv1.TailResponse) {
		if len(m.GetPackedResults()) > 0 {
			r, w := wire.NewReader(m.GetPackedResults()), wire.Writer(nil)
			o := verify.ParseOutcome(r.Bytes())
			change(&o)
			w.Bytes(o.Append(nil))
			m.PackedResults = append(w, r.Rest()...)
		}
	}
}

func TestATailYieldsNoResultThatIsNotProved(t *testing.T) {
	c, learner, refused := withOverdraft(t)
	query := client.TailQuery{From: refused.Index, Until: new(refused.Index + 1)}
	accepted := changeOutcome(func(o *verify.Outcome) { o.Result = ledger.Result{}.Encode() })
	for name, lie := range map[string]*relay{
		"another result":   {answer: accepted},
		"another time":     {answer: changeOutcome(func(o *verify.Outcome) { o.Time++ })},
		"a line too many":  {answer: changeOutcome(func(o *verify.Outcome) { o.Lines = []verify.Line{{Account: 2, Change: 5}} })},
		"no stamp":         {answer: changeOutcome(func(o *verify.Outcome) { o.Stamped = false })},
		"no state at all":  {answer: accepted, ask: func(m *tallyv1.TailRequest) { m.Unproved = true }},
		"a state made up":  {answer: func(m *tallyv1.TailResponse) { accepted(m); m.State = &tallyv1.StateProof{Size: query.From + 1} }},
		"no results proof": {answer: func(m *tallyv1.TailResponse) { m.ResultsFrontier = nil }},
	} {
		for batch, err := range behindRelay(t, c, learner, lie).Tail(c.Context(), query) {
			if !errors.Is(err, client.ErrUnverified) {
				t.Errorf("%s: got %x, %v", name, batch.Results, err)
			}
		}
		for batch, err := range behindRelay(t, c, learner, lie, c.Voters[1]).Tail(c.Context(), query) {
			if err != nil || string(batch.Results[0]) != string(refused.Result) {
				t.Errorf("%s, with an honest node too: got %x, %v", name, batch.Results, err)
			}
		}
	}
}

func TestATailLeavesANodeThatIsCutOff(t *testing.T) {
	c, learner, refused := withOverdraft(t)
	var last atomic.Pointer[string]
	cutOff := &relay{
		ask: func(m *tallyv1.TailRequest) { m.From, m.Until = 1<<40, nil },
		answer: func(m *tallyv1.TailResponse) {
			last.CompareAndSwap(nil, new(m.GetCertificate()))
			m.Certificate = *last.Load()
		},
	}
	for batch, err := range behindRelay(t, c, learner, cutOff, c.Voters[1]).Tail(c.Context(), client.TailQuery{From: refused.Index}) {
		if err != nil || batch.First != refused.Index || last.Load() == nil {
			t.Fatalf("got the batch at %d: %v", batch.First, err)
		}
		break
	}
}

func TestABarrierIsNotTakenOnANodesWord(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c, learner, _ := withOverdraft(t)
		r := new(relay)
		reader, fresh := behindRelay(t, c, learner, r), client.Freshness{Barrier: true}
		var earlier *tallyv1.BarrierResponse
		r.barrier = func(ctx context.Context, m *tallyv1.BarrierRequest) (_ *tallyv1.BarrierResponse, err error) {
			if earlier == nil {
				earlier, err = r.upstream.Barrier(ctx, m)
			}
			return earlier, err
		}
		logtest.Must(reader.Certificate(c.Context(), fresh))
		if _, err := reader.Certificate(c.Context(), fresh); !errors.Is(err, client.ErrUnverified) {
			t.Errorf("an earlier read's barrier gave %v", err)
		}
		old := new(relay)
		old.barrier = old.UnimplementedLogServiceHandler.Barrier
		if _, err := behindRelay(t, c, learner, old).Certificate(c.Context(), fresh); err == nil {
			t.Error("a node passed for one of the previous release")
		}
	})
}

// rolledBack is a node whose log a test can swap for another history.
type rolledBack struct {
	tallyv1connect.UnimplementedLogServiceHandler
	log  atomic.Pointer[logtest.Log]
	mute atomic.Bool // it gives no proofs

	first, refused atomic.Uint64 // it gives none from a smaller size, and counts those
}

func (n *rolledBack) GetCertificate(context.Context, *tallyv1.GetCertificateRequest) (*tallyv1.GetCertificateResponse, error) {
	return &tallyv1.GetCertificateResponse{Certificate: string(n.log.Load().Certificate().Note())}, nil
}

func (n *rolledBack) ProveConsistency(_ context.Context, m *tallyv1.ProveConsistencyRequest) (*tallyv1.ProveConsistencyResponse, error) {
	log := n.log.Load()
	if m.GetOldSize() < n.first.Load() {
		n.refused.Add(1)
		return nil, connect.NewError(connect.CodeUnavailable, "the archive is away")
	}
	if m.GetOldSize() > log.Tree.Size() || n.mute.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, "not that long")
	}
	root := log.Tree.Frontier(m.GetOldSize()).Root()
	return &tallyv1.ProveConsistencyResponse{
		Certificate: string(log.Certificate().Note()), OldRoot: root[:], Proof: proofpb.List(log.Tree.Consistency(m.GetOldSize(), log.Tree.Size())),
	}, nil
}

func (n *rolledBack) GetHandovers(context.Context, *tallyv1.GetHandoversRequest) (*tallyv1.GetHandoversResponse, error) {
	response := new(tallyv1.GetHandoversResponse)
	for _, h := range n.log.Load().Handovers {
		response.Handovers = append(response.Handovers, h.Append(nil))
	}
	return response, nil
}

func TestTheLastCertificateBeforeAHandoverIsCrossChecked(t *testing.T) {
	t.Parallel()
	common := logtest.New(t.Name())
	common.Fill(3)
	first, resumed := common.Fork(), common.Fork()
	first.Fill(2)
	resumed.Append(logtest.Entry(100))
	resumed.Fill(5)
	resumed.Readmit(0)
	resumed.Fill(1)

	network, node := pkitest.New(t, first.Genesis.ID().String()), new(rolledBack)
	trust := logtest.Must(client.NewTrust(first.Genesis))
	reader := logtest.Must(client.NewReader(client.Config{
		Trust: trust, Credentials: network.Credentials("ann", pki.Client), Nodes: []string{serveMock(t, network.Transport("learner", pki.Learner), node)},
	}))
	defer reader.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	node.mute.Store(true) // The voters went down before the last certificate was checked.
	for _, log := range []*logtest.Log{common, first, resumed} {
		node.log.Store(log)
		logtest.Must(reader.Certificate(ctx, client.Freshness{}))
	}
	node.mute.Store(false)
	for trust.Conflict() == nil && wait.Sleep(ctx, 10*time.Millisecond) {
		resumed = resumed.Fork()
		resumed.Fill(1)
		node.log.Store(resumed)
		_, _ = reader.Certificate(ctx, client.Freshness{})
	}
	if trust.Conflict() == nil {
		t.Fatal("it found no conflict")
	}
}

func TestCrossChecksGoOnWhileTheFirstCertificateCannotBeProved(t *testing.T) {
	t.Parallel()
	pruned := logtest.New(t.Name())
	pruned.Fill(3)
	first := pruned.Fork()
	first.Fill(3)
	second := first.Fork()
	first.Fill(2)
	second.Append(logtest.Entry(100))
	second.Fill(5)

	network, node := pkitest.New(t, first.Genesis.ID().String()), new(rolledBack)
	trust := logtest.Must(client.NewTrust(first.Genesis))
	reader := logtest.Must(client.NewReader(client.Config{
		Trust: trust, Credentials: network.Credentials("ann", pki.Client), Nodes: []string{serveMock(t, network.Transport("learner", pki.Learner), node)},
	}))
	defer reader.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	node.first.Store(pruned.Tree.Size() + 1)
	for _, log := range []*logtest.Log{pruned, first} {
		node.log.Store(log)
		logtest.Must(reader.Certificate(ctx, client.Freshness{}))
	}
	for node.refused.Load() == 0 && wait.Sleep(ctx, 10*time.Millisecond) {
		continue
	}
	for trust.Conflict() == nil && wait.Sleep(ctx, 10*time.Millisecond) {
		second = second.Fork()
		second.Fill(1)
		node.log.Store(second)
		_, _ = reader.Certificate(ctx, client.Freshness{})
	}
	if trust.Conflict() == nil {
		t.Fatal("it found no conflict")
	}
}

func TestAReaderKeepsEvidenceOfTwoHistories(t *testing.T) {
	for name, entries := range map[string]int{"shorter": 2, "as long": 5, "longer": 9} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := logtest.New(t.Name())
			first.Fill(3)
			second := first.Fork()
			first.Fill(5)
			second.Append(logtest.Entry(100))
			second.Fill(entries - 1)

			network, node := pkitest.New(t, first.Genesis.ID().String()), new(rolledBack)
			trust := logtest.Must(client.NewTrust(first.Genesis))
			// An earlier reader of this trust, whose node gives no proofs, must not keep the other from looking.
			mute := serveMock(t, network.Transport("mute", pki.Learner), new(tallyv1connect.UnimplementedLogServiceHandler))
			defer logtest.Must(client.NewReader(client.Config{Trust: trust, Credentials: network.Credentials("ben", pki.Client), Nodes: []string{mute}})).Close()
			reader := logtest.Must(client.NewReader(client.Config{
				Trust: trust, Credentials: network.Credentials("ann", pki.Client), Nodes: []string{serveMock(t, network.Transport("learner", pki.Learner), node)},
			}))
			defer reader.Close()
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
			defer cancel()
			node.log.Store(first)
			_, err := reader.Certificate(ctx, client.Freshness{})
			testkit.Must(t, err)
			node.log.Store(second)
			for err == nil && wait.Sleep(ctx, 10*time.Millisecond) {
				_, err = reader.Certificate(ctx, client.Freshness{})
			}
			if !errors.Is(err, client.ErrConflict) {
				t.Fatalf("got %v", err)
			}
			testkit.Must(t, trust.Conflict().Check(first.Genesis))
		})
	}
}
