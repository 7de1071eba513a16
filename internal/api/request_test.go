package api

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
)

func FuzzRequestsParseAsTheLibraryDoes(f *testing.F) {
	full := &tallyv1.SubmitStreamRequest{Ping: true, Epoch: 300, Expect: [][]byte{{1}, {}}, Commands: []*tallyv1.Command{
		{Id: "one", Data: []byte("data"), Attachment: make([]byte, 200), Opaque: true}, {}, {Id: "three"},
	}}
	whole, err := proto.Marshal(full)
	if err != nil {
		f.Fatal(err)
	}
	for _, seed := range []string{string(whole), string(whole[:30]), "", "\x0a\x00", "\x0a\x02\x28\x01\x2d1234", "\x08\x01", "\x23\x24"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var parser requestParser
		if got, err := parser.parse(whole); err != nil || !proto.Equal(got, full) {
			t.Fatalf("got %v, %v", got, err)
		}
		got, err := parser.parse(raw) // nothing of the first request may show in this one
		var want tallyv1.SubmitStreamRequest
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(raw, &want) != nil || max(len(want.GetCommands()), len(want.GetExpect())) > maxCommands {
			return // an id that is not UTF-8 is refused later, as any bad id is
		}
		if err != nil || !proto.Equal(got, &want) {
			t.Errorf("got %v, %v; want %v", got, err, &want)
		}
	})
}

func TestTheRequestParserKnowsEveryField(t *testing.T) {
	for message, known := range map[proto.Message]int{&tallyv1.SubmitStreamRequest{}: 4, &tallyv1.Command{}: 4} {
		if d := message.ProtoReflect().Descriptor(); d.Fields().Len() != known {
			t.Errorf("%s has %d fields, and requestParser reads %d", d.Name(), d.Fields().Len(), known)
		}
	}
}
