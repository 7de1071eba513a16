//go:build knownbugs

package transport

import (
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/knownbugs"
)

func TestATailOverHTTP1ThatAProxyHasForgottenMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := New(Config{})
		server := node.httpServer(nil)
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for LetPause(r.Context()); wait.Sleep(r.Context(), time.Second); w.(http.Flusher).Flush() {
				_, _ = io.WriteString(w, "heartbeat")
			}
		})
		listener := &handoff{shut: func() {}, conns: make(chan net.Conn), done: t.Context().Done(), addr: new(net.TCPAddr)}
		go func() { _ = server.Serve(listener) }()
		near, proxy := net.Pipe()
		defer func() { _ = proxy.Close() }()
		forgotten := node.track(near)
		listener.conns <- &webConn{Conn: forgotten, link: forgotten, openedAt: time.Now()}
		_, _ = io.WriteString(proxy, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
		go func() { _, _ = io.Copy(io.Discard, proxy) }()

		time.Sleep(time.Hour)
		again, _ := net.Pipe()
		if DropSilent(node.track(again).actFor(t.Context())); slices.Contains(node.openLinks(), forgotten) {
			knownbugs.Show(t, "after an hour the tail still holds its room, though its name is being refused")
		}
	})
}
