package client

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
)

func FuzzResponsesParseAsTheLibraryDoes(f *testing.F) {
	full := &tallyv1.SubmitStreamResponse{
		Certificate: []byte("certificate"), Pong: true, Leader: 2, Handovers: [][]byte{{1}, {}},
		Outcomes: []*tallyv1.Outcome{{Sequence: 1, Refusal: 2, Detail: "why", Index: 300, Result: []byte{4}, Proof: []byte{5}, Expected: true}, {}},
	}
	for _, m := range []proto.Message{full, full.GetOutcomes()[0]} {
		fields := m.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			if !m.ProtoReflect().Has(fields.Get(i)) {
				f.Fatalf("teach responseParser and this test the field %s", fields.Get(i).FullName())
			}
		}
	}
	whole := logtest.Must(proto.Marshal(full))
	for _, seed := range []string{string(whole), string(whole[:10]), "", "\x0a\x00", "\x0a\x02\x38\x01\x2d1234"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var parser responseParser
		if got, err := parser.parse(whole); err != nil || !proto.Equal(got, full) {
			t.Fatalf("got %v, %v", got, err)
		}
		got, err := parser.parse(raw) // nothing of the first response may show in this one
		var want tallyv1.SubmitStreamResponse
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(raw, &want) == nil && (err != nil || !proto.Equal(got, &want)) {
			t.Errorf("got %v, %v; want %v", got, err, &want)
		}
	})
}
