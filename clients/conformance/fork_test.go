package conformance_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/proofpb"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// forker is a node whose log the test signs. It proves barriers and consistency, and nothing else.
type forker struct {
	mu     sync.Mutex
	log    *logtest.Log
	proofs atomic.Int64 // of consistency
}

func register[M any, P interface {
	*M
	proto.Message
}](rpc *connect.Server, f *forker, procedure string, answer func(P) proto.Message) {
	rpc.Register(connect.Method{
		Spec: connect.Spec{Procedure: procedure, StreamType: connect.StreamTypeUnary},
		Handler: func(_ context.Context, _ connect.Spec, stream connect.ServerStream) error {
			request := P(new(M))
			if err := stream.Receive(request); err != nil {
				return err
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			return stream.Send(answer(request))
		},
	})
}

func (f *forker) barrier(r *tallyv1.BarrierRequest) proto.Message {
	root := sha256.Sum256(append([]byte{0}, r.GetChallenge()...))
	e := verify.Entry{Kind: verify.KindBarrier, Command: root[:verify.NonceSize]}
	saved := forger{f.log}.receipt(e).message().(*tallyv1.SubmitResponse)
	return &tallyv1.BarrierResponse{Entry: saved.GetEntry(), Certificate: saved.GetCertificate(), Leaves: 1}
}

func (f *forker) consistency(r *tallyv1.ProveConsistencyRequest) proto.Message {
	f.proofs.Add(1)
	root, proof := f.log.Tree.Frontier(r.GetOldSize()).Root(), f.log.Tree.Consistency(r.GetOldSize(), f.log.Tail.Size)
	return &tallyv1.ProveConsistencyResponse{Certificate: string(f.log.Certificate().Note()), OldRoot: root[:], Proof: proofpb.List(proof)}
}

// startForker returns a folder of alice's in which the forker is the one learner, and is at each voter's address.
func startForker(t *testing.T) (_ *forker, folder string) {
	b := &bank{Cluster: testcluster.New(t, testcluster.Options{Clients: []string{"alice"}, Learners: 1}), t: t}
	var served atomic.Value
	address := b.listen(func(conn net.Conn) { pipe(conn, served.Load().(string)) })
	f := &forker{log: logtest.New("forked")}
	for i := range f.log.Membership.Seats {
		f.log.Membership.Seats[i].Address = address
	}
	f.log.Genesis.Membership = f.log.Membership
	f.log.Tail.Cluster = f.log.Genesis.ID()

	rpc := connect.NewServer()
	register(rpc, f, tallyv1connect.LogServiceBarrierProcedure, f.barrier)
	register(rpc, f, tallyv1connect.LogServiceProveConsistencyProcedure, f.consistency)
	party := logtest.Must(logtest.Must(config.ReadNode(b.Learners[0].Dir)).Load())
	node := transport.New(transport.Config{Credentials: party.Credentials, Cluster: f.log.Tail.Cluster.String()})
	node.Handle(transport.Read, func(conn *transport.Conn) {
		framedrpc.Serve(t.Context(), conn, rpc, func(string, []byte) bool { return false })
	})
	served.Store(pkitest.Serve(t, node, http.NotFoundHandler()))
	folder = b.folderWith(map[string]any{"learners": []string{address}, "voters": nil})
	testkit.Must(t, os.WriteFile(filepath.Join(folder, "genesis.json"), logtest.Must(json.Marshal(f.log.Genesis)), 0o600))
	return f, folder
}

func TestAClientThatMeetsTwoHistoriesStops(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		f, folder := startForker(t)
		other := f.log.Fork()
		alice := d.connectFor(folder, time.Second)
		readUntil := func(done func(answer) bool) {
			for deadline := time.Now().Add(testcluster.Patience); !done(alice.balance(alices)); time.Sleep(50 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the client does not compare the logs that it sees")
				}
			}
		}
		readUntil(func(a answer) bool {
			d.wantError("a read of a sound log", a, retry, "")
			return f.proofs.Load() > 0
		})
		f.mu.Lock()
		for other.Tail.Size <= f.log.Tail.Size { // Each certificate of the other log is longer and later, so only a proof shows the fork.
			other.Fill(1)
		}
		f.log = other
		f.mu.Unlock()
		readUntil(func(a answer) bool { return a.Error == unverified })
		readUntil(func(a answer) bool { return a.Error == unverified })
	})
}
