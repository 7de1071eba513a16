package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/budget"
	"tally/internal/credentials/pki"
	"tally/internal/net/tcp"
)

// link is the raw connection under TLS. It counts bytes, remembers who is at the far end, and can gather
// the records of one large write into one system call.
type link struct {
	net.Conn
	transport *Transport
	address   net.Addr // of the far end

	source      bool // the far end was dialed, for answers that this end verifies
	peer        pki.Identity
	certificate atomic.Pointer[x509.Certificate] // the peer's; set after peer, once the handshake is done
	validUnder  atomic.Pointer[string]           // the digest of the CA file that last accepted the certificate
	closeAt     atomic.Pointer[time.Time]        // set once the certificate is found to be no longer valid

	allowance *int // the bytes that a caller's handshake may yet take; nil at any other time

	memory   *budget.Tab   // one of tabs
	tabs     []*budget.Tab // guarded by the transport's mu
	barred   error         // why the caller was barred when it connected, if so
	admitted atomic.Bool   // it is a caller that was not
	early    bool          // it is an HTTP caller that connected while callers were held
	refusal  error         // why an HTTP caller gets no room, if so

	web atomic.Pointer[webConn] // set if it carries HTTP/2

	brakes      atomic.Bool // its caller is subject to the brake
	bringsCalls atomic.Bool // and it is a Read connection, of no voter

	writeMu  sync.Mutex
	steering tcp.Steering
	gathered *[]byte // non-nil while writes are held back

	// The layers above lie here. Among thousands of connections, each object of its own would miss the cache for every message.
	secured stream
	given   Conn

	requestBy atomic.Pointer[time.Time] // until when a stop waits for it
}

func (t *Transport) track(raw net.Conn) *link {
	l := &link{Conn: raw, transport: t, address: raw.RemoteAddr()}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.links[l] = struct{}{}
	return l
}

func (t *Transport) openLinks() []*link {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Keys(t.links))
}

func (l *link) handshake(ctx context.Context, secure *tls.Conn) (err error) {
	l.validUnder.Store(new(l.transport.config.Credentials.Status().TrustDigest))
	if err := secure.HandshakeContext(ctx); err != nil {
		return err
	}
	if len(secure.ConnectionState().PeerCertificates) == 0 { // only Join allows that
		return nil
	}
	certificate := secure.ConnectionState().PeerCertificates[0]
	l.peer, err = pki.IdentityOf(certificate)
	l.certificate.Store(certificate)
	return err
}

func (l *link) actFor(ctx context.Context) context.Context {
	return context.WithValue(pki.WithCertificate(pki.WithIdentity(ctx, l.peer), l.certificate.Load()), linkKey{}, l)
}

// Caller returns a context that acts for the far end.
func (c *Conn) Caller() context.Context { return c.stream.link.actFor(context.Background()) }

var errLongHandshake = errors.New("its handshake is longer than any credential")

func (l *link) Read(p []byte) (n int, err error) {
	switch left := l.allowance; {
	case left == nil:
		n, err = l.Conn.Read(p)
	case *left == 0:
		err = errLongHandshake
	default:
		n, err = l.Conn.Read(p[:min(len(p), *left)])
		*left -= n
	}
	l.transport.received.Add(uint64(n))
	return n, err
}

func (l *link) Write(p []byte) (int, error) {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	if l.gathered != nil {
		*l.gathered = append(*l.gathered, p...)
		return len(p), nil
	}
	return l.send(p)
}

func (l *link) send(p []byte) (int, error) {
	l.brakeWrite(len(p))
	l.steering.Steer(l.Conn, len(p))
	n, err := l.Conn.Write(p)
	l.transport.sent.Add(uint64(n))
	return n, err
}

func (l *link) Close() error {
	l.transport.mu.Lock()
	delete(l.transport.links, l)
	raw := l.Conn // see Replace
	l.closeTabs()
	l.transport.mu.Unlock()
	l.transport.lobby.leave(l)
	return raw.Close()
}

// isOpen is false from the moment that a Close begins. The caller holds the transport's mu.
func (l *link) isOpen() bool {
	_, open := l.transport.links[l]
	return open
}

// Replace runs conn's TLS over what replace makes of the raw connection under it, unless that
// fails. Nothing may be reading or writing conn meanwhile.
func Replace[Raw net.Conn](conn *Conn, replace func(net.Conn) (Raw, error)) (raw Raw, err error) {
	l := conn.stream.link
	l.transport.mu.Lock()
	defer l.transport.mu.Unlock()
	if !l.isOpen() { // That Close has picked the old connection, and would leave the new one open for good.
		return raw, net.ErrClosed
	}
	if raw, err = replace(l.Conn); err == nil {
		l.Conn = raw
	}
	return raw, err
}

const (
	recordSize = 16 << 10
	gatherSize = 256 << 10
)

var gatherBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, gatherSize+recordSize)) }}

func (l *link) gather() {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	if l.gathered == nil {
		l.gathered = gatherBuffers.Get().(*[]byte)
	}
}

// flush sends what was gathered, and reports whether that is all gone. Unless it is patient, it leaves what would have to wait.
func (l *link) flush(patient bool) (done bool, err error) {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	if l.gathered == nil {
		return true, nil
	}
	if all := *l.gathered; patient {
		_, err = l.send(all)
	} else {
		l.steering.Steer(l.Conn, len(all))
		n := tcp.Offer(l.Conn, all)
		l.transport.sent.Add(uint64(n))
		if n < len(all) {
			*l.gathered = append(all[:0], all[n:]...)
			return false, nil
		}
	}
	*l.gathered = (*l.gathered)[:0]
	gatherBuffers.Put(l.gathered)
	l.gathered = nil
	return true, err
}

// stream is TLS over a link. Left alone, crypto/tls makes a system call for every 16 KiB record.
type stream struct {
	*tls.Conn
	link *link

	mu     sync.Mutex
	behind bool  // the link holds the rest of an Offer
	broken error // a failed flush may have torn a record, so nothing can follow it
}

func newConn(secure *tls.Conn, l *link) *Conn {
	l.secured = stream{Conn: secure, link: l}
	l.given = Conn{Conn: &l.secured, Peer: l.peer, stream: &l.secured}
	return &l.given
}

// brakedRead holds about two calls.
const brakedRead = 128

func (s *stream) Read(p []byte) (int, error) {
	if s.link.brakeRead(min(len(p), brakedRead)) {
		p = p[:min(len(p), brakedRead)]
	}
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.link.brakeCalls()
	}
	return n, err
}

func (s *stream) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.behind {
		s.behind = false
		_, err := s.link.flush(true)
		s.broken = errors.Join(s.broken, err)
	}
	if s.broken == nil && len(p) <= recordSize {
		return s.Conn.Write(p)
	}
	written := 0
	for s.broken == nil && written < len(p) {
		part := p[written:min(len(p), written+gatherSize)]
		s.writeGathered(part, true)
		if s.broken == nil {
			written += len(part)
		}
	}
	return written, s.broken
}

func (s *stream) writeGathered(p []byte, patient bool) {
	s.link.gather()
	_, err := s.Conn.Write(p)
	done, flushErr := s.link.flush(patient)
	s.behind, s.broken = !done, errors.Join(err, flushErr)
}

// Offer is a Write that does not wait for the peer. It takes all of p, and reports whether that has gone.
// If not, the next Write, which may be empty, sends the rest or returns the error.
func (c *Conn) Offer(p []byte) bool {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken == nil {
		s.writeGathered(p, false)
	}
	return s.broken == nil && !s.behind
}

// Close skips TLS's closing alert, which blocks for seconds when the peer has stopped reading.
// The protocols frame their messages, so they notice a cut without it.
func (s *stream) Close() error { return s.link.Close() }
