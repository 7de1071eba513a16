package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/health"
)

// Probes are a node's answers to a balancer or a supervisor. Each says what is wrong, or returns "".
type Probes struct {
	// NotReady says why the node should get no traffic.
	NotReady func() string
	// Stuck says which of the node's own work has stood still for too long. It waits for nothing.
	Stuck func() string
	// Stale says why the node would refuse a read with this bound on staleness. It is nil where there is no log.
	Stale func(context.Context, time.Duration) string
}

// Starting gives the probes of a node that is not open yet.
func Starting(stuck func() string) Probes {
	return Probes{Stuck: stuck, NotReady: func() string { return "it is starting, and has yet to open its log and replay it" }}
}

// maxProbe is far more than a probe's request takes, in bytes.
const maxProbe = 1 << 10

// Alone answers the probes, and nothing else.
func (p Probes) Alone() *http.ServeMux {
	mux, rpc := http.NewServeMux(), connect.NewServer()
	p.register(rpc, mux, true)
	calls := http.NewServeMux()
	connecthttp.Mount(calls, rpc, connecthttp.WithReadMaxBytes(maxProbe))
	mux.Handle("/grpc.health.v1.Health/Check", calls) // A watch begun at a start would never see the node become ready.
	return mux
}

// Discreet gives the same verdicts without their reasons, for callers that have shown no certificate.
func (p Probes) Discreet() Probes {
	hide := func(reason string) string {
		if reason == "" {
			return ""
		}
		return "no; tally health says why"
	}
	hidden := Probes{NotReady: func() string { return hide(p.NotReady()) }, Stuck: func() string { return hide(p.Stuck()) }}
	if p.Stale != nil {
		hidden.Stale = func(ctx context.Context, limit time.Duration) string { return hide(p.Stale(ctx, limit)) }
	}
	return hidden
}

func (p Probes) register(rpc *connect.Server, mux *http.ServeMux, alone bool) {
	health.Service{NotReady: p.NotReady, Stuck: p.Stuck, Alone: alone}.Register(rpc)
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { answerProbe(w, "alive", p.Stuck()) })
	mux.HandleFunc("GET /readyz", p.serveReady)
}

// LeastStaleness keeps probes from logging a barrier each, as a bound below the pace of an idle log would.
const LeastStaleness = time.Second

func (p Probes) serveReady(w http.ResponseWriter, r *http.Request) {
	// A misspelt bound that was passed over would keep a cut-off learner in its balancer.
	bound, named := strings.CutPrefix(r.URL.RawQuery, "max_staleness=")
	limit, _ := time.ParseDuration(bound) // It is then zero.
	if r.URL.RawQuery != "" && (!named || limit < LeastStaleness) {
		http.Error(w, "the only parameter is max_staleness, a time of at least 1s, such as 5s", http.StatusBadRequest)
		return
	}
	reason := p.Stuck() // The other checks may wait for what is stuck.
	if reason == "" {
		reason = p.NotReady()
	}
	if reason == "" && limit > 0 && p.Stale != nil {
		reason = p.Stale(r.Context(), limit)
	}
	answerProbe(w, "ready", reason)
}

func answerProbe(w http.ResponseWriter, verdict, reason string) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	if reason != "" {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(w, cmp.Or(reason, verdict))
}
