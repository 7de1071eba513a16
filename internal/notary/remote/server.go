// Package remote carries a voter's requests to its notary, one at a time, over one connection that stays open.
//
// Each message is a frame. A voter sends a request, or a greeting to ask for the notary's introduction. The notary's frame starts
// with a byte: 0 before its answer or introduction, and 2 before the text of a refusal.
//
// The fifth release knows no greeting. Its voter sends an empty frame to ask for the id alone, and its notary refuses with 1.
package remote

import (
	"bufio"
	"bytes"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/notary"
	"tally/internal/notary/registry"
	"tally/verify"
)

const (
	answered, refusedByFifth, refused = 0, 1, 2

	greeting = 0 // and then the cluster's id; a request starts with its version
	maxFrame = 4 << 10
	// silenceLimit ends the connection of a voter whose host is gone. One that runs asks at least every probeEvery.
	silenceLimit = 10 * time.Second
)

// send writes once, so that a message is one TLS record and one packet.
func send(w io.Writer, parts ...[]byte) error {
	var whole bytes.Buffer
	_ = frame.Write(&whole, parts...) // A buffer takes everything.
	_, err := w.Write(whole.Bytes())
	return err
}

// Server answers voters from a registry.
type Server struct {
	Registry *registry.Registry
	// Learned gives the newest certificate that the notary has from elsewhere than its records, or zero. It may be nil.
	// An introduction shows it, so that a notary that was replaced cannot vouch for a copy of its voter before it has told that what it knows.
	Learned func() verify.Certificate

	refusal atomic.Pointer[error]

	mu      sync.Mutex
	callers map[*transport.Conn]string
}

// Serve is the handler of [transport.Notary].
func (s *Server) Serve(conn *transport.Conn) {
	defer s.attend(conn)()
	in, buffer := bufio.NewReader(conn), make([]byte, maxFrame)
	for conn.SetDeadline(time.Now().Add(silenceLimit)) == nil {
		request, err := frame.Read(in, buffer, maxFrame)
		if err != nil {
			return
		}
		kind := byte(answered)
		reply, err := s.answer(conn.Peer.Name, request)
		if err != nil {
			kind, reply = refused, []byte(err.Error())
		}
		if send(conn, []byte{kind}, reply[:min(len(reply), maxFrame-1)]) != nil {
			return
		}
	}
}

// Refuse has every later request refused for a cause, or answered again if that is nil.
func (s *Server) Refuse(cause error) { s.refusal.Store(&cause) }

// Refusal returns that cause.
func (s *Server) Refusal() error {
	if cause := s.refusal.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (s *Server) answer(voter string, raw []byte) ([]byte, error) {
	if cause := s.Refusal(); cause != nil {
		return nil, cause
	}
	if len(raw) == 0 {
		id, err := s.Registry.ID()
		return id[:], err
	}
	if raw[0] == greeting && len(raw) == 1+len(verify.ClusterID{}) {
		cluster := verify.ClusterID(raw[1:])
		introduction, err := s.Registry.Introduce(voter, cluster)
		if s.Learned != nil {
			introduction.Certified = notary.Newer(cluster, introduction.Certified, s.Learned())
		}
		return introduction.Append(nil), err
	}
	request, err := notary.ParseRequest(raw)
	if err != nil {
		return nil, err
	}
	answer, err := s.Registry.Decide(voter, request)
	return answer.Append(nil), err
}

func (s *Server) attend(conn *transport.Conn) (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.callers == nil {
		s.callers = map[*transport.Conn]string{}
	}
	s.callers[conn] = conn.Peer.Name
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.callers, conn)
	}
}

// Voters names those that are connected.
func (s *Server) Voters() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Compact(slices.Sorted(maps.Values(s.callers)))
}
