package client_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

func TestAnEntryUnderAnEarlierCertificateIsCheckedAndHasNoResult(t *testing.T) {
	b := startBank(t)
	index := b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 5}, "memo")
	l := (&liar{
		refuse: func(method string) error {
			if method == "ProveResult" {
				return connect.NewError(connect.CodeOutOfRange, "first index 4096")
			}
			return nil
		},
		mishear: func(request protoreflect.Message) {
			if severed := request.Descriptor().Fields().ByName("severed"); severed != nil {
				request.Clear(severed)
			}
		},
	}).serve(t, b.Cluster, "learner")
	settings := b.ClientConfig("admin")
	settings.Nodes, settings.Alone = []string{l.address}, true
	reader := logtest.Must(client.NewReader(settings))
	defer reader.Close()
	read := func(change func(*tallyv1.GetEntryResponse)) (client.Found, error) {
		l.lie(func(response proto.Message) {
			if m, ok := response.(*tallyv1.GetEntryResponse); ok {
				m.EarlierCertificate, m.Entry.Result = m.GetCertificate(), nil
				change(m)
			}
		})
		return reader.Entry(b.Context(), index, client.Freshness{MinIndex: index + 1})
	}
	found, err := read(func(*tallyv1.GetEntryResponse) {})
	if !errors.Is(err, client.ErrNoResult) || string(found.Entry.Attachment) != "memo" || found.Confirmed || found.Result != nil {
		t.Errorf("got %+v: %v", found, err)
	}
	another := logtest.New("another")
	another.Fill(1)
	for name, lie := range map[string]func(*tallyv1.GetEntryResponse){
		"an earlier release": func(m *tallyv1.GetEntryResponse) { m.EarlierCertificate = "" },
		"another memo":       func(m *tallyv1.GetEntryResponse) { m.Entry.Attachment = []byte("other") },
		"another index":      func(m *tallyv1.GetEntryResponse) { m.Entry.Index++ },
		"a result":           func(m *tallyv1.GetEntryResponse) { m.Entry.Result = ledger.Result{}.Encode() },
		"another's keys": func(m *tallyv1.GetEntryResponse) {
			m.EarlierCertificate = string(another.Certify(found.Certificate.Tail, 0, 1).Note())
		},
	} {
		if found, err := read(lie); !errors.Is(err, client.ErrPruned) || errors.Is(err, client.ErrNoResult) || found.Entry.Command != nil {
			t.Errorf("%s: got %+v: %v", name, found, err)
		}
	}
}
