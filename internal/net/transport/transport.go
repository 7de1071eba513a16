// Package transport connects nodes and clients over one TLS 1.3 port a node.
//
// Both ends of every connection hold a valid certificate. ALPN splits the port between HTTP and Tally's own
// protocols. A [Conn] exists only once both ends have agreed on the cluster id and the caller's role may use
// the protocol. A connection whose certificate is later revoked, expires or loses its authority is closed.
//
// Callers bring their own framing, deadlines and heartbeats.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/proxy"
	"golang.org/x/time/rate"

	"tally/internal/base/budget"
	"tally/internal/credentials/pki"
	"tally/internal/net/tcp"
)

// The protocols that share a node's port with HTTP.
const (
	Peer     = "tally-peer/1"
	Link     = "tally-link/1"
	Feed     = "tally-feed/1"
	Mesh     = "tally-feed/2"
	Submit   = "tally-submit/1"
	Read     = "tally-read/1"
	Snapshot = "tally-snapshot/1"
	Runs     = "tally-runs/1"
	Tunnel   = "tally-tunnel/1"
	Notary   = "tally-notary/1"
)

// callers says which roles may open each protocol. Handlers may be stricter.
var callers = map[string]pki.Roles{
	Peer:     pki.Voter,
	Link:     pki.Voter,
	Notary:   pki.Voter,
	Feed:     pki.Node | pki.Reader,
	Mesh:     pki.Node,
	Snapshot: pki.Node,
	Runs:     pki.Node,
	Tunnel:   pki.Learner,
	Submit:   pki.Client,
	Read:     pki.Node | pki.OfOwner | pki.Reader | pki.Admin,
}

const (
	handshakeTimeout = 10 * time.Second
	defaultStrangers = 2048
)

// fromVoter is offered beside a protocol, and never chosen. It lets a voter's handshake pass the learners'.
const fromVoter = "tally-voter"

// DialFunc opens a raw connection, as [net.Dialer.DialContext] does.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Config describes one end of all its connections.
type Config struct {
	Credentials *pki.Credentials
	Cluster     string       // the cluster id, as text
	Dial        DialFunc     // opens every outgoing connection; nil means plain TCP
	Logger      *slog.Logger // nil discards
	// CatchUp, if set, asks for newer trust after a handshake with address has failed for lack of it, and
	// reports whether to try again.
	CatchUp func(ctx context.Context, address string) bool
	// Confirm, if set, is a further check of the certificate of the node at an address, before anything is sent there.
	Confirm func(certificate *x509.Certificate, address ...string) error
	Budget  budget.Node // bounds the connections, in and out
}

// Transport dials for a node or client and, once Serve runs, accepts for a node.
type Transport struct {
	config   Config
	direct   bool
	brake    atomic.Pointer[Brake]
	hold     *hold // nil if callers never wait
	lobby    *lobby
	bars     bars
	refusals rate.Sometimes // keeps a flood of bad callers out of the log
	sent     atomic.Uint64
	received atomic.Uint64
	refused  atomic.Uint64

	mu       sync.Mutex
	handlers map[string]func(*Conn)
	join     func(net.Conn)
	links    map[*link]struct{}
	tunnels  map[string]tunnels

	tunnelled chan net.Conn // for Serve to accept

	sweeps sweeps

	serving  atomic.Pointer[server]
	draining atomic.Bool
}

// New returns a transport. It starts nothing.
func New(config Config) *Transport {
	direct := config.Dial == nil
	if direct {
		config.Dial = tcp.Dialer().DialContext
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Transport{
		config:    config,
		direct:    direct,
		lobby:     newLobby(cmp.Or(config.Budget.Strangers, defaultStrangers)),
		bars:      bars{refusers: make(chan string, 1)},
		refusals:  rate.Sometimes{First: 10, Interval: time.Second},
		handlers:  map[string]func(*Conn){},
		links:     map[*link]struct{}{},
		tunnels:   map[string]tunnels{},
		tunnelled: make(chan net.Conn),
		sweeps:    sweeps{recent: map[string]sweep{}},
	}
}

// Proxy returns a dialer that goes through socks5://[user:password@]host:port. For "" it returns nil.
func Proxy(address string) (DialFunc, error) {
	if address == "" {
		return nil, nil
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Scheme != "socks5" || parsed.Port() == "" {
		return nil, fmt.Errorf("the proxy must look like socks5://host:port")
	}
	dialer, err := proxy.FromURL(parsed, nil)
	if err != nil {
		return nil, err
	}
	// The library's own dialer would wrap the socket, and so hide it from Offer.
	socks := dialer.(interface {
		DialWithConn(ctx context.Context, c net.Conn, network, address string) (net.Addr, error)
	})
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := tcp.Dialer().DialContext(ctx, "tcp", parsed.Host)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errProxy, err)
		}
		if _, err := socks.DialWithConn(ctx, conn, network, address); err != nil {
			_ = conn.Close()
			return nil, err
		}
		return conn, nil
	}, nil
}

// Identity returns this end's name and roles.
func (t *Transport) Identity() pki.Identity { return t.config.Credentials.Identity() }

// Conn is an authenticated connection.
type Conn struct {
	net.Conn
	Peer pki.Identity

	stream  *stream
	charged int64 // for the last frame that ReadCharged gave
}

// Dial connects to the node at address. The context bounds the dial only, and so does a 10 s limit.
// The far end is some voter or learner of this cluster, for the protocol Notary some notary, and for Read perhaps a branch of the caller's.
// Check Peer if it matters which.
func (t *Transport) Dial(ctx context.Context, address, protocol string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := t.dialOnce(ctx, address, protocol)
	if t.catchUp(ctx, address, err) {
		return t.dialOnce(ctx, address, protocol)
	}
	return conn, err
}

func (t *Transport) dialOnce(ctx context.Context, address, protocol string) (*Conn, error) {
	dial := t.dialTLS
	if protocol == Read {
		dial = t.dialStaggered
	}
	secure, l, err := dial(ctx, address, protocol)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = l.Close() })
	err = greet(secure, t.config.Cluster)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = l.Close()
		t.bars.noteRefusal(address, err)
		return nil, fmt.Errorf("%s at %s: %w", l.peer.Name, address, err)
	}
	return newConn(secure, l), nil
}

func (t *Transport) dialTLS(ctx context.Context, address, protocol string) (*tls.Conn, *link, error) {
	return t.dialNoting(ctx, address, protocol, func() {})
}

// dialNoting calls connected before the handshake.
func (t *Transport) dialNoting(ctx context.Context, address, protocol string, connected func()) (*tls.Conn, *link, error) {
	raw, err := t.dialRaw(ctx, address)
	if err != nil {
		return nil, nil, explainDial(address, err)
	}
	connected()
	l, offered := t.track(raw), []string{protocol}
	l.source = callers[protocol] != pki.Voter
	if t.Identity().Roles.Has(pki.Voter) {
		offered = append(offered, fromVoter)
	}
	// Callers can make a node dial, for attachments that it lacks.
	if err := l.makeRoom(t.Identity().Name, !l.source || protocol == Feed || protocol == Mesh); err != nil {
		_ = l.Close()
		return nil, nil, err
	}
	settings := t.config.Credentials.VoterConfig
	switch {
	case protocol == Notary:
		settings = t.config.Credentials.NotaryConfig
	case protocol == Read:
		settings = t.config.Credentials.ReadConfig
	case protocol == "h2":
		settings = t.config.Credentials.WebConfig
	case l.source:
		settings = t.config.Credentials.ClientConfig
	}
	secure := tls.Client(l, settings(offered...))
	if err = l.handshake(ctx, secure); err == nil && t.config.Confirm != nil {
		err = t.config.Confirm(l.certificate.Load(), address)
	}
	if err != nil {
		_ = l.Close()
		return nil, nil, explainHandshake(address, err)
	}
	return secure, l, nil
}

// Status counts a transport's traffic since it was made.
type Status struct {
	Connections   int
	Lapsed        int // of those, the ones whose certificate the present CA file has not accepted
	BytesSent     uint64
	BytesReceived uint64
	Refused       uint64 // incoming connections turned away
}

// Status counts the transport's traffic, TLS overhead included.
func (t *Transport) Status() Status {
	links, digest, now := t.openLinks(), t.config.Credentials.Status().TrustDigest, time.Now()
	status := Status{Connections: len(links), BytesSent: t.sent.Load(), BytesReceived: t.received.Load(), Refused: t.refused.Load()}
	for _, l := range links {
		if l.inDoubt(digest, now) {
			status.Lapsed++
		}
	}
	return status
}
