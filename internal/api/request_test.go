package api

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
)

func FuzzNothingOfOneRequestShowsInTheNext(f *testing.F) {
	whole, err := proto.Marshal(&tallyv1.SubmitStreamRequest{Ping: true, Epoch: 300, Expect: [][]byte{{1}, {}}, Commands: []*tallyv1.Command{
		{Id: "one", Data: []byte("data"), Attachment: make([]byte, 200), Opaque: true, Checksum: 7}, {}, {Id: "three"},
	}})
	if err != nil {
		f.Fatal(err)
	}
	for _, seed := range []string{string(whole), string(whole[:30]), "", "\x0a\x00", "\x0a\x02\x20\x01\x0a\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var reused, fresh tallyv1.SubmitStreamRequest
		_ = decodeRequest(&reused, whole)
		_ = decodeRequest(&reused, whole[:len(whole)-1]) // it fails part of the way through
		if got, want := decodeRequest(&reused, raw), decodeRequest(&fresh, raw); (got == nil) != (want == nil) || !proto.Equal(&reused, &fresh) {
			t.Errorf("got %v, %v; want %v, %v", &reused, got, &fresh, want)
		}
	})
}

func TestARequestFullOfEmptyCommandsIsRefusedBeforeItIsDecoded(t *testing.T) {
	for _, field := range []string{"\x0a\x00", "\x22\x00"} {
		var request tallyv1.SubmitStreamRequest
		err := decodeRequest(&request, slices.Repeat([]byte(field), maxCommands+1))
		if !errors.Is(err, errTooManyCommands) || cap(request.GetCommands())+cap(request.GetExpect()) > 0 {
			t.Errorf("got %v, with room for %d commands and %d leaves", err, cap(request.GetCommands()), cap(request.GetExpect()))
		}
		if err := decodeRequest(&request, slices.Repeat([]byte(field), maxCommands)); err != nil {
			t.Errorf("a request at the limit: %v", err)
		}
	}
}
