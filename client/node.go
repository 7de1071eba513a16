package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/net/frame/protoframe"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/verify"
)

// target is where a read goes. With no identity, any node of the cluster may answer there.
type target struct {
	address, identity string
	branch            bool // the caller has said that its owner's branch answers there
}

// node is the API of one target.
type node struct {
	target
	log      tallyv1connect.LogServiceClient
	ledger   tallyv1connect.LedgerServiceClient
	frames   *framedrpc.Transport               // carries log and ledger
	streams  tallyv1connect.LogServiceClient    // over HTTP/2, for its flow control
	follows  tallyv1connect.LedgerServiceClient // likewise
	backends backends
	last     atomic.Pointer[parsedNote]
}

type parsedNote struct {
	text        string
	certificate verify.Certificate
}

// parse remembers the last note, which a busy reader gets many times over. It checks no signature.
func (n *node) parse(note string) (verify.Certificate, error) {
	if last := n.last.Load(); last != nil && last.text == note {
		return last.certificate, nil
	}
	parsed, err := verify.ParseNote([]byte(note))
	if err == nil {
		n.last.Store(&parsedNote{note, parsed})
	}
	return parsed, err
}

func (r *Reader) node(at target) *node {
	if n, ok := r.nodes.Load(at); ok {
		return n.(*node)
	}
	made := &node{target: at}
	made.frames = framedrpc.NewTransport(func(ctx context.Context) (net.Conn, error) {
		conn, err := r.dial(ctx, at, transport.Read)
		if err != nil {
			return nil, err
		}
		met, err := r.meet(at, conn)
		if err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		made.backends.current.Store(&backend{name: conn.Peer.Name})
		return met, nil
	})
	made.frames.OnAnswer = r.noteAnswer
	unary := connect.NewClient(made.frames)
	streams := connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: streamsTo{made, r.streams}}, "https://"+at.address,
		connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(maxResponse), protoframe.CheckingAnswers()))
	made.log, made.ledger = tallyv1connect.NewLogServiceClient(unary), tallyv1connect.NewLedgerServiceClient(unary)
	made.streams, made.follows = tallyv1connect.NewLogServiceClient(streams), tallyv1connect.NewLedgerServiceClient(streams)
	n, known := r.nodes.LoadOrStore(at, made)
	if !known && r.life.Err() != nil { // Close may have missed it.
		made.frames.Close()
	}
	return n.(*node)
}

// dial refuses a stranger at a voter's address. That may be the seat's new holder, which can prove so.
func (r *Reader) dial(ctx context.Context, at target, protocol string) (*transport.Conn, error) {
	conn, err := r.transport.Dial(ctx, at.address, protocol)
	if err != nil {
		return nil, err
	}
	if at.admits(conn.Peer) {
		return conn, nil
	}
	closing := conn.Close()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	_ = r.learnHandovers(ctx, r.node(target{address: at.address}).log)
	return nil, errors.Join(at.stranger(conn.Peer), closing)
}

func (t target) admits(peer pki.Identity) bool {
	return t.identity == "" || peer.Name == t.identity && peer.Roles.Has(pki.Node) // A client could share a voter's name.
}

func (t target) stranger(peer pki.Identity) error {
	return fmt.Errorf("%q answers there, not %q", peer.Name, t.identity)
}

// streamsTo takes a stream only from its target, since a voter's refusal ends one.
type streamsTo struct {
	at   *node
	pool *streamPool
}

func (s streamsTo) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.pool.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	peer, _ := pki.IdentityOf(response.TLS.PeerCertificates[0]) // The handshake has read it without an error.
	if !s.at.admits(peer) {
		return nil, errors.Join(s.at.stranger(peer), response.Body.Close())
	}
	s.at.backends.streamed.Store(&peer.Name)
	return response, nil
}

func (r *Reader) voters() []target {
	var voters []target
	for _, seat := range r.trust.History().Membership().Seats {
		voters = append(voters, target{address: seat.Address, identity: seat.Identity})
	}
	return voters
}

// lineUp is the candidates under one history.
type lineUp struct {
	history *verify.History
	targets []target
}

// candidates are the branches, and then the nodes listed or else the voters. A list that names a voter who has left gets the present ones too.
func (r *Reader) candidates() []target {
	history := r.trust.History()
	if known := r.lineUp.Load(); known != nil && known.history == history {
		return known.targets
	}
	targets, voters := r.listed, r.voters()
	left := func(seat verify.Seat) bool {
		return hasAddress(r.listed, seat.Address) && !hasAddress(voters, seat.Address)
	}
	outdated := slices.ContainsFunc(history.Eras(), func(era verify.Era) bool { return slices.ContainsFunc(era.Membership.Seats[:], left) })
	onlyBranches := !slices.ContainsFunc(targets, func(t target) bool { return !t.branch })
	if len(targets) == 0 || (outdated || onlyBranches) && !r.alone {
		targets = slices.Concat(targets, without(voters, targets))
	}
	r.lineUp.Store(&lineUp{history, targets})
	return targets
}

func hasAddress(targets []target, address string) bool {
	return slices.ContainsFunc(targets, func(t target) bool { return t.address == address })
}

func without(targets, others []target) []target {
	return slices.DeleteFunc(slices.Clone(targets), func(t target) bool { return hasAddress(others, t.address) })
}

// otherVoters lists the voters that a read may turn to when the reader's own nodes will not do.
// One that is listed only by its address is among them, since that connection has not checked its seat.
func (r *Reader) otherVoters() []target {
	if r.alone {
		return nil
	}
	own := r.candidates()
	return slices.DeleteFunc(slices.Clone(r.voters()), func(t target) bool { return slices.Contains(own, t) })
}

// seated reports whether the node's answers are the word of a voter that holds its seat, for all that the reader knows now.
func (r *Reader) seated(n *node) bool {
	seats := r.trust.History().Membership().Seats
	return slices.ContainsFunc(seats[:], func(seat verify.Seat) bool { return seat.Identity == n.identity })
}

// receiving reports whether a long answer is coming down a slow line from any node.
func (r *Reader) receiving() bool {
	for _, n := range r.nodes.Range {
		if n.(*node).frames.Receiving() {
			return true
		}
	}
	return false
}
