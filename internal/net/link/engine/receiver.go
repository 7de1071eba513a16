package engine

import (
	"slices"
	"time"

	"tally/internal/net/parity"
)

// An ack costs as much to send and to read as a run of data, so acks are rare unless the sender needs them.
const (
	ackTrouble = time.Millisecond      // between acks while a symbol is missing
	ackBusy    = 4 * time.Millisecond  // between acks while data is flowing
	ackQuiet   = 20 * time.Millisecond // between acks of a trickle
	ackLatest  = 25 * time.Millisecond // the longest that a packet waits for its ack
	busyBytes  = 8 << 10
)

// maxSymbols bounds the symbols that are sent and not acknowledged.
const maxSymbols = 1 << 15

// receiver puts the peer's stream together.
type receiver struct {
	buffer int
	counts *Counts

	stream  ring[byte]   // what is not yet read, and what a repair may still cover
	symbols ring[extent] // those that a repair may still cover; its end is the first symbol that is missing
	readTo  uint64
	early   map[uint64][]byte // symbols after a missing one
	held    int               // their bytes

	coded   bool // the peer sends repairs
	repairs []parity.Repair
	sums    []byte // their memory
	decoder parity.Decoder

	flow      int           // of the last packet, which the ack goes back on
	arrived   time.Duration // of the packet with the largest number
	unacked   int           // bytes
	ackedAt   time.Duration
	ackDue    time.Duration
	limit     uint64     // that the last ack gave
	reported  [16]uint64 // the largest packet number in each of the last acks
	acks      int
	trimmedAt time.Duration
}

func (r *receiver) readable() int { return int(r.stream.end - r.readTo) }

func (r *receiver) peek(offset int, p []byte) int {
	head, tail := r.stream.span(r.readTo+uint64(offset), min(len(p), r.readable()-offset))
	n := copy(p, head)
	return n + copy(p[n:], tail)
}

func (r *receiver) skip(n int) (flush bool) {
	r.readTo += uint64(n)
	r.forget()
	flush = n > 0 && r.readTo+uint64(r.buffer) > r.limit+uint64(r.buffer/4)
	if flush {
		r.ackDue = 0
	}
	return flush
}

// forget drops what is read and too old for a repair to cover.
func (r *receiver) forget() {
	keep := r.stream.end
	for ; r.symbols.len() > 0; r.symbols.first++ {
		oldest := r.symbols.at(r.symbols.first)
		if r.coded && r.symbols.len() <= maxSpan && r.stream.end-oldest.offset <= maxSpanBytes {
			keep = oldest.offset
			break
		}
	}
	r.stream.first = min(keep, r.readTo)
}

func (r *receiver) take(arrived time.Duration, h header, body []byte, seen *seen) error {
	r.counts.BytesReceived += uint64(headerSize + len(body) + tagSize)
	if h.number+1 == seen.end {
		r.arrived = arrived
	}
	r.flow, r.unacked = h.flow, r.unacked+len(body)
	var err error
	if h.kind != kindProbe {
		err = r.takeSymbol(h, body)
	}
	switch since := arrived - r.ackedAt; {
	case h.urgent, since >= ackQuiet, since >= ackBusy && r.unacked >= busyBytes:
		r.ackDue = 0
	case len(r.early) > 0:
		r.ackDue = min(r.ackDue, r.ackedAt+ackTrouble)
	default:
		r.ackDue = min(r.ackDue, arrived+ackLatest)
	}
	return err
}

func (r *receiver) takeSymbol(h header, body []byte) error {
	if len(body) <= symbolHead {
		return ErrProtocol
	}
	number, ok := widen(order.Uint32(body[1:]), r.symbols.end)
	switch {
	case !ok || number >= r.symbols.end+maxSymbols:
		return ErrProtocol
	case h.kind == kindRepair:
		r.keepRepair(parity.Repair{First: number, Count: int(body[0]), Seed: h.number, Sum: body[symbolHead-parity.Overhead:]})
		return nil
	case int(order.Uint16(body[5:])) != len(body)-symbolHead:
		return ErrProtocol
	case number < r.symbols.end || r.early[number] != nil:
		return nil
	}
	r.decoder.Learn(number, parity.Symbol{Head: body[symbolHead:]})
	return r.place(number, body[symbolHead:])
}

// keepRepair leaves the work until mend, since the last symbol that a repair covers often travels just behind it.
func (r *receiver) keepRepair(repair parity.Repair) {
	r.coded = true
	if start := len(r.sums); repair.First+uint64(repair.Count) > r.symbols.end && start < maxSpanBytes {
		r.sums = append(r.sums, repair.Sum...)
		repair.Sum = r.sums[start:]
		r.repairs = append(r.repairs, repair)
	}
}

// place takes a symbol that is new.
func (r *receiver) place(number uint64, symbol []byte) error {
	switch {
	case len(symbol) == 0 || r.readable()+r.held+len(symbol) > r.buffer:
		return ErrProtocol
	case number > r.symbols.end:
		if r.early == nil {
			r.early = map[uint64][]byte{}
		}
		r.early[number], r.held = slices.Clone(symbol), r.held+len(symbol)
		return nil
	}
	for symbol != nil {
		r.symbols.push(extent{r.stream.end, len(symbol)})
		r.stream.write(symbol)
		symbol = r.early[r.symbols.end]
		r.held -= len(symbol)
		delete(r.early, r.symbols.end)
	}
	return nil
}

// mend gets what it can from the repairs that have come.
func (r *receiver) mend() error {
	repairs := r.repairs
	r.repairs, r.sums = r.repairs[:0], r.sums[:0]
	err := r.placeMended()
	for _, repair := range repairs {
		if err == nil && repair.First >= r.symbols.first && repair.First+uint64(repair.Count) > r.symbols.end {
			r.decoder.Add(repair, r.known)
			err = r.placeMended()
		}
	}
	r.forget()
	return err
}

func (r *receiver) placeMended() error {
	for {
		number, symbol, ok := r.decoder.Mended()
		if !ok {
			return nil
		}
		r.counts.Mended++
		if err := r.place(number, symbol); err != nil {
			return err
		}
	}
}

func (r *receiver) known(number uint64) (parity.Symbol, bool) {
	if number < r.symbols.end {
		return r.symbols.at(number).in(&r.stream), true
	}
	symbol, ok := r.early[number]
	return parity.Symbol{Head: symbol}, ok
}

// acknowledge sends an ack if one is due. It tells again of all that the last few did, in case those were lost.
func (r *receiver) acknowledge(now time.Duration, out *batch) {
	if now < r.ackDue {
		return
	}
	seen := &out.wire.seen
	a := ack{largest: seen.end - 1, next: r.symbols.end, limit: r.readTo + uint64(r.buffer), arrived: r.arrived, held: max(now-r.arrived, 0)}
	oldest := &r.reported[r.acks%len(r.reported)]
	words := int(min(a.largest/64-*oldest/64+1, maxAckWords))
	out.add(header{kind: kindAck, flow: r.flow}, headerSize+ackHead+8*words+tagSize, func(body []byte) { a.put(body, seen) })
	*oldest, r.acks = a.largest, r.acks+1
	r.unacked, r.ackedAt, r.ackDue, r.limit = 0, now, Never, a.limit
	if now-r.trimmedAt > trimEvery {
		r.trimmedAt = now
		r.stream.trim()
		r.symbols.trim()
	}
}
