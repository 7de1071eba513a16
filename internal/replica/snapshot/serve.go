package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"

	"tally/internal/base/wire"
	"tally/internal/net/transport"
	"tally/internal/state"
	"tally/internal/storage/fragments"
	"tally/internal/storage/roots"
	"tally/internal/storage/store"
	"tally/machine"
)

// recheckPart is how long a fetcher may take, for each part, to find whether it has that one already.
const recheckPart = 20 * time.Millisecond

// Source is the node behind a Server.
type Source interface {
	// Lend opens the newest snapshot with fresh proofs. The node keeps the log after it until
	// giveBack is called, with the error that reading the file gave, if any.
	Lend() (file *File, offer Offer, giveBack func(error), err error)
	// RecentIDs lists the ids before an index: all that are newer than the boundary that it returns.
	// It fails unless the node is a voter.
	RecentIDs(before uint64, each func(store.Known)) (forgotten int64, err error)
	// Prove says what the log was at an old size, with the proof that leads from there to a later size.
	Prove(old, size uint64) (Prefix, error)
	// CheckGivenUp fails unless the operator has given up all the entries from one index up to another.
	CheckGivenUp(from, to uint64) error
	// Roots describes a run of subtrees of packs.
	Roots(first roots.Subtree, count int) ([]roots.Node, error)
	// Fragments gives what the node holds of a part of the log that the archive has lost.
	Fragments(q fragments.Question) (fragments.Answer, error)
}

// Server sends snapshots to peers, under one budget for all of them.
type Server struct {
	// Exports is for transfers of a state from memory, each of which holds a checkpoint.
	Exports Places

	source Source
	places Places
	pace   *rate.Limiter
}

// NewServer serves that many transfers at once besides voters', and refuses more.
func NewServer(source Source, transfers int, bytesPerSecond int64) *Server {
	return &Server{NewPlaces(2), source, NewPlaces(transfers), rate.NewLimiter(rate.Limit(bytesPerSecond), machine.PartSize)}
}

// Serve carries out one transfer. The caller closes conn.
func (s *Server) Serve(conn net.Conn) error {
	l := newLink(conn)
	kind, body, err := l.next(maxQuestion, frameTimeout)
	if err != nil {
		return err
	}
	switch r := wire.NewReader(body); { // These small answers take no place, since the asker's transfer may still hold one.
	case kind == msgAskPrefix && len(body) == 16:
		return s.sendPrefix(l, r.U64(), r.U64())
	case kind == msgAskBeforeLoss && len(body) == 24:
		return s.sendPrefixBeforeLoss(l, r.U64(), r.U64(), r.U64())
	case kind == msgAskRoots:
		return s.sendRoots(l, body)
	case kind == msgAskFragments:
		return s.sendFragments(l, body)
	}
	release, err := s.places.Take(transport.PeerOf(conn))
	if err != nil {
		return l.refuse(err)
	}
	defer release()
	switch {
	case kind == msgAskSnapshot && len(body) == 0:
		return s.sendSnapshot(l)
	case kind == msgAskIDs && len(body) == 8:
		return s.sendIDs(l, wire.NewReader(body).U64())
	}
	return l.refuse(errOutOfTurn)
}

func (s *Server) sendSnapshot(l *link) error {
	file, offer, giveBack, err := s.source.Lend()
	if err != nil {
		return l.refuse(err)
	}
	var damage error
	defer func() { giveBack(damage) }()
	parts, err := l.offer(offer)
	if err != nil {
		return err
	}
	buf := make([]byte, machine.PartSize)
	for _, part := range parts {
		var data []byte
		data, damage = readPart(file.Array(state.MachineArray), file.Manifest, part, buf)
		if damage != nil {
			return l.refuse(damage)
		}
		if err := s.sendPaced(l, msgPart, data); err != nil {
			return err
		}
	}
	return nil
}

func (l *link) refuse(why error) error {
	return errors.Join(why, l.send(msgRefusal, []byte(why.Error())))
}

func (l *link) offer(o Offer) ([]int, error) {
	text, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	if err := l.send(msgOffer, text); err != nil {
		return nil, err
	}
	parts := len(o.Manifest.Parts)
	body, err := l.receive(msgWant, 4*parts, frameTimeout+time.Duration(parts)*recheckPart)
	if err != nil {
		return nil, err
	}
	return parseWant(body, parts)
}

func (s *Server) sendPaced(l *link, kind uint8, body []byte) error {
	for left := len(body); left > 0; left -= s.pace.Burst() {
		if err := s.pace.WaitN(context.Background(), min(left, s.pace.Burst())); err != nil {
			return err
		}
	}
	return l.send(kind, body)
}
