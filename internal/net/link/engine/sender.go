package engine

import (
	"cmp"
	"slices"
	"time"

	"tally/internal/net/parity"
)

const (
	// coveredTurn is the most symbols in one turn while there is parity enough for a stalled flow, which loses whole turns.
	coveredTurn = 8
	// turnTime is the most of the paced time that one turn takes, and burstTime the most that a pause saves up.
	turnTime, burstTime = 500 * time.Microsecond, time.Millisecond
	// longBacklog is a wait that parity would only lengthen.
	longBacklog = 5 * time.Millisecond
	// A link fails once maxPackets have gone unanswered, which takes over an hour of probes.
	// If it went on, its keys would get too far ahead for the peer to follow.
	maxPackets = 4 * maxSymbols
	trimEvery  = 5 * time.Second
)

// sender cuts a stream into symbols, and sends them in turns. A turn is a few packets on one flow.
type sender struct {
	cfg    Config
	counts *Counts

	stream  ring[byte]   // written, and not acknowledged
	symbols ring[extent] // sent, and not acknowledged
	cutTo   uint64       // the offset of the first byte that is in no symbol
	limit   uint64       // the receiver has room up to here
	resends []uint64     // symbols, in order: the receiver can read nothing after the first
	movedAt time.Duration

	flight
	flows   flows
	sizes   sizes
	trips   trips
	control control
	cover   cover

	paidTo    time.Duration // what has been sent uses up the pace until then
	turn      uint32
	planned   []packet
	trimmedAt time.Duration
}

func newSender(cfg Config, counts *Counts, now time.Duration) sender {
	s := sender{
		cfg: cfg, counts: counts, sizes: sizes{largest: BasePacket}, cover: newCover(now),
		control: control{assumed: cfg.Rate, most: float64(cfg.Buffer), calm: true}, flight: flight{reorder: leastReorder, lossDue: Never},
	}
	for i := range s.flows {
		s.flows[i].addressed, s.flows[i].sentAt = cfg.Dialled, now
	}
	return s
}

func (s *sender) unsent() int { return int(s.stream.end - s.cutTo) }

// stalled is how long the oldest symbol that is not acknowledged has been the oldest.
func (s *sender) stalled(now time.Duration) time.Duration {
	if s.symbols.len() == 0 {
		return 0
	}
	return now - s.movedAt
}

func (s *sender) flush(now time.Duration, out *batch) (due time.Duration) {
	due = Never
	if s.trips.known() {
		if now >= s.lossDue {
			s.judge(now, s.findLosses(now, outcome{}))
		}
		s.cover.meter(now, s.cutTo)
		due = s.sendTurns(now, out)
		due = min(due, s.probeSizes(now, out), s.probeSilence(now, out), s.lossDue)
	}
	if now-s.trimmedAt > trimEvery {
		s.trimmedAt = now
		s.stream.trim()
		s.symbols.trim()
		s.sent.trim()
	}
	return min(due, s.probeFlows(now, out))
}

// waiting reports that there is a symbol to send, and that the receiver has room for it.
func (s *sender) waiting() bool {
	for len(s.resends) > 0 && s.resends[0] < s.symbols.first {
		s.resends = s.resends[1:]
	}
	return len(s.resends) > 0 || s.cutTo < min(s.stream.end, s.limit) && s.symbols.len() < maxSymbols-maxSpan
}

// sendTurns sends what the window and the pace allow, and returns when the pace allows more.
func (s *sender) sendTurns(now time.Duration, out *batch) (due time.Duration) {
	if !s.waiting() {
		return Never
	}
	pace := s.control.pace(&s.trips)
	if float64(s.unsent()) > pace*longBacklog.Seconds() {
		s.control.pressedAt = now
		if !s.control.calm {
			s.cover.withhold(now)
			s.control.round.full = true // The pace follows the window, so that is what holds the data back.
		}
	}
	var p plan
	if s.cfg.Parity {
		p = s.cover.plan(now, &s.trips, s.control.lossy())
	}
	for s.waiting() {
		room := s.control.window - float64(s.flying)
		switch {
		case room <= 0:
			s.control.round.full, s.control.pressedAt = true, now
			return Never
		case s.paidTo > now:
			return s.paidTo
		}
		s.planTurn(now, p, int(min(room, pace*turnTime.Seconds(), ScratchSize)))
		bytes := s.sendTurn(now, out)
		s.paidTo = max(s.paidTo, now-burstTime) + time.Duration(float64(bytes)/pace*float64(time.Second))
	}
	return Never
}

// planTurn chooses at least one symbol, about as many as fit in some bytes, and the repairs that go with them.
func (s *sender) planTurn(now time.Duration, p plan, bytes int) {
	size, most := s.cover.packetSize(p, min(s.sizes.largest, max(int(s.control.window/16), ethernetPacket))), maxSegments
	if p.share >= fullShare*3/4 {
		most = coveredTurn
	}
	s.planned = s.planned[:0]
	cutFrom := s.cutTo
	for len(s.planned) == 0 || bytes >= size && len(s.planned) < most && s.waiting() {
		number := s.nextSymbol(now, size-overhead)
		s.planned = append(s.planned, packet{kind: kindSource, symbol: number, size: overhead + s.symbols.at(number).length})
		bytes -= s.planned[len(s.planned)-1].size
	}
	if p.share > 0 && s.cutTo > cutFrom {
		repair := s.planRepair()
		for range s.cover.repairs(now, p, int(s.cutTo-cutFrom), repair.size-overhead) {
			s.planned = append(s.planned, repair)
		}
	}
	// The kernel sends packets in one call only if none is longer than the one before.
	slices.SortStableFunc(s.planned, func(a, b packet) int { return cmp.Compare(b.size, a.size) })
}

func (s *sender) nextSymbol(now time.Duration, length int) (number uint64) {
	if len(s.resends) > 0 {
		s.counts.Resent++
		number, s.resends = s.resends[0], s.resends[1:]
		return number
	}
	if s.symbols.len() == 0 {
		s.movedAt = now
	}
	x := extent{s.cutTo, int(min(uint64(length), min(s.stream.end, s.limit)-s.cutTo))}
	s.symbols.push(x)
	s.cutTo = x.end()
	return s.symbols.end - 1
}

func (s *sender) planRepair() packet {
	p := packet{kind: kindRepair, symbol: s.symbols.end}
	for p.symbol > s.symbols.first && p.count < s.cover.span() {
		x := s.symbols.at(p.symbol - 1)
		if s.cutTo-x.offset > maxSpanBytes {
			break
		}
		p.symbol, p.count, p.size = p.symbol-1, p.count+1, max(p.size, overhead+x.length)
	}
	return p
}

func (s *sender) sendTurn(now time.Duration, out *batch) (bytes int) {
	flow := s.flows.pick()
	for i, p := range s.planned {
		s.flying, bytes = s.flying+p.size, bytes+p.size
		s.counts.Sent++
		// A sender that is near the end of its window cannot wait long for an ack.
		urgent := i == len(s.planned)-1 && s.wantsAck(now)
		s.send(now, out, flow, urgent, p)
	}
	s.flows[flow].load += bytes
	s.turn++
	return bytes
}

func (s *sender) wantsAck(now time.Duration) bool {
	if float64(s.flying) < s.control.window*3/4 || now-s.urgedAt < min(ackBusy/2, s.trips.smooth/4) {
		return false
	}
	s.urgedAt = now
	return true
}

func (s *sender) send(now time.Duration, out *batch, flow int, urgent bool, p packet) {
	number := s.sent.end
	p.at, p.flow, p.turn = now, uint8(flow), s.turn
	s.remember(p)
	s.flows[flow].sentAt = now
	out.add(header{kind: p.kind, flow: flow, urgent: urgent, number: number}, p.size, func(body []byte) {
		if p.kind == kindProbe {
			clear(body)
			return
		}
		body[0] = p.count
		order.PutUint32(body[1:], uint32(p.symbol))
		if p.kind == kindRepair {
			s.counts.Repairs++
			parity.Repair{First: p.symbol, Count: int(p.count), Seed: number, Sum: body[symbolHead-parity.Overhead:]}.Encode(s.symbol)
			return
		}
		symbol := s.symbol(p.symbol)
		order.PutUint16(body[5:], uint16(symbol.Len()))
		copy(body[symbolHead:], symbol.Head)
		copy(body[symbolHead+len(symbol.Head):], symbol.Tail)
	})
}

func (s *sender) symbol(number uint64) parity.Symbol { return s.symbols.at(number).in(&s.stream) }
