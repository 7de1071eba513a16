package protoframe

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/types/known/structpb"
)

func TestAnHTTPAnswerOfTooManyElementsIsNotDecoded(t *testing.T) {
	for elements, decoded := range map[int]bool{answerElements: true, answerElements + 1: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/proto")
			_, _ = w.Write(bytes.Repeat([]byte{0x0a, 0}, elements))
		}))
		var list structpb.ListValue
		rpc := connect.NewClient(connecthttp.NewTransport(server.Client(), server.URL, CheckingAnswers()))
		err := rpc.CallUnary(t.Context(), connect.Spec{Procedure: "/test/List"}, new(structpb.ListValue), &list)
		server.Close()
		if decoded != (len(list.GetValues()) == elements) || !decoded && (err == nil || !strings.Contains(err.Error(), "elements")) {
			t.Errorf("of %d elements %d were decoded: %v", elements, len(list.GetValues()), err)
		}
	}
}
