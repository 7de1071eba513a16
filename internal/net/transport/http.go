package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"tally/internal/credentials/pki"
)

// ErrCredential marks an HTTP request whose TLS certificate the node did not accept.
var ErrCredential = errors.New("the node refused this credential: it is revoked, expired, not listed in the log, or from a CA that the node does not trust; the node's log says which")

// ClusterHeader carries the caller's cluster id in HTTP requests, and the node's in answers. A node refuses a
// request that names another cluster. Tools such as curl may leave it out.
const ClusterHeader = "Tally-Cluster"

// HTTPClient returns an HTTP/2 client with its own connections, for https://ADDRESS/ of any node.
// It drops a connection that stays silent for a few seconds. Call CloseIdleConnections when done.
func (t *Transport) HTTPClient() *http.Client { return t.HTTPClientFor(pki.Server, nil) }

// HTTPClientFor is HTTPClient for only the servers that have one of some roles.
// If again is not nil and asks for it, an address is dialled a second time, since a balancer may then choose another server.
func (t *Transport) HTTPClientFor(wanted pki.Roles, again func(address, server string) bool) *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return &http.Client{Transport: roundTripper{via: t, Transport: &http.Transport{
		Protocols:          protocols,
		DisableCompression: true,
		IdleConnTimeout:    time.Minute,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 3 * time.Second},
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
			defer cancel()
			secure, l, err := t.dialStaggered(ctx, address, "h2")
			if err == nil && again != nil && again(address, l.peer.Name) {
				_ = l.Close()
				secure, l, err = t.dialStaggered(ctx, address, "h2")
			}
			if err != nil {
				return nil, err
			}
			if err := l.peer.Require(wanted); err != nil {
				_ = l.Close()
				return nil, err
			}
			if dialed, ok := ctx.Value(dialedKey{}).(*atomic.Pointer[tls.Conn]); ok {
				dialed.Store(secure)
			}
			return secure, nil
		},
	}}}
}

type roundTripper struct {
	*http.Transport
	via *Transport
}

// dialedKey holds the connection that was opened for a request, if any.
type dialedKey struct{}

// RoundTrip sends a request again if its handshake failed and newer trust may mend that. No node has seen such a request.
func (r roundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.once(request)
	if !r.via.catchUp(request.Context(), request.URL.Host, err) {
		return response, err
	}
	again := request.Clone(request.Context())
	if request.Body != nil && request.Body != http.NoBody {
		if request.GetBody == nil {
			return nil, err
		}
		if again.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	return r.once(again)
}

func (r roundTripper) once(request *http.Request) (*http.Response, error) {
	var dialed atomic.Pointer[tls.Conn]
	request = request.Clone(context.WithValue(request.Context(), dialedKey{}, &dialed))
	if cluster := r.via.config.Cluster; cluster != "" {
		request.Header.Set(ClusterHeader, cluster)
	}
	response, err := r.Transport.RoundTrip(request)
	if secure := dialed.Load(); err != nil && secure != nil && request.Context().Err() == nil && gotAlert(secure) {
		return nil, ErrCredential
	}
	return response, err
}

// gotAlert ends a new connection whose first request failed, and reports whether the node had refused it.
// In TLS 1.3 that refusal comes after the handshake, and HTTP/2 often reports only a lost connection.
func gotAlert(secure *tls.Conn) bool {
	_ = secure.NetConn().Close()
	_, err := secure.Read(make([]byte, 1)) // it repeats the first error
	return isAlert(err)
}
