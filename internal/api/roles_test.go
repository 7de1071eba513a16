package api_test

import (
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

const (
	writers = pki.Client
	all     = pki.Reader | pki.Voter | pki.Learner
	owners  = all | pki.Client | pki.Viewer
	heads   = owners | pki.Admin
)

// allowed is who may call each method. A method that is missing here fails the test.
var allowed = map[protoreflect.Name]pki.Roles{
	"Submit": writers, "SubmitStream": writers, "Open": writers, "Execute": writers, "Transfer": writers,
	"GetCertificate": heads, "GetHandovers": heads, "ProveConsistency": heads,
	"GetEntry": owners, "Lookup": owners, "ProveInclusion": owners, "ProveResult": owners,
	"Query": owners, "GetBalance": owners, "GetHistory": owners, "Follow": owners, "ListAccounts": owners,
	"SeekHistory": owners, "FindTime": owners, "FindReference": owners, "GetHold": owners, "GetMandate": owners, "GetAsset": owners,
	"Barrier": heads, "Upgrade": pki.Admin, "SetBounds": pki.Admin, "ForgetLearner": pki.Admin, "ExportState": pki.Voter | pki.Learner,
	"CheckBranch": pki.OfOwner, "ListApprovals": owners,
	"Tail":      all,
	"GetStatus": pki.Admin | pki.Reader | pki.Monitor, "Swap": pki.Admin, "PrepareSwap": pki.Admin, "Move": pki.Admin,
	"AppointNotary": pki.Admin, "FindNotary": pki.Voter, "AnswerNotary": pki.Notary, "ExcuseNotary": pki.Admin, "WarnNotary": pki.Admin,
	"ListCopies": pki.Admin, "CheckCopy": pki.Admin,
	"ReadCopy": pki.Admin | pki.Reader | pki.Voter | pki.Learner, "GetVolume": pki.Admin | pki.Reader | pki.Voter | pki.Learner,
	"Testify": pki.Admin | pki.Reader | pki.Monitor | pki.Voter | pki.Learner, "Depose": pki.Admin | pki.Learner, "ListCallers": pki.Admin, "Examine": pki.Admin, "Resume": pki.Admin,
}

func methods() (list []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("tally.v1", func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			for m := range file.Services().Get(s).Methods().Len() {
				list = append(list, file.Services().Get(s).Methods().Get(m))
			}
		}
		return true
	})
	return list
}

// callEmpty sends a method one empty request, and returns the error that comes in place of its first response.
func callEmpty(ctx context.Context, rpc *connect.Client, method protoreflect.MethodDescriptor) error {
	spec := connect.Spec{Procedure: "/" + string(method.Parent().FullName()) + "/" + string(method.Name()), StreamType: connect.StreamTypeBidi}
	stream, err := rpc.CallClientStream(ctx, spec)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	request := dynamicpb.NewMessage(method.Input())
	if index := method.Input().Fields().ByName("index"); index != nil {
		request.Set(index, protoreflect.ValueOfUint64(1<<40)) // nobody's entry, so that only the role counts
	}
	_, _ = stream.Send(request), stream.CloseSend() // Receive says why they failed
	if err := stream.Receive(dynamicpb.NewMessage(method.Output())); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func denied(err error) bool {
	return connect.CodeOf(err) == connect.CodePermissionDenied || errors.Is(err, transport.ErrRefused)
}

// issue makes a credential of any role, a node's too.
func issue(t *testing.T, c *testcluster.Cluster, name string, role pki.Roles) *pki.Credentials {
	t.Helper()
	dir := c.UserDir(name)
	if role.Has(pki.Node) {
		dir = c.AddNode(name, role).Dir
	} else {
		c.AddUser(name, role)
	}
	credentials, err := pki.Load(filepath.Join(dir, config.CredentialFile), filepath.Join(dir, pki.CAFile))
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

func TestEveryRoleIsRefusedWhatItMayNotDo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	for _, role := range []pki.Roles{pki.Voter, pki.Learner, pki.Client, pki.Viewer, pki.Reader, pki.Admin, pki.Monitor} {
		name := "only-" + role.String()
		dialer := transport.New(transport.Config{Credentials: issue(t, c, name, role), Cluster: c.Genesis.ID().String()})
		web := dialer.HTTPClient()
		defer web.CloseIdleConnections()
		conn, err := dialer.Dial(c.Context(), c.Voters[0].Address, transport.Submit)
		if errors.Is(err, transport.ErrRefused) == role.Has(writers) {
			t.Errorf("%s opens the framed submit stream: %v", name, err)
		} else if err == nil {
			_ = conn.Close()
		}
		for _, node := range []*testcluster.Node{c.Voters[0], c.Learners[0]} {
			rpc := connect.NewClient(connecthttp.NewTransport(web, "https://"+node.Address, connecthttp.WithGRPC()))
			frames := framedrpc.NewTransport(func(ctx context.Context) (net.Conn, error) { return dialer.Dial(ctx, node.Address, transport.Read) })
			defer frames.Close()
			for _, method := range methods() {
				roles, listed := allowed[method.Name()]
				if !listed {
					t.Fatalf("nobody has said who may call %s", method.FullName())
				}
				if err := callEmpty(c.Context(), rpc, method); denied(err) == roles.Has(role) {
					t.Errorf("%s calls %s on %s: %v", name, method.Name(), node.Name, err)
				}
				// Frames carry no streams and nothing of the operators' services.
				want := roles.Has(role) && !method.IsStreamingServer() && slices.Contains([]protoreflect.Name{"LogService", "LedgerService"}, method.Parent().Name())
				err := callEmpty(c.Context(), connect.NewClient(frames), method)
				if reached := !denied(err) && connect.CodeOf(err) != connect.CodeUnimplemented; reached != want {
					t.Errorf("%s calls %s on %s over frames: %v", name, method.Name(), node.Name, err)
				}
			}
		}
	}
}

func TestAClientReadsOnlyItsOwn(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice", "bob", "carol"}})
		ctx, admin, alice, bob := c.Context(), c.Client("admin"), c.Client("alice"), c.Client("bob")
		submit := func(by *client.Client, command ledger.Command) client.Receipt {
			t.Helper()
			receipt, err := by.Submit(ctx, client.LedgerCommand(command, "private"))
			if err != nil {
				t.Fatal(err)
			}
			return receipt
		}
		issuing := submit(admin, ledger.Open{Account: 1, Issuing: true})
		submit(admin, ledger.Open{Account: 2, Owner: "alice", Amount: 50, From: 1})
		submit(bob, ledger.Open{Account: 3})
		paid := submit(alice, ledger.Transfer{From: 2, To: 3, Amount: 5})
		fresh := paid.Fresh()

		reads := map[string]func(*client.Client) error{
			"balance": func(by *client.Client) error { return second(by.Balance(ctx, 2, fresh)) },
			"query":   func(by *client.Client) error { return second(by.Query(ctx, ledger.AccountQuery(2), fresh)) },
			"history": func(by *client.Client) error { return second(by.History(ctx, client.HistoryQuery{Account: 2}, fresh)) },
			"entry":   func(by *client.Client) error { return second(by.Entry(ctx, paid.Index, fresh)) },
			"lookup":  func(by *client.Client) error { return second(by.Lookup(ctx, paid.ID, fresh)) },
			"proof":   func(by *client.Client) error { return second(by.ProveInclusion(ctx, paid.Index, fresh)) },
			"result": func(by *client.Client) error {
				if _, err := by.ProveResult(ctx, paid.Index); !errors.Is(err, client.ErrUnproved) {
					return err
				}
				return nil
			},
		}
		carol, toThePayee := c.Client("carol"), map[string]error{"balance": client.ErrDenied, "query": client.ErrDenied, "history": client.ErrDenied}
		for name, read := range reads {
			if err := errors.Join(read(alice), read(admin)); err != nil {
				t.Errorf("the owner and a reader read the %s: %v", name, err)
			}
			if err := read(carol); !errors.Is(err, client.ErrDenied) {
				t.Errorf("another client reads the %s: %v", name, err)
			}
			if err := read(bob); !errors.Is(err, toThePayee[name]) {
				t.Errorf("the payee reads the %s: %v", name, err)
			}
		}

		// A payee sees the payment in its own history, and cannot start that history at somebody else's entry.
		page, err := bob.History(ctx, client.HistoryQuery{Account: 3, Memos: true}, fresh)
		if err != nil || len(page.Movements) != 2 || page.Movements[0].ID != paid.ID {
			t.Errorf("the payee's history: %+v, %v", page, err)
		}
		if _, err := bob.History(ctx, client.HistoryQuery{Account: 3, Start: &issuing.Index}, fresh); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a history that starts at another account's entry: %v", err)
		}
		if result, _ := ledger.ParseResult(submit(bob, ledger.Transfer{From: 2, To: 3, Amount: 5}).Result); result.Code != ledger.Denied {
			t.Errorf("a debit of another's account gives %v", result.Code)
		}
	})
}

func second[T any](_ T, err error) error { return err }
