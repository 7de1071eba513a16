package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/net/tcp"
	"tally/internal/testing/kit/logtest"
)

// BenchmarkBareSockets is the kernel's share of a crowd's command: a request and a response on a connection drawn at random,
// with no TLS, poller or second thread.
func BenchmarkBareSockets(b *testing.B) {
	for _, count := range []int{1, 5000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			listener := logtest.Must(tcp.Listen(b.Context(), "127.0.0.1:0"))
			defer listener.Close()
			detach := func(conn net.Conn, err error) int {
				fd := logtest.Must(tcp.Detach(logtest.Must(conn, err)))
				b.Cleanup(func() { _ = unix.Close(fd) })
				return logtest.Must(fd, unix.SetNonblock(fd, false))
			}
			pairs, buffer := make([][2]int, count), make([]byte, 4096)
			for i := range pairs {
				pairs[i] = [2]int{detach(tcp.Dialer().DialContext(b.Context(), "tcp", listener.Addr().String())), detach(listener.Accept())}
			}
			var writing time.Duration
			for b.Loop() {
				pair := pairs[rand.N(count)]
				for from, size := range []int{1100, 800} {
					start := time.Now()
					logtest.Must(unix.Write(pair[from], buffer[:size]))
					writing += time.Since(start)
					logtest.Must(unix.Read(pair[1-from], buffer))
				}
			}
			b.ReportMetric(float64(writing)/float64(b.N), "writing-ns/op")
		})
	}
}
