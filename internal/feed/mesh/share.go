package mesh

import (
	"context"
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed/local"
	"tally/internal/feed/route"
	"tally/internal/feed/stripe"
	"tally/verify"
)

const (
	// A helper waits cutTime for its own log to reach a block. By then the sealer has taken the stripes back.
	cutTime = 50 * time.Millisecond
	// waitingCuts is more than come in that time.
	waitingCuts = 64
)

// share tells the other voters where a block ends, and leaves each the stripes of its seat. The caller holds mu.
func (s *sealer) share(now time.Duration, b *block, of segment) {
	m := cut{Seal: b.seal, Length: uint32(len(of.Entries)), Certificate: of.Certificate, Order: of.Order}
	for seat, holder := range s.history().Membership().Seats {
		l := s.linkTo(holder.Address)
		if l == nil || l.name() != holder.Identity {
			continue
		}
		var stripes stripe.Set
		for i := seat; i < stripe.Count; i += verify.Seats {
			stripes |= 1 << i
		}
		m.Stripes = s.helpers[seat].Give(now, route.Share{Block: b.seal.Sent, Stripes: stripes, Ref: b})
		b.passed |= b.seal.ChunksOn(m.Stripes)
		l.send(m)
	}
}

// takeBack sends the stripes that a helper has not sent in time.
func (s *sealer) takeBack(now time.Duration) {
	var blocks []*block
	s.mu.Lock()
	for seat := range s.helpers {
		for _, share := range s.helpers[seat].Overdue(now) {
			b := share.Ref.(*block)
			b.passed, blocks = b.passed&^b.seal.ChunksOn(share.Stripes), append(blocks, b)
		}
	}
	s.mu.Unlock()
	for _, b := range blocks {
		s.spread(b)
	}
}

// help sends this voter's share of each block that the sealer tells it of.
func (s *sealer) help() {
	for {
		select {
		case m := <-s.cuts:
			if s.awaitSize(m.End) && (m.Stripes == 0 || s.remake(m)) {
				s.step(func(now time.Duration) { s.answerCut(now, m) })
			}
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *sealer) awaitSize(size uint64) bool {
	ctx, cancel := context.WithTimeout(s.ctx, cutTime)
	defer cancel()
	for head := s.cfg.Log.Head(); head.Size < size; head = s.cfg.Log.Head() {
		if !wait.For(ctx, head.Next) {
			return false
		}
	}
	return true
}

// remake codes a block from this voter's own log, and sends its share if that gives the sealer's root.
func (s *sealer) remake(m cut) bool {
	own := segment{Certified: true, Certificate: m.Certificate, Order: m.Order}
	for from := m.First; from < m.End; {
		span, err := s.cfg.Log.Read(from, int(m.Length)-len(own.Entries))
		if err != nil {
			return false
		}
		from, own.Entries = span.Certificate.Size, appendSpan(own.Entries, span, m.Thin)
	}
	own.Entries = own.Entries[:min(len(own.Entries), int(m.Length))]
	whole := stripe.Split(m.Seal, own.payload()...)
	if whole.Seal != m.Seal {
		return false
	}
	b := &block{seal: m.Seal, whole: whole, passed: m.Chunks() &^ m.ChunksOn(m.Stripes)}
	s.step(func(now time.Duration) { s.remember(now, b) })
	s.spread(b)
	return true
}

func appendSpan(entries []byte, span local.Span, thin bool) []byte {
	if thin {
		span = span.Thinned()
	}
	if entries == nil {
		return span.Entries
	}
	return append(entries, span.Entries...)
}

func (s *sealer) answerCut(now time.Duration, m cut) {
	answer := shared{Block: m.Sent}
	for _, l := range s.callers {
		if l.Thin == m.Thin && l.heardAt != 0 && now-l.heardAt < headSilence {
			answer.Reach |= l.admitted
		}
	}
	if l := s.linkTo(s.history().Membership().Seats[m.Seat].Address); l != nil {
		l.send(answer)
	}
}
