package replica_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/testing/kit/logtest"
)

func TestANodeWhoseStateGoesWrongAnswersNothingFromIt(t *testing.T) {
	for _, name := range []string{"learner-1", "b"} {
		t.Run(name, func(t *testing.T) {
			c, _ := startCounters(t)
			n := c.Node(name)
			restartAs(n, "differs")
			reader := c.Client("admin", n)
			_, party := c.Party("admin")
			web := party.Transport(nil).HTTPClient()
			defer web.CloseIdleConnections()
			plain := tallyv1connect.NewLogServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+n.Address)))
			logtest.Must(plain.Query(c.Context(), &tallyv1.QueryRequest{Freshness: &tallyv1.Freshness{Barrier: true}}))

			receipt := logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Data: []byte("odd"), Confirm: true}))
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			fresh, wrong := &tallyv1.Freshness{MinIndex: receipt.Index + 1}, make(chan string)
			// They go at once, since the node soon finds out and stops.
			reads := map[string]func() ([]byte, error){
				"the client's query": func() ([]byte, error) {
					answer, err := reader.Query(ctx, nil, receipt.Fresh())
					return answer.Data, err
				},
				"the client's entry": func() ([]byte, error) {
					found, err := reader.Entry(ctx, receipt.Index, receipt.Fresh())
					return found.Result, err
				},
				"a query over gRPC": func() ([]byte, error) {
					response, err := plain.Query(ctx, &tallyv1.QueryRequest{Freshness: fresh})
					return response.GetAnswer(), err
				},
				"an entry over gRPC": func() ([]byte, error) {
					response, err := plain.GetEntry(ctx, &tallyv1.GetEntryRequest{Freshness: fresh, Index: receipt.Index})
					return response.GetEntry().GetResult(), err
				},
			}
			for what, read := range reads {
				go func() {
					if count, err := read(); err == nil && !bytes.Equal(count, receipt.Result) {
						wrong <- what + " counts " + string(count)
					} else {
						wrong <- ""
					}
				}()
			}
			for range reads {
				if what := <-wrong; what != "" {
					t.Errorf("%s, and the voters %s", what, receipt.Result)
				}
			}
		})
	}
}
