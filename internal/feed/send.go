package feed

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed/local"
	"tally/internal/feed/pace"
	"tally/internal/net/transport"
	"tally/verify"
)

const (
	// blockBytes is about the most that is sent under one certificate. More would save
	// signature checks, but none of it can be applied until all of it has come.
	blockBytes = 1 << 20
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
	budget *pace.Budget
	credit pace.Credit

	sent      verify.Tail // the last certificate sent
	entrySize uint64      // the mean in the last span read
}

// answer runs send, and tells the peer how it ended. It fails only if the connection did.
func (s *sender) answer(ctx context.Context, send func(context.Context) error) error {
	var err error
	switch {
	case s.From == s.To:
		return nil
	case !s.Thin && s.node.servesThin():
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

// feedVoter sends the log as it grows.
func (s *sender) feedVoter(ctx context.Context) error {
	for from := s.From; ctx.Err() == nil; {
		head := s.node.cfg.Log.Head()
		block := head.End()
		if head.Size < from || head.Size == from && !local.Newer(head.Certificate.Tail, s.sent) {
			wait.For(ctx, head.Next)
			continue
		}
		if head.Size > from {
			var err error
			if block, err = s.read(ctx, from, blockBytes); err != nil {
				return err
			}
		}
		if err := s.send(block); err != nil {
			return err
		}
		from = block.Certificate.Size
		if from >= head.Size {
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
			block, err := s.read(ctx, from, s.bytesFor(stop-from))
			if err == nil {
				err = s.send(block)
			}
			if err != nil {
				return err
			}
			reached = block.Certificate.Size
		}
	}
	return nil
}

// sendBare sends exactly the entries asked for, or those before the first that is damaged here.
// Without those, nodes that have each lost another entry of one block could not repair each other.
func (s *sender) sendBare(ctx context.Context) error {
	for from := s.From; from < s.To; {
		block, missing := s.read(ctx, from, s.bytesFor(s.To-from))
		if missing != nil && len(block.Entries) == 0 {
			return missing
		}
		raw, err := leading(block.Entries, s.To-from)
		if err == nil {
			err = s.write(raw, seal{Serial: s.Serial, First: from, Certificate: block.Certificate})
		}
		if err := cmp.Or(err, missing); err != nil {
			return err
		}
		from = block.Certificate.Size
	}
	return nil
}

// bytesFor guesses the size of count entries, so that a read does not run far past them.
func (s *sender) bytesFor(count uint64) int {
	return int(min(blockBytes, min(count, blockBytes)*max(s.entrySize, 64)))
}

// read takes a block from the store, within the budget. With errMissing, it may hold the entries before some damage.
func (s *sender) read(ctx context.Context, from uint64, maxBytes int) (local.Span, error) {
	block, err := s.node.cfg.Log.Read(from, min(maxBytes, s.budget.Portion(blockBytes)))
	if err != nil || block.Certificate.Size <= from {
		s.node.cfg.Logger.Debug("cannot serve entries", "from", from, "cause", err)
		err = errMissing
	}
	if err != nil && (!s.Bare || len(block.Entries) == 0) {
		return local.Span{}, err
	}
	if !s.Thin && !s.node.cfg.Voter && block.Stripped(s.node.lost()) { // This learner was thin when it stored them.
		return local.Span{}, errMissing
	}
	count := max(1, block.Certificate.Size-from)
	s.entrySize = uint64(len(block.Entries)) / count
	if !wait.Sleep(ctx, s.budget.Spend(s.credit.Charge(count, s.node.cfg.Log.Head().Size, s.share()), s.entrySize)) {
		return local.Span{}, ctx.Err()
	}
	if s.Thin && !s.node.cfg.Thin {
		block = block.Thinned()
	}
	return block, err
}

func (s *sender) send(c local.Span) error {
	s.sent = c.Certificate.Tail
	return s.write(c.Entries, seal{s.Serial, c.First, c.Certificate, c.Order, s.node.cfg.Log.Head().Size})
}

func (s *sender) write(raw []byte, m any) error {
	return s.conn.writeThrough(transport.PatientWriter{Conn: s.conn.Conn, Silence: idleTime}, raw, m)
}

// leading returns the first count entries of raw.
func leading(raw []byte, count uint64) ([]byte, error) {
	at := 0
	for ; at < len(raw) && count > 0; count-- {
		size, err := verify.EntrySize(raw[at:])
		if err != nil {
			return nil, err
		}
		at += size
	}
	return raw[:at], nil
}
