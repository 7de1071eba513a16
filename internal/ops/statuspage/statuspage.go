// Package statuspage serves a cluster's status to a browser on the same machine.
//
// Browsers hold no Tally credentials, so the process that does surveys the cluster and serves the
// page on the loopback address. The data needs a random token, which only the link carries. The page
// loads nothing from elsewhere, and shows whatever nodes report as text.
package statuspage

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"strconv"
	"time"

	"tally/internal/ops/operator"
)

//go:embed assets
var assets embed.FS

const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self'; frame-ancestors 'none'"

// Survey looks at the whole cluster.
type Survey func(context.Context) (operator.Cluster, error)

// Serve serves the page until ctx ends, and returns its link at once. Port 0 picks a free one.
// The cluster is surveyed only while the page is open.
func Serve(ctx context.Context, port uint16, survey Survey) (link string, err error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port))))
	if err != nil {
		return "", fmt.Errorf("the status page: %w", err)
	}
	token, watcher := rand.Text(), &watcher{survey: survey}
	server := &http.Server{
		Handler:           handler(token, func() view { return watcher.look(ctx) }),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
	}
	go func() { _ = server.Serve(listener) }()
	context.AfterFunc(ctx, func() { _ = server.Close() })
	// A fragment stays in the browser. A cookie would go to every other port of this machine.
	return fmt.Sprintf("http://%s/#%s", listener.Addr(), token), nil
}

func handler(token string, look func() view) http.Handler {
	files, _ := fs.Sub(assets, "assets") // it fails only on a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /status.json", func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
			http.Error(w, "Open the whole link that tally status --web or tally dev printed.", http.StatusUnauthorized)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(look())
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}
