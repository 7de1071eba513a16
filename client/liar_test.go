package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"tally/client"
	"tally/internal/config"
	"tally/internal/pki"
	"tally/internal/pki/pkitest"
	"tally/internal/testcluster"
	"tally/ledger"
)

// liar is a learner that passes on a real node's answers with one field changed.
type liar struct {
	upstream *http.Client
	address  string

	mu      sync.Mutex
	honest  map[string][]byte // by request, so that every lie starts from the same answer
	target  int               // which field to change, in the order of a walk; negative for none
	changed string
}

func (l *liar) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	request := must(io.ReadAll(r.Body))
	key := r.URL.Path + string(request)
	if l.honest[key] == nil {
		forward := must(http.NewRequestWithContext(r.Context(), http.MethodPost, "https://"+l.address+r.URL.Path, bytes.NewReader(request)))
		forward.Header.Set("Content-Type", "application/proto")
		response, err := l.upstream.Do(forward)
		if err != nil {
			panic(err)
		}
		defer func() { _ = response.Body.Close() }()
		l.honest[key] = must(io.ReadAll(response.Body))
	}
	name := protoreflect.FullName(strings.ReplaceAll(r.URL.Path[1:], "/", "."))
	message := dynamicpb.NewMessage(must(protoregistry.GlobalFiles.FindDescriptorByName(name)).(protoreflect.MethodDescriptor).Output())
	if err := proto.Unmarshal(l.honest[key], message); err != nil {
		panic(err)
	}
	l.walk(message, "")
	w.Header().Set("Content-Type", "application/proto")
	_, _ = w.Write(must(proto.Marshal(message)))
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

func (l *liar) aim(target int) (lastChanged string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lastChanged, l.target, l.changed = l.changed, target, ""
	return lastChanged
}

func TestNoChangeToAnAnswerGetsPastTheReader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	ctx, admin := c.Context(), c.Client("admin", c.Voters[0])
	must(admin.Submit(ctx, client.LedgerCommand(ledger.Open{Account: 1, Issuing: true}, "")))
	must(admin.Submit(ctx, client.LedgerCommand(ledger.Open{Account: 2}, "")))
	paid := must(admin.Submit(ctx, client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 5}, "memo")))
	c.Await(func() error {
		_, err := admin.ProveResult(ctx, paid.Index)
		return err
	})
	party := must(must(config.ReadNode(c.AddNode("liar", pki.Learner).Dir)).Load())
	l := &liar{upstream: party.Transport(nil).HTTPClient(), address: c.Voters[0].Address, honest: map[string][]byte{}}
	defer l.upstream.CloseIdleConnections()
	r := must(client.NewReader(client.Config{
		Trust: admin.Trust(), Credentials: c.ClientConfig("admin").Credentials, Nodes: []string{pkitest.Serve(t, party.Transport(nil), l)},
	}))
	defer r.Close()

	var fresh client.Freshness
	for name, test := range map[string]struct {
		read     func() (any, error)
		nodeWord string // the one field that nothing proves
	}{
		"certificate": {read: func() (any, error) { return r.Certificate(ctx, fresh) }},
		"entry":       {func() (any, error) { return r.Entry(ctx, paid.Index, fresh) }, ".entry.result"},
		"lookup":      {func() (any, error) { return r.Lookup(ctx, paid.ID, fresh) }, ".entry.result"},
		"inclusion":   {read: func() (any, error) { return r.ProveInclusion(ctx, paid.Index, fresh) }},
		"consistency": {read: func() (any, error) { return r.ProveConsistency(ctx, 3, fresh) }},
		"result":      {read: func() (any, error) { return r.ProveResult(ctx, paid.Index) }},
		"statement":   {read: func() (any, error) { return r.Statement(ctx, client.StatementQuery{Account: 2}, fresh) }},
	} {
		l.aim(-1)
		truth, refused := must(test.read()), 0
		for target := 0; ; target++ {
			l.aim(target)
			got, err := test.read()
			changed := l.aim(-1)
			if changed == "" {
				break
			}
			if errors.Is(err, client.ErrUnverified) {
				refused++
			} else if changed != test.nodeWord && (err != nil || !reflect.DeepEqual(got, truth)) {
				t.Errorf("%s with %s changed: %.200s, %v", name, changed, fmt.Sprint(got), err)
			}
		}
		if refused == 0 {
			t.Errorf("%s: nothing was refused", name)
		}
	}
}
