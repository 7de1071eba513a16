package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// liar is a learner that passes on a real node's answers with one field changed.
type liar struct {
	upstream *connect.Client
	address  string

	mu      wait.Mutex
	honest  map[string]proto.Message // by request, so that every lie starts from the same answer
	target  int                      // which field to change, in the order of a walk; negative for none
	changed string
	edit    func(response proto.Message)                                     // a lie of more than one field
	refuse  func(method string) error                                        // which may also keep the caller waiting
	mishear func(request protoreflect.Message)                               // changes the question
	heed    func(request protoreflect.Message, response proto.Message) error // a lie that depends on the request
	stream  []*tallyv1.FollowResponse                                        // the answer to every Follow; if nil, the first part of the real one
	sending func(*tallyv1.FollowResponse)                                    // may delay and change each part of that
}

func (l *liar) server() *connect.Server {
	rpc := connect.NewServer()
	for _, file := range []protoreflect.FileDescriptor{tallyv1.File_tally_v1_log_proto, tallyv1.File_tally_v1_ledger_proto} {
		service := file.Services().Get(0)
		for i := range service.Methods().Len() {
			method := service.Methods().Get(i)
			rpc.Register(connect.Method{Handler: l.answer, Spec: connect.Spec{
				Procedure: fmt.Sprintf("/%s/%s", service.FullName(), method.Name()), StreamType: connect.StreamTypeUnary, Schema: method,
			}})
		}
	}
	return rpc
}

func (l *liar) answer(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
	method := spec.Schema.(protoreflect.MethodDescriptor)
	if l.refuse != nil {
		if err := l.refuse(string(method.Name())); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	request := dynamicpb.NewMessage(method.Input())
	if err := stream.Receive(request); err != nil {
		return err
	}
	if l.mishear != nil {
		l.mishear(request)
	}
	key := spec.Procedure + string(logtest.Must(proto.MarshalOptions{Deterministic: true}.Marshal(request)))
	if l.honest[key] == nil {
		l.honest[key] = dynamicpb.NewMessage(method.Output())
		if err := l.upstream.CallUnary(ctx, spec, request, l.honest[key]); err != nil {
			delete(l.honest, key)
			return err
		}
	}
	response := logtest.Must(protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())).New().Interface()
	proto.Merge(response, l.honest[key])
	if l.edit != nil {
		l.edit(response)
	}
	if l.heed != nil {
		if err := l.heed(request, response); err != nil {
			return err
		}
	}
	l.walk(response.ProtoReflect(), "")
	return stream.Send(response)
}

// follow sends a stream that stands still after its last update.
func (l *liar) follow(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
	if l.mishear != nil { // That is for single calls, so the liar is then a node of the release that had only those.
		return connect.NewError(connect.CodeUnimplemented, "procedure not registered")
	}
	request := new(tallyv1.FollowRequest)
	err := stream.Receive(request)
	if err == nil && l.refuse != nil {
		err = l.refuse("Follow")
	}
	var parts []*tallyv1.FollowResponse
	if err == nil {
		parts, err = l.parts(ctx, request)
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		if l.sending != nil {
			l.sending(parts[i])
		}
		err = stream.Send(parts[i])
	}
	for err == nil && wait.Sleep(ctx, 20*time.Millisecond) {
		err = stream.Send(&tallyv1.FollowResponse{Certificate: parts[0].GetCertificate()})
	}
	return err
}

func (l *liar) parts(ctx context.Context, request *tallyv1.FollowRequest) (parts []*tallyv1.FollowResponse, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	honest, key := l.stream, request.String()
	if honest == nil && l.honest[key] == nil {
		upstream, err := tallyv1connect.NewLedgerServiceClient(l.upstream).Follow(ctx, request)
		if err != nil {
			return nil, err
		}
		defer func() { _ = upstream.Close() }()
		first, err := upstream.Receive()
		if err != nil {
			return nil, err
		}
		l.honest[key] = first
	}
	if honest == nil {
		honest = append(honest, l.honest[key].(*tallyv1.FollowResponse))
	}
	for _, part := range honest {
		if part = proto.CloneOf(part); l.edit != nil {
			l.edit(part)
		}
		l.walk(part.ProtoReflect(), "")
		parts = append(parts, part)
	}
	return parts, nil
}

func (l *liar) walk(m protoreflect.Message, path string) {
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		name := path + "." + string(field.Name())
		switch {
		case !m.Has(field):
		case field.IsList():
			list := m.Mutable(field).List()
			for j := range list.Len() {
				list.Set(j, l.visit(list.Get(j), name))
			}
		default:
			m.Set(field, l.visit(m.Get(field), name))
		}
	}
}

func (l *liar) visit(value protoreflect.Value, name string) protoreflect.Value {
	if inner, ok := value.Interface().(protoreflect.Message); ok {
		l.walk(inner, name)
		return value
	}
	if l.target--; l.target != -1 {
		return value
	}
	l.changed = name
	switch v := value.Interface().(type) {
	case []byte:
		return protoreflect.ValueOf(append([]byte{v[0] ^ 1}, v[1:]...))
	case string:
		return protoreflect.ValueOf(string(v[0]^1) + v[1:])
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(v + 1)
	case uint64:
		return protoreflect.ValueOf(v + 1)
	case uint32:
		return protoreflect.ValueOf(v + 1)
	case int64:
		return protoreflect.ValueOf(v + 1)
	default:
		return protoreflect.ValueOf(!value.Bool())
	}
}

// lie changes edit while reads may be under way.
func (l *liar) lie(edit func(proto.Message)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.edit = edit
}

func (l *liar) aim(target int) (lastChanged string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lastChanged, l.target, l.changed = l.changed, target, ""
	return lastChanged
}

// serve starts the liar in front of the first voter, under a name of its own.
func (l *liar) serve(t *testing.T, c *testcluster.Cluster, name string) *liar {
	return l.serveAs(t, c, c.AddNode(name, pki.Learner))
}

func (l *liar) serveAs(t *testing.T, c *testcluster.Cluster, as *testcluster.Node) *liar {
	ctx := t.Context() // It serves for as long as the test runs. Each call has its own patience.
	party := as.Party()
	node := party.Transport(nil)
	web := node.HTTPClient()
	t.Cleanup(web.CloseIdleConnections)
	l.upstream, l.honest, l.target = connect.NewClient(connecthttp.NewTransport(web, "https://"+c.Voters[0].Address)), map[string]proto.Message{}, -1
	node.Handle(transport.Read, func(conn *transport.Conn) {
		framedrpc.Serve(ctx, conn, l.server(), func(string, []byte) bool { return false })
	})
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	streams := connect.NewServer()
	streams.Register(connect.Method{Handler: l.follow, Spec: connect.Spec{Procedure: tallyv1connect.LedgerServiceFollowProcedure, StreamType: connect.StreamTypeServer}})
	connecthttp.Mount(mux, streams)
	l.address = pkitest.ServeOn(t, c.Listen(), node, mux)
	return l
}

// startLiar returns a reader whose only node is a liar.
func startLiar(t *testing.T, c *testcluster.Cluster, trust *client.Trust) (*liar, *client.Reader) {
	l := new(liar).serve(t, c, "liar")
	r := logtest.Must(client.NewReader(client.Config{Trust: trust, Credentials: c.ClientConfig("admin").Credentials, Nodes: []string{l.address}, Dial: c.Dial()}))
	t.Cleanup(r.Close)
	return l, r
}

func TestNoChangeToAnAnswerGetsPastTheReader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	ctx, admin := c.Context(), c.Client("admin", c.Voters[0])
	logtest.Must(admin.Submit(ctx, client.LedgerCommand(ledger.Open{Account: 1, Issuing: true}, "")))
	logtest.Must(admin.Submit(ctx, client.LedgerCommand(ledger.Open{Account: 2}, "")))
	paid := logtest.Must(admin.Submit(ctx, client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 5}, "memo")))
	c.Await(func() error {
		_, err := admin.ProveResult(ctx, paid.Index)
		return err
	})
	l, r := startLiar(t, c, admin.Trust())

	var fresh client.Freshness
	for name, read := range map[string]func() (any, error){
		"certificate": func() (any, error) { return r.Certificate(ctx, fresh) },
		"entry":       func() (any, error) { return r.Entry(ctx, paid.Index, fresh) },
		"lookup":      func() (any, error) { return r.Lookup(ctx, paid.ID, fresh) },
		"inclusion":   func() (any, error) { return r.ProveInclusion(ctx, paid.Index, fresh) },
		"consistency": func() (any, error) { return r.ProveConsistency(ctx, 3, fresh) },
		"result":      func() (any, error) { return r.ProveResult(ctx, paid.Index) },
		"totals":      func() (any, error) { return r.Totals(ctx, client.AccountsQuery{}, fresh) },
		"owner":       func() (any, error) { return r.Totals(ctx, client.AccountsQuery{Owner: "admin"}, fresh) },
	} {
		l.aim(-1)
		truth, refused := logtest.Must(read()), 0
		for target := 0; ; target++ {
			l.aim(target)
			got, err := read()
			changed := l.aim(-1)
			if changed == "" {
				break
			}
			if errors.Is(err, client.ErrUnverified) {
				refused++
			} else if err != nil || !reflect.DeepEqual(got, truth) {
				t.Errorf("%s with %s changed: %.200s, %v", name, changed, fmt.Sprint(got), err)
			}
		}
		if refused == 0 {
			t.Errorf("%s: nothing was refused", name)
		}
	}
}
