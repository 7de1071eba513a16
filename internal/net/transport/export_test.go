package transport

import (
	"crypto/tls"
	"net"
)

// Track is a connection that has come so far as its handler.
func (t *Transport) Track(raw net.Conn) *Conn {
	l := t.track(raw)
	return newConn(tls.Server(l, nil), l)
}

// Tunnelled takes the connections that Serve is to accept beside its listener's.
func (t *Transport) Tunnelled() chan<- net.Conn { return t.tunnelled }
