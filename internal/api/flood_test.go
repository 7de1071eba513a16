package api_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/scenario"
)

// startFarApart starts voters that are 70 ms from each other, so that one client can fill a voter.
func startFarApart(b *testing.B) *testcluster.Cluster {
	links, caller := logtest.Must(network.New(scenario.Network{LearnerRTT: scenario.Duration(70 * time.Millisecond)})), &network.Host{Name: "caller"}
	b.Cleanup(links.Close)
	links.Place(caller, "")
	c := testcluster.New(b, testcluster.Options{Clients: []string{"flooder"}, Args: []string{"--proxy", logtest.Must(links.Proxy(caller))}})
	for _, n := range c.Voters {
		links.Place(&network.Host{Name: n.Name, Address: n.Address}, "")
		n.Start()
	}
	for _, n := range c.Voters {
		n.AwaitReady()
	}
	return c
}

func clientOfOneVoter(b *testing.B, c *testcluster.Cluster, user string) *client.Client {
	config := c.ClientConfig(user)
	config.Dial = func(ctx context.Context, kind, address string) (net.Conn, error) {
		if address != c.Voters[0].Address {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, kind, address)
	}
	made := logtest.Must(client.New(config))
	b.Cleanup(made.Close)
	return made
}

// A flood submits all that it can until ctx ends, and calls saved for each receipt.
type flood func(ctx context.Context, attachment []byte, saved func())

// politeFlood is the Go client's, which slows down when the voter is full.
func politeFlood(b *testing.B, c *testcluster.Cluster) flood {
	flooder := clientOfOneVoter(b, c, "flooder")
	return func(ctx context.Context, attachment []byte, saved func()) {
		count := func(_ client.Receipt, err error) {
			if err == nil {
				saved()
			}
		}
		for ctx.Err() == nil {
			if flooder.SubmitAsync(ctx, client.NewCommand([]byte("flood"), attachment), count) != nil {
				wait.Sleep(ctx, time.Millisecond)
			}
		}
	}
}

// rudeFlood takes no notice of refusals.
func rudeFlood(b *testing.B, c *testcluster.Cluster) flood {
	s := dialRaw(b, c)
	return func(ctx context.Context, attachment []byte, saved func()) {
		go func() {
			for response, err := s.Receive(); err == nil; response, err = s.Receive() {
				for _, o := range response.GetOutcomes() {
					if o.GetRefusal() == tallyv1.Refusal_REFUSAL_UNSPECIFIED {
						saved()
					}
				}
			}
		}()
		for err := error(nil); err == nil && ctx.Err() == nil; {
			var request tallyv1.SubmitStreamRequest
			for range 64_000 / len(attachment) {
				request.Commands = append(request.Commands, &tallyv1.Command{Id: client.NewID().String(), Opaque: true, Attachment: attachment})
			}
			err = s.Send(&request)
		}
	}
}

// BenchmarkBesideAFlood times one command at a time, while another client gives the same voter all that it can.
func BenchmarkBesideAFlood(b *testing.B) {
	for name, start := range map[string]func(*testing.B, *testcluster.Cluster) flood{"polite": politeFlood, "rude": rudeFlood} {
		for _, size := range []int{1000, 16_000} {
			b.Run(fmt.Sprintf("%s/%dB", name, size), func(b *testing.B) {
				c := startFarApart(b)
				modest, flood := clientOfOneVoter(b, c, "admin"), start(b, c)
				ctx, stop := context.WithCancel(b.Context())
				var flooding sync.WaitGroup
				defer flooding.Wait()
				defer stop()
				var flooded atomic.Int64
				flooding.Go(func() { flood(ctx, make([]byte, size), func() { flooded.Add(int64(size)) }) })
				var took []time.Duration
				for b.Loop() {
					start := time.Now()
					logtest.Must(modest.Submit(ctx, client.NewCommand([]byte("modest"), make([]byte, size))))
					took = append(took, time.Since(start))
				}
				slices.Sort(took)
				b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(took[len(took)-1].Seconds()*1000, "max-ms")
				b.ReportMetric(float64(flooded.Load())/1e6/b.Elapsed().Seconds(), "flood-MB/s")
			})
		}
	}
}
