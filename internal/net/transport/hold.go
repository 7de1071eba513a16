package transport

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"
)

// errStarting is the refusal of a caller that has waited as long as a handshake may take.
var errStarting = connect.NewError(connect.CodeUnavailable, "this node is still starting")

// hold keeps the callers of a node that is starting waiting.
type hold struct {
	early    *http.ServeMux
	released chan struct{}
}

// Hold has Serve answer only the requests that early has a pattern for. All other callers wait until release is called,
// so the handlers, the bar and the brake may be set meanwhile. Call it before Serve.
func (t *Transport) Hold(early *http.ServeMux) (release func()) {
	t.hold = &hold{early, make(chan struct{})}
	return func() { close(t.hold.released) }
}

func (h *hold) holds() bool {
	if h == nil {
		return false
	}
	select {
	case <-h.released:
		return false
	default:
		return true
	}
}

func (h *hold) wait(ctx context.Context) error {
	if !h.holds() {
		return nil
	}
	select {
	case <-h.released:
		return nil
	case <-ctx.Done():
	case <-time.After(handshakeTimeout):
	}
	return errStarting
}

// route returns the handler of a request. One on a connection from before the release has yet to meet the bar and the brake.
func (t *Transport) route(l *link, r *http.Request, web http.Handler) (http.Handler, error) {
	if err := t.refuse(l, r, l.barred); err != nil || !l.early {
		return web, err
	}
	if _, pattern := t.hold.early.Handler(r); pattern != "" && t.hold.holds() {
		return t.hold.early, nil
	}
	if err := t.hold.wait(r.Context()); err != nil {
		return nil, err
	}
	l.brakes.Store(t.brake.Load() != nil)
	return web, t.refuse(l, r, t.bars.reason(l.peer))
}
