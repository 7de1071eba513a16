package api_test

import (
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2/connecthttp"
)

// BenchmarkPeakCalls makes single calls as fast as 8 callers for each core can, over 16 connections of each kind.
func BenchmarkPeakCalls(b *testing.B) {
	s := startBench(b)
	ways := map[string][]calls{}
	for range 16 {
		own := s
		own.client = s.Client("admin", s.Learners[0])
		ways["go"] = append(ways["go"], own.goCalls())
		ways["grpc"] = append(ways["grpc"], s.rpcCalls(b, connecthttp.WithGRPC()))
		ways["json"] = append(ways["json"], s.rpcCalls(b, connecthttp.WithProtoJSON()))
	}
	for _, name := range []string{"transfer", "balance"} {
		for _, way := range []string{"go", "grpc", "json"} {
			b.Run(name+"/"+way, func(b *testing.B) {
				var callers atomic.Int32
				b.SetParallelism(8)
				b.RunParallel(func(pb *testing.PB) {
					call := ways[way][int(callers.Add(1))%len(ways[way])][name]
					for pb.Next() {
						if err := call(); err != nil {
							b.Error(err)
						}
					}
				})
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
			})
		}
	}
}
