package conformance_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wire"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

const maxFrame = 16 << 20

// lie changes an answer on its way. An error ends the connection instead.
type lie func(proto.Message) error

// saying is an error of a lie that the client gets as the node's answer.
type saying struct{ code connect.Code }

func (s saying) Error() string { return "the liar says " + s.code.String() }

var errUnavailable, errDenied = saying{connect.CodeUnavailable}, saying{connect.CodePermissionDenied}

// liar stands between alice and real nodes, with a node's credential.
type liar struct {
	alice *transport.Transport
	web   *http.Client
	lie   atomic.Pointer[lie]

	recording atomic.Pointer[[]*tallyv1.FollowResponse] // if set, the answer to every Follow
	streams   atomic.Int64                              // how often that was asked for
}

func (b *bank) newLiar() *liar {
	_, party := b.Party("alice")
	l := &liar{alice: party.Transport(nil)}
	l.web = l.alice.HTTPClient()
	b.t.Cleanup(l.web.CloseIdleConnections)
	l.tell(nil)
	return l
}

// tell sets the lie, which may be nil.
func (l *liar) tell(next lie) { l.lie.Store(&next) }

// lyingLearner returns a liar, and a folder of alice's in which it is the only learner.
func (b *bank) lyingLearner() (_ *liar, folder, address string) {
	l := b.newLiar()
	address = l.serveAs(b, b.AddNode("liar", pki.Learner).Dir, b.Voters[0].Address)
	return l, b.folderWith(map[string]any{"learners": []string{address}}), address
}

// lyingVoters returns a liar, and a folder of alice's whose proxy leads there in place of each voter.
func (b *bank) lyingVoters() (_ *liar, folder string) {
	l := b.newLiar()
	return l, b.diverted(func(voter *testcluster.Node) string { return l.serveAs(b, voter.Dir, voter.Address) })
}

// withOneLiar returns a folder of alice's whose proxy leads to a liar in place of one voter.
func (b *bank) withOneLiar(l *liar, lying *testcluster.Node) (folder string) {
	return b.diverted(func(voter *testcluster.Node) string {
		if voter == lying {
			return l.serveAs(b, voter.Dir, voter.Address)
		}
		return voter.Address
	})
}

// diverted returns a folder of alice's whose proxy leads to a double in place of each voter.
func (b *bank) diverted(double func(voter *testcluster.Node) (address string)) (folder string) {
	doubles := map[string]string{}
	for _, voter := range b.Voters {
		doubles[voter.Address] = double(voter)
	}
	proxy := b.listen(func(conn net.Conn) { divert(conn, doubles) })
	return b.folderWith(map[string]any{"proxy": "socks5://" + proxy, "learners": nil})
}

// serveAs listens with the credential in a node's folder.
func (l *liar) serveAs(b *bank, dir, upstream string) (address string) {
	ctx, node := b.t.Context(), logtest.Must(logtest.Must(config.ReadNode(dir)).Load()).Transport(nil)
	node.Handle(transport.Submit, func(conn *transport.Conn) {
		l.relay(ctx, conn, upstream, transport.Submit, func([]byte) {}, func(raw []byte) ([]byte, error) { return l.edit(raw, new(tallyv1.SubmitStreamResponse)) })
	})
	node.Handle(transport.Read, func(conn *transport.Conn) { l.relayReads(ctx, conn, upstream) })
	web := http.NewServeMux()
	web.HandleFunc(tallyv1connect.LedgerServiceFollowProcedure, func(w http.ResponseWriter, r *http.Request) { l.relayFollow(w, r, upstream) })
	return pkitest.Serve(b.t, node, web)
}

func (l *liar) edit(raw []byte, m proto.Message) ([]byte, error) {
	err := proto.Unmarshal(raw, m)
	if lie := *l.lie.Load(); err == nil && lie != nil {
		err = lie(m)
	}
	return encode(m), err
}

func (l *liar) relay(ctx context.Context, conn net.Conn, upstream, protocol string, note func([]byte), edit func([]byte) ([]byte, error)) {
	far, err := l.alice.Dial(ctx, upstream, protocol)
	if err != nil {
		return
	}
	pump := func(from, to net.Conn, edit func([]byte) ([]byte, error)) {
		defer to.Close()
		for {
			raw, err := frame.Read(from, nil, maxFrame)
			if err == nil {
				raw, err = edit(raw)
			}
			if err != nil || frame.Write(to, raw) != nil {
				return
			}
		}
	}
	go pump(conn, far, func(raw []byte) ([]byte, error) { note(raw); return raw, nil })
	pump(far, conn, edit)
}

func (l *liar) relayReads(ctx context.Context, conn net.Conn, upstream string) {
	var answers sync.Map // an empty one for each tag
	l.relay(ctx, conn, upstream, transport.Read, func(raw []byte) {
		r := wire.NewReader(raw)
		tag, name := r.U64(), strings.ReplaceAll(strings.TrimPrefix(r.Text(), "/"), "/", ".")
		if method, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name)); err == nil {
			answers.Store(tag, logtest.Must(protoregistry.GlobalTypes.FindMessageByName(method.(protoreflect.MethodDescriptor).Output().FullName())).New().Interface())
		}
	}, func(raw []byte) ([]byte, error) {
		r := wire.NewReader(raw)
		m, known := answers.LoadAndDelete(r.U64())
		if code := r.U32(); !known || code != 0 || r.Len() == 0 {
			return raw, nil
		}
		head := raw[:len(raw)-r.Len()]
		body, err := l.edit(r.Rest(), m.(proto.Message))
		if said, ok := errors.AsType[saying](err); ok {
			head[len(head)-1] = byte(said.code)
			return append(head, err.Error()...), nil
		}
		return append(head, body...), err
	})
}

func (l *liar) relayFollow(w http.ResponseWriter, r *http.Request, upstream string) {
	if recording := l.recording.Load(); recording != nil {
		l.replay(w, *recording)
		return
	}
	body, _ := io.ReadAll(r.Body) // The real node refuses one that is cut short.
	call := logtest.Must(http.NewRequestWithContext(r.Context(), http.MethodPost, "https://"+upstream+r.URL.Path, bytes.NewReader(body)))
	call.Header.Set("Content-Type", "application/connect+proto")
	response, err := l.web.Do(call)
	if err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	defer response.Body.Close()
	l.passUpdates(w, response.Body)
}

func (l *liar) replay(w http.ResponseWriter, recording []*tallyv1.FollowResponse) {
	l.streams.Add(1)
	var stream wire.Writer
	for _, m := range recording {
		stream.U8(0)
		stream.Bytes(encode(m))
	}
	l.passUpdates(w, bytes.NewReader(stream))
}

func (l *liar) passUpdates(w http.ResponseWriter, stream io.Reader) {
	w.Header().Set("Content-Type", "application/connect+proto")
	var body []byte
	var err error
	for flags := make([]byte, 1); err == nil; _ = http.NewResponseController(w).Flush() {
		_, _ = io.ReadFull(stream, flags) // If this fails, so does the next.
		if body, err = frame.Read(stream, nil, maxFrame); err == nil && flags[0] == 0 {
			body, err = l.edit(body, new(tallyv1.FollowResponse))
		}
		if said, ok := errors.AsType[saying](err); ok {
			const endOfStream = 2
			_, _ = w.Write([]byte{endOfStream})
			_ = frame.Write(w, fmt.Appendf(nil, `{"error":{"code":%q,"message":%q}}`, said.code, said))
		} else if err == nil {
			_, _ = w.Write(flags)
			err = frame.Write(w, body)
		}
	}
}
