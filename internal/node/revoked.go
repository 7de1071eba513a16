package node

import (
	"errors"
	"net"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
)

// untilRevoked has a handler's connection end at the first write after this node has applied its caller's revocation.
// The transport would close it a moment later, but a node that catches up can pass on much of the log in that moment.
func (n *node) untilRevoked(handler func(*transport.Conn)) func(*transport.Conn) {
	return func(conn *transport.Conn) {
		vetted := *conn
		vetted.Conn = vettedConn{conn.Conn, n.api.Vetter(conn.Caller())}
		handler(&vetted)
	}
}

type vettedConn struct {
	net.Conn
	vet func() error
}

func (c vettedConn) Write(p []byte) (int, error) {
	if err := c.vet(); errors.Is(err, pki.ErrRevoked) {
		return 0, errors.Join(err, c.Close())
	}
	return c.Conn.Write(p)
}
