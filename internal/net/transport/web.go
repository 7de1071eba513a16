package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

// webConn is an HTTP connection above its TLS, where single calls can be seen: one record may hold five hundred.
// net/http takes it for an unencrypted one, and tells HTTP/2 by its first bytes.
type webConn struct {
	net.Conn
	link     *link
	batcher  *batcher // nil for HTTP/1.1
	openedAt time.Time
	heardAt  atomic.Int64 // the time from then to the last read
}

func newWebConn(secure *tls.Conn, l *link) *webConn {
	if secure.ConnectionState().NegotiatedProtocol == "h2" {
		return newHTTP2Conn(secure, l)
	}
	return &webConn{Conn: secure, link: l, openedAt: time.Now()}
}

func newHTTP2Conn(conn net.Conn, l *link) *webConn {
	c := &webConn{Conn: conn, link: l, batcher: newBatcher(conn), openedAt: time.Now()}
	l.web.Store(c)
	return c
}

type webKey struct{}

// LetPause lets the caller of an HTTP request stop reading its connection for as long as it likes.
func LetPause(ctx context.Context) {
	if c, ok := ctx.Value(webKey{}).(*webConn); ok && c.batcher != nil {
		c.batcher.mayPause.Store(true)
	}
}

func (c *webConn) Read(p []byte) (int, error) {
	c.link.brakeRead(min(len(p), recordSize))
	defer func() { c.heardAt.Store(int64(time.Since(c.openedAt))) }()
	return c.Conn.Read(p)
}

func (c *webConn) Write(p []byte) (int, error) {
	if c.batcher != nil {
		return c.batcher.Write(p)
	}
	return c.Conn.Write(p)
}

func (c *webConn) Close() error {
	if c.batcher != nil {
		c.batcher.drain(drainTimeout)
	}
	return c.Conn.Close()
}

// CloseWrite lets net/http answer a request whose body it has not read, with no reset that would lose the answer.
func (c *webConn) CloseWrite() error { return c.Conn.(*tls.Conn).CloseWrite() }
