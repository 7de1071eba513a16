package feed

import (
	"context"
	"errors"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

const (
	// chunkBytes is about the most that is sent under one certificate. Larger chunks save
	// signature checks, but each relay holds a chunk until it has all of it.
	chunkBytes = 1 << 20
	// maxCredit is the longest pause in which the log's growth still counts as free.
	maxCredit = 250 * time.Millisecond
	// voterInterval is the least time between blocks to a voter that has caught up.
	voterInterval = 2 * time.Millisecond
)

// errMissing means that the log could not supply what was asked for.
var errMissing = errors.New("the entries are not here")

// sender answers one request.
type sender struct {
	node *Node
	conn *conn
	request
	budget  *budget
	child   *link         // nil outside the graph
	timeout time.Duration // for each write; zero leaves a stalled peer to the graph

	sent      verify.Tail // the last certificate sent
	entrySize uint64      // the mean in the last chunk read

	credit, chargedSize uint64
	chargedAt           time.Time
}

// answer runs send, and tells the peer how it ended. It fails only if the connection did.
func (s *sender) answer(ctx context.Context, send func(context.Context) error) error {
	var err error
	switch {
	case s.From == s.To:
		return nil
	case s.node.cfg.Thin && !s.Thin:
		err = errMissing
	default:
		err = send(ctx)
	}
	switch {
	case ctx.Err() != nil:
		return nil
	case errors.Is(err, errMissing):
		return s.write(nil, end{s.Serial, endMissing})
	case err == nil:
		return s.write(nil, end{s.Serial, endDone})
	}
	return err
}

// feedChild sends the log as it grows: from the tip while the child keeps up, else from the store.
func (s *sender) feedChild(ctx context.Context) error {
	defer s.node.tip.subscribe()()
	for from := s.From; ctx.Err() == nil; {
		// Otherwise an outage fills the buffers on the way, and its end empties them past any budget.
		if s.child.quiet() {
			waitFor(ctx, s.child.heard)
			continue
		}
		chunk, wait, found := s.node.tip.next(from, s.sent, s.Thin && !s.node.cfg.Thin)
		var err error
		if wait != nil {
			waitFor(ctx, wait)
			continue
		} else if !found {
			if head := s.node.cfg.Log.Head(); head.Size <= from { // The tip has run ahead of the store.
				waitFor(ctx, head.Next)
				continue
			}
			chunk, err = s.read(ctx, from, chunkBytes)
		}
		if err == nil {
			err = s.send(chunk)
		}
		if err != nil {
			return err
		}
		from = chunk.Certificate.Size
	}
	return nil
}

// feedVoter sends the log as it grows, with none of the delay that the tip gathers blocks for.
func (s *sender) feedVoter(ctx context.Context) error {
	for from := s.From; ctx.Err() == nil; {
		head := s.node.cfg.Log.Head()
		chunk := Chunk{First: from, Certificate: head.Certificate, Order: head.Order}
		if head.Size < from || head.Size == from && !newer(head.Certificate.Tail, s.sent) {
			waitFor(ctx, head.Next)
			continue
		}
		if head.Size > from {
			var err error
			if chunk, err = s.read(ctx, from, chunkBytes); err != nil {
				return err
			}
		}
		if err := s.send(chunk); err != nil {
			return err
		}
		if from = chunk.Certificate.Size; from >= head.Size {
			wait.Sleep(ctx, voterInterval)
		}
	}
	return nil
}

// sendRange sends the request's stretches, each up to the first certificate at or after its end.
func (s *sender) sendRange(ctx context.Context) error {
	span, stride := uint64(s.Span), uint64(s.Stride)
	if span == 0 {
		span, stride = s.To-s.From, s.To-s.From
	}
	var reached uint64
	for start := s.From; start < s.To; start += stride {
		stop := min(start+span, s.To)
		for from := max(start, reached); from < stop; from = reached {
			chunk, err := s.read(ctx, from, s.bytesFor(stop-from))
			if err == nil {
				err = s.send(chunk)
			}
			if err != nil {
				return err
			}
			reached = chunk.Certificate.Size
		}
	}
	return nil
}

// sendBare sends exactly the entries asked for.
func (s *sender) sendBare(ctx context.Context) error {
	for from := s.From; from < s.To; {
		chunk, err := s.read(ctx, from, s.bytesFor(s.To-from))
		if err != nil {
			return err
		}
		pieces, err := leading(chunk.Entries, s.To-from)
		if err == nil {
			err = s.write(pieces, seal{Serial: s.Serial, First: from, Certificate: chunk.Certificate})
		}
		if err != nil {
			return err
		}
		from = chunk.Certificate.Size
	}
	return nil
}

// bytesFor guesses the size of count entries, so that a read does not run far past them.
func (s *sender) bytesFor(count uint64) int {
	return int(min(chunkBytes, min(count, chunkBytes)*max(s.entrySize, 64)))
}

// read takes a chunk from the store, within the budget.
func (s *sender) read(ctx context.Context, from uint64, maxBytes int) (Chunk, error) {
	chunk, err := s.node.cfg.Log.Read(from, min(maxBytes, s.budget.chunkBytes()))
	if err != nil || chunk.Certificate.Size <= from {
		s.node.cfg.Logger.Debug("cannot serve entries", "from", from, "cause", err)
		return Chunk{}, errMissing
	}
	count := chunk.Certificate.Size - from
	s.entrySize = uint64(chunk.bytes()) / count
	if !wait.Sleep(ctx, s.budget.spend(s.charge(count), s.entrySize)) {
		return Chunk{}, ctx.Err()
	}
	if s.Thin && !s.node.cfg.Thin {
		chunk.Entries = thinned(chunk.Entries)
	}
	return chunk, nil
}

// charge is how many of count entries the budget pays for. This source's share of what the log
// has grown by is free, so that the budget limits only how fast the receiver gains.
func (s *sender) charge(count uint64) uint64 {
	size := s.node.cfg.Log.Head().Size
	if time.Since(s.chargedAt) < maxCredit {
		s.credit += s.shareOf(size - s.chargedSize)
	} else {
		s.credit = 0
	}
	free := min(count, s.credit)
	s.credit, s.chargedSize, s.chargedAt = min(s.credit-free, count), size, time.Now()
	return count - free
}

func (s *sender) send(c Chunk) error {
	s.sent = c.Certificate.Tail
	return s.write(c.Entries, seal{s.Serial, c.First, c.Certificate, c.Order, s.node.cfg.Log.Head().Size})
}

func (s *sender) write(pieces [][]byte, m any) error {
	if s.timeout > 0 {
		if err := s.conn.SetWriteDeadline(time.Now().Add(s.timeout)); err != nil {
			return err
		}
	}
	return s.conn.write(pieces, m)
}

// newer reports whether t is a tail, and a later one than sent.
func newer(t, sent verify.Tail) bool {
	return t != verify.Tail{} && (sent == verify.Tail{} || t.Size > sent.Size || t.After(sent))
}

func waitFor(ctx context.Context, signal <-chan struct{}) {
	select {
	case <-signal:
	case <-ctx.Done():
	}
}

// thinned returns the entries without their attachments. It stops at one that does not parse,
// which leaves a block that its receiver refuses.
func thinned(pieces [][]byte) [][]byte {
	var out []byte
	for _, rest := range pieces {
		for len(rest) > 0 {
			size, err := verify.EntrySize(rest)
			if err != nil {
				return [][]byte{out}
			}
			entry, _ := verify.ParseEntry(rest[:size]) // EntrySize has checked it
			out, rest = entry.Thin().Append(out), rest[size:]
		}
	}
	return [][]byte{out}
}

// leading returns the first count entries of pieces.
func leading(pieces [][]byte, count uint64) (out [][]byte, err error) {
	for _, piece := range pieces {
		at := 0
		for ; at < len(piece) && count > 0; count-- {
			size, err := verify.EntrySize(piece[at:])
			if err != nil {
				return nil, err
			}
			at += size
		}
		out = append(out, piece[:at])
	}
	return out, nil
}
