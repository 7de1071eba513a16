package transport

import (
	"net"
	"time"

	"tally/internal/credentials/pki"
)

const (
	// leastRate is what any peer but a voter must keep to, in bytes a second, so that it cannot hold a node by a trickle.
	leastRate = 32 << 10
	// A long write is made in pieces, so that a slow reader can be told from one that has stopped.
	patientPiece = 64 << 10
)

// PeerOf is who is at the far end of a connection, if it is a [Conn].
func PeerOf(conn net.Conn) pki.Identity {
	if c, ok := conn.(*Conn); ok {
		return c.Peer
	}
	return pki.Identity{}
}

// patience times the silence in one read or write of a message, and not the message, which may take a narrow link far longer.
// The zero value waits for ever.
type patience struct {
	deadline time.Time

	silence time.Duration
	voter   bool
}

// newPatience begins a message. A silence of zero has no deadline.
func newPatience(conn net.Conn, silence time.Duration) patience {
	if silence == 0 {
		return patience{}
	}
	return patience{time.Now().Add(silence), silence, PeerOf(conn).Roles.Has(pki.Voter)}
}

// earn puts the deadline off for bytes that have passed, and returns it.
func (p *patience) earn(bytes int) time.Time {
	earned := p.deadline.Add(time.Duration(bytes) * time.Second / leastRate)
	if p.deadline = time.Now().Add(p.silence); earned.Before(p.deadline) && !p.voter {
		p.deadline = earned
	}
	return p.deadline
}

// PatientReader reads a connection, and puts its deadline off as bytes come.
type PatientReader struct {
	Conn     net.Conn
	patience patience
}

// Expect begins a message, which may fall silent for so long. Zero waits for ever.
func (r *PatientReader) Expect(silence time.Duration) error {
	r.patience = newPatience(r.Conn, silence)
	return r.Conn.SetReadDeadline(r.patience.deadline)
}

func (r *PatientReader) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	if err != nil || r.patience.silence == 0 {
		return n, err
	}
	return n, r.Conn.SetReadDeadline(r.patience.earn(n))
}

// PatientWriter writes to a connection whose reader may stall for Silence.
type PatientWriter struct {
	Conn    net.Conn
	Silence time.Duration
}

func (w PatientWriter) Write(p []byte) (written int, err error) {
	allowed := newPatience(w.Conn, w.Silence)
	for n := 0; written < len(p) && err == nil; written += n {
		if err := w.Conn.SetWriteDeadline(allowed.earn(n)); err != nil {
			return written, err
		}
		n, err = w.Conn.Write(p[written:min(len(p), written+patientPiece)])
	}
	return written, err
}
