package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"tally/internal/credentials/pki"
	"tally/internal/net/tcp"
)

// Join is the one protocol that asks for no certificate, since its callers come to get one or to learn
// which to trust. Neither end is authenticated, so all that travels on it must prove itself. Its
// connections stay among the strangers', and last no longer than a handshake may.
const Join = "tally-join/1"

// HandleJoin sets the function that serves Join. The connection is closed when it returns.
func (t *Transport) HandleJoin(handler func(net.Conn)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.join = handler
}

func (t *Transport) serveJoin(conn net.Conn) {
	t.mu.Lock()
	handler := t.join
	t.mu.Unlock()
	if handler != nil {
		handler(conn)
	}
}

// DialJoin opens a connection of Join. A nil dial means plain TCP.
func DialJoin(ctx context.Context, dial DialFunc, address string) (net.Conn, error) {
	if dial == nil {
		dial = tcp.Dialer().DialContext
	}
	raw, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, explainDial(address, err)
	}
	secure := tls.Client(raw, &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: []string{Join}, InsecureSkipVerify: true})
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, explainHandshake(address, err)
	}
	return secure, nil
}

// catchUp reports whether a failure is worth another try, after this side has asked for newer trust.
func (t *Transport) catchUp(ctx context.Context, address string, failure error) bool {
	if failure == nil || t.config.CatchUp == nil {
		return false
	}
	// A node that refuses a certificate which was issued online may have retired its CA.
	refused := (errors.Is(failure, ErrCredential) || isAlert(failure)) && pki.Generation(t.config.Credentials.Certificate()) > 0
	return (refused || errors.Is(failure, pki.ErrUnknownHere)) && t.config.CatchUp(ctx, address)
}

func isAlert(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error"
}
