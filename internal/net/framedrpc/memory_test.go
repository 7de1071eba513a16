package framedrpc

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"tally/internal/base/budget"
	"tally/internal/base/wire"
	"tally/internal/net/frame"
)

func TestSmallAnswersArePaidForUntilTheyAreTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, size = 500, smallAnswer - 100
		pool := budget.NewPool("bytes", 1<<30)
		near, far := net.Pipe()
		defer near.Close()
		go Serve(budget.WithTab(t.Context(), pool.Open("deaf")), far, echo(), saysNo)
		request, _ := proto.Marshal(wrapperspb.String("." + strings.Repeat("x", size)))
		for tag := range uint64(calls) {
			var w wire.Writer
			w.U64(tag)
			w.Text(echoSpec.Procedure)
			if err := frame.Write(near, w, request); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(2 * time.Second)
		if used := pool.Status().Used; used < calls*size-maxUnsent {
			t.Errorf("%d answers of %d bytes wait, and %d bytes are charged", calls, size, used)
		}
	})
}

func TestAnAnswerOfEmptyElementsIsNotDecoded(t *testing.T) {
	transport := NewTransport(func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			for raw, err := frame.Read(far, nil, maxRequest); err == nil; raw, err = frame.Read(far, nil, maxRequest) {
				_ = frame.Write(far, raw[:8], make([]byte, 4), bytes.Repeat([]byte{0x0a, 0}, 1<<19))
			}
		}()
		return near, nil
	})
	defer transport.Close()
	var list structpb.ListValue
	err := connect.NewClient(transport).CallUnary(t.Context(), echoSpec, wrapperspb.String(""), &list)
	if err == nil || !strings.Contains(err.Error(), "elements") || len(list.GetValues()) > 0 {
		t.Errorf("it decoded %d elements: %v", len(list.GetValues()), err)
	}
}
