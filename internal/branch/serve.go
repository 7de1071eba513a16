package branch

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tally/internal/api"
	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/budget"
	"tally/internal/branch/books"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
)

// descriptors is the usual limit of a process. An office has far fewer readers.
const descriptors = 1024

// judgeCallers has the branch refuse the keys that the voters refuse. There may be thousands of branches, so each asks as seldom as for revocations.
func (b *branch) judgeCallers(ctx context.Context) (review func()) {
	c := b.Cluster
	keeper := &enrol.Keeper{Credentials: c.Credentials, Genesis: c.Trust.History().Genesis(), Dial: c.Dial, Seeds: c.Nodes, RowsLast: enrol.RefreshEvery}
	return keeper.JudgeCallers(ctx)
}

// serve answers on the branch's port as a node does, but only to its own owner.
func (b *branch) serve(ctx context.Context) error {
	own, pools := b.Cluster.Credentials, budget.ForNode(budget.Limits{Descriptors: descriptors})
	port := transport.New(transport.Config{Credentials: own, Cluster: b.Cluster.Trust.History().Cluster().String(), Logger: b.Logger, Budget: pools})
	port.SetBar(transport.Bar{Reason: func(caller pki.Identity) error {
		if caller.SameOwner(own.Identity()) {
			return nil
		}
		return fmt.Errorf("this is a branch of %q, and answers nobody else", b.owner)
	}})
	limits := gate.New(pools, false)
	port.SetBrake(limits)
	mux, rpc := http.NewServeMux(), connect.NewServer(limits.Intercept, explainUnserved)
	tallyv1connect.RegisterLedgerServiceHandler(rpc, ledgerReads{branch: b})
	tallyv1connect.RegisterLogServiceHandler(rpc, logReads{branch: b})
	api.Mount(mux, rpc)
	mux.Handle("GET /metrics", b.metrics())
	mux.HandleFunc("GET /readyz", b.serveReady)
	port.Handle(transport.Read, func(conn *transport.Conn) {
		tab := pools.Bytes.Open(conn.Peer.Name)
		defer tab.Close()
		framedrpc.Serve(budget.WithTab(conn.Caller(), tab), conn, rpc, func(string, []byte) bool { return false })
	})
	key := sha256.Sum256(own.Certificate().RawSubjectPublicKeyInfo)
	b.Logger.Info("the branch is listening", "owner", b.owner, "address", b.Listener.Addr().String(), "key", "sha256//"+base64.StdEncoding.EncodeToString(key[:]))
	return port.Serve(ctx, b.Listener, limits.Guard(mux))
}

func explainUnserved(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		err := next(ctx, spec, stream)
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return connect.NewError(connect.CodeUnimplemented, "this is a branch, which has only balances, histories and statements; ask a learner")
		}
		return err
	}
}

func (b *branch) serveReady(w http.ResponseWriter, _ *http.Request) {
	if err := b.books.Read(b.checkReady); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

func (b *branch) metrics() http.Handler {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, read func(*books.View) float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tally_branch_" + name, Help: help}, func() (value float64) {
			_ = b.books.Read(func(v *books.View) error { // /readyz gives the error
				value = read(v)
				return nil
			})
			return value
		}))
	}
	gauge("verified_index", "How many entries the accounts reflect.", func(v *books.View) float64 { return float64(v.Verified().Index) })
	gauge("log_time_seconds", "The log time at that index.", func(v *books.View) float64 { return max(0, float64(v.Verified().LogTime.UnixMilli())/1000) })
	gauge("history_gaps", "Stretches of histories that are yet to be fetched.", func(v *books.View) float64 { return float64(v.Gaps()) })
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}
