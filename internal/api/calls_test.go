package api_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// bench is an idle cluster with one learner, and 100 transfers of 1 KB in the history of account 2.
type bench struct {
	*testcluster.Cluster
	ctx    context.Context
	client *client.Client
	last   client.Receipt
}

var benchMemo = string(slices.Repeat([]byte("m"), 1000))

func startBench(b *testing.B) bench {
	b.Helper()
	c := testcluster.Start(b, testcluster.Options{Learners: 1})
	s := bench{Cluster: c, ctx: b.Context(), client: c.Client("admin")}
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	var err error
	for i := 0; i < 100 && err == nil; i++ {
		s.last, err = s.client.Submit(s.ctx, client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 1}, benchMemo))
	}
	if err != nil {
		b.Fatal(err)
	}
	c.MustRun("prove", "result", fmt.Sprint(s.last.Index))
	return s
}

type calls map[string]func() error

func (s bench) goCalls() calls {
	c, ctx, index, fresh := s.client, s.ctx, s.last.Index, client.Freshness{}
	return calls{
		"transfer": func() error {
			return second(c.Submit(ctx, client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 1}, benchMemo)))
		},
		"balance": func() error { return second(c.Balance(ctx, 2, fresh)) },
		"barrier": func() error { return second(c.Balance(ctx, 2, client.Freshness{Barrier: true})) },
		"entry":   func() error { return second(c.Entry(ctx, index, fresh)) },
		"lookup":  func() error { return second(c.Lookup(ctx, s.last.ID, fresh)) },
		"history": func() error {
			return second(c.History(ctx, client.HistoryQuery{Account: 2, Limit: 20, Memos: true}, fresh))
		},
		"inclusion": func() error { return second(c.ProveInclusion(ctx, index, fresh)) },
		"result":    func() error { return second(c.ProveResult(ctx, index)) },
	}
}

// rpcCalls use generated code alone, which verifies nothing.
func (s bench) rpcCalls(b *testing.B, protocol connecthttp.Option) calls {
	b.Helper()
	_, party := s.Party("admin")
	web := party.Transport(nil).HTTPClient()
	b.Cleanup(web.CloseIdleConnections)
	to := func(node *testcluster.Node) *connect.Client {
		return connect.NewClient(connecthttp.NewTransport(web, "https://"+node.Address, protocol))
	}
	log, book := tallyv1connect.NewLogServiceClient(to(s.Learners[0])), tallyv1connect.NewLedgerServiceClient(to(s.Learners[0]))
	voter, ctx, index := tallyv1connect.NewLedgerServiceClient(to(s.Voters[0])), s.ctx, s.last.Index
	return calls{
		"transfer": func() error {
			return second(voter.Transfer(ctx, &tallyv1.TransferRequest{Id: client.NewID().String(), From: new(uint64(1)), To: new(uint64(2)), Amount: new(int64(1)), Memo: benchMemo}))
		},
		"balance": func() error { return second(book.GetBalance(ctx, &tallyv1.GetBalanceRequest{Account: new(uint64(2))})) },
		"barrier": func() error {
			return second(book.GetBalance(ctx, &tallyv1.GetBalanceRequest{Account: new(uint64(2)), Freshness: &tallyv1.Freshness{Barrier: true}}))
		},
		"entry": func() error {
			return second(log.GetEntry(ctx, &tallyv1.GetEntryRequest{Index: index, Attachment: true}))
		},
		"lookup": func() error { return second(log.Lookup(ctx, &tallyv1.LookupRequest{Id: s.last.ID.String()})) },
		"history": func() error {
			return second(book.GetHistory(ctx, &tallyv1.GetHistoryRequest{Account: new(uint64(2)), Limit: 20, Attachments: true}))
		},
		"inclusion": func() error { return second(log.ProveInclusion(ctx, &tallyv1.ProveInclusionRequest{Index: index})) },
		"result": func() error {
			return second(log.ProveResult(ctx, &tallyv1.ProveResultRequest{Index: index, Attachment: true}))
		},
	}
}

// cliCalls start a process for each call.
func (s bench) cliCalls() calls {
	run := func(args ...string) func() error {
		return func() error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			command := exec.CommandContext(s.ctx, binary, append(args, "--connection", s.UserDir("admin"))...)
			command.Args[0] = "tally"
			return command.Run()
		}
	}
	index := fmt.Sprint(s.last.Index)
	return calls{
		"transfer": run("transfer", "1", "2", "1", "--memo", benchMemo), "balance": run("balance", "2", "--stale"), "barrier": run("balance", "2"),
		"entry": run("entry", index, "--stale"), "lookup": run("lookup", s.last.ID.String(), "--stale"), "history": run("history", "2", "--stale"),
		"inclusion": run("prove", "inclusion", index, "--stale"), "result": run("prove", "result", index), "start": run("id"),
	}
}

// BenchmarkCalls times each call, one at a time, through each way in.
func BenchmarkCalls(b *testing.B) {
	s := startBench(b)
	ways := map[string]calls{"go": s.goCalls(), "grpc": s.rpcCalls(b, connecthttp.WithGRPC()), "json": s.rpcCalls(b, connecthttp.WithProtoJSON()), "cli": s.cliCalls()}
	for _, name := range []string{"start", "transfer", "balance", "barrier", "entry", "lookup", "history", "inclusion", "result"} {
		for _, way := range []string{"go", "grpc", "json", "cli"} {
			if call := ways[way][name]; call != nil {
				b.Run(name+"/"+way, func(b *testing.B) { timeCall(b, call) })
			}
		}
	}
}

func timeCall(b *testing.B, call func() error) {
	b.Helper()
	var took []time.Duration
	for b.Loop() {
		start := time.Now()
		if err := call(); err != nil {
			b.Fatal(err)
		}
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkPeakBalanceReads reads from one learner as fast as 16 readers can, with 8 callers for each core.
func BenchmarkPeakBalanceReads(b *testing.B) {
	s := startBench(b)
	readers := make([]*client.Reader, 16)
	for i := range readers {
		var err error
		if readers[i], err = client.NewReader(s.ClientConfig("admin")); err != nil {
			b.Fatal(err)
		}
		defer readers[i].Close()
	}
	b.Run("go", func(b *testing.B) {
		var callers atomic.Int32
		b.SetParallelism(8)
		b.RunParallel(func(pb *testing.PB) {
			for r := readers[int(callers.Add(1))%len(readers)]; pb.Next(); {
				if _, err := r.Balance(s.ctx, 2, client.Freshness{}); err != nil {
					b.Error(err)
				}
			}
		})
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
	})
}
