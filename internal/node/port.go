package node

import (
	"context"
	"net"
	"net/http"
	"sync"

	"tally/internal/api/admin"
)

// port serves a node's listener from before the node is open, which can take as long as a replay of its log.
// Until then it answers probes, and keeps all other callers waiting.
type port struct {
	web     http.Handler // set before the release
	release func()
	stop    context.CancelFunc
	ended   func() error
}

func (n *node) openPort(ctx context.Context, listener net.Listener) *port {
	p := &port{release: n.transport.Hold(admin.Starting(n.stuckAtStart).Alone())}
	ctx, p.stop = context.WithCancel(context.WithoutCancel(ctx)) // A voter that is asked to stop first hands over its work.
	served := make(chan error, 1)
	go func() {
		served <- n.transport.Serve(ctx, listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { p.web.ServeHTTP(w, r) }))
	}()
	p.ended = sync.OnceValue(func() error { return <-served })
	return p
}

// serve lets all callers in, until ctx ends.
func (p *port) serve(ctx context.Context, web http.Handler) error {
	p.web = web
	p.release()
	defer context.AfterFunc(ctx, p.stop)()
	return p.ended()
}

// close returns once no caller is left. An error of the listener is for serve to report.
func (p *port) close() {
	p.stop()
	_ = p.ended()
}
