package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/net/netutil"

	"tally/internal/api/admin"
	"tally/internal/base/wait"
)

// answerHost tells a supervisor, an orchestrator or a balancer how the node is, from before it opens until stop is called.
func (n *node) answerHost(asked context.Context) (stop func(), _ error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(asked))
	var answering sync.WaitGroup
	if n.Settings.Probes != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", n.Settings.Probes)
		if err != nil {
			cancel()
			return nil, fmt.Errorf(`"probes": %w; is this node running already?`, err)
		}
		answering.Go(func() { n.serveProbes(ctx, listener) })
	}
	if n.OwnsProcess {
		go n.notifySystemd(ctx, asked) // Nothing waits for it, since a message to a full socket cannot be called off.
	}
	return func() { cancel(); answering.Wait() }, nil
}

func (n *node) currentProbes() admin.Probes {
	if p := n.probes.Load(); p != nil {
		return *p
	}
	return admin.Starting(n.stuckAtStart)
}

// serveProbes answers anybody, so it holds few connections, and none for long.
func (n *node) serveProbes(ctx context.Context, listener net.Listener) {
	const connections, patience = 64, 5 * time.Second
	starting := admin.Starting(n.stuckAtStart).Discreet().Alone()
	open := sync.OnceValue(func() *http.ServeMux { return n.probes.Load().Discreet().Alone() })
	server := &http.Server{
		Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 4, MaxReadFrameSize: 16 << 10},
		ReadTimeout: patience, WriteTimeout: patience, MaxHeaderBytes: 4 << 10, ErrorLog: slog.NewLogLogger(n.Logger.Handler(), slog.LevelDebug),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Connection", "close")
			if n.probes.Load() == nil {
				starting.ServeHTTP(w, r)
			} else {
				open().ServeHTTP(w, r)
			}
		}),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true) // for an orchestrator's gRPC probe
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.Serve(netutil.LimitListener(listener, connections)) // It retries what can pass, and a probe that fails shows the rest.
}

// notifySystemd follows sd_notify(3). A node has started once it is open: if that took a quorum, the first voter's start would never end.
func (n *node) notifySystemd(ctx, asked context.Context) {
	period := time.Second / 2
	if watchdog, _ := daemon.SdWatchdogEnabled(false); watchdog > 0 { // It is zero after an error.
		period = min(period, watchdog/4)
	}
	for told := ""; ctx.Err() == nil; wait.Sleep(ctx, period) {
		state := fmt.Sprintf("STATUS=starting\nEXTEND_TIMEOUT_USEC=%d", stuckAfter.Microseconds()) // A replay may take any time.
		switch {
		case asked.Err() != nil:
			state = "STATUS=stopping\n" + daemon.SdNotifyStopping
		case n.probes.Load() != nil:
			waiting := strings.Join(strings.Fields(n.liveness.latest.Load().GetNotReady()), " ")
			state = fmt.Sprintf("STATUS=%.500s\n%s", cmp.Or(waiting, "running"), daemon.SdNotifyReady)
		default:
			told = ""
		}
		if n.currentProbes().Stuck() != "" {
			continue
		}
		message := daemon.SdNotifyWatchdog
		if state != told {
			message += "\n" + state
		}
		if sent, err := daemon.SdNotify(false, message); sent {
			told = state
		} else if err == nil {
			return // Nobody listens.
		}
	}
}
