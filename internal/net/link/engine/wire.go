package engine

import (
	"cmp"
	"encoding/binary"
)

// A packet is a header and a body, which AES-GCM seals with the header as added data and the number as the nonce:
//
//	header: link id u32, flags u8, the packet number's low 32 bits
//	flags:  flow (bits 0 to 2), kind (3 and 4), urgent (5)
//	source: 0 u8, symbol number u32, length u16, bytes
//	repair: count u8, first symbol's number u32, sum of lengths u16, sum of bytes
//	probe:  zeros
//	ack:    see ack.go
//
// Acks have numbers and keys of their own, since nobody acknowledges them.
const (
	headerSize = 9
	tagSize    = 16
	symbolHead = 7
	// overhead leaves 1,440 bytes in an Ethernet packet, a whole number of the vectors that parity is summed in.
	overhead = headerSize + tagSize + symbolHead

	flagUrgent = 1 << 5
)

// ScratchSize is the most bytes that are given to Send at once: what one UDP datagram can hold.
const ScratchSize = 65000

// maxSegments is the most packets that are given to Send at once, which is Linux's limit.
const maxSegments = 64

type kind uint8

const (
	kindSource kind = iota
	kindRepair
	kindProbe
	kindAck
)

var order = binary.BigEndian

type header struct {
	kind   kind
	flow   int
	urgent bool // the sender is waiting for an ack
	number uint64
}

// ID returns the id of the link that a packet claims to be for.
func ID(packet []byte) (id uint32, ok bool) {
	if len(packet) < headerSize+tagSize {
		return 0, false
	}
	return order.Uint32(packet), true
}

// widen returns the number nearest to near that has these low bits.
func widen(low uint32, near uint64) (number uint64, ok bool) {
	number = near + uint64(int32(low-uint32(near)))
	return number, int64(number) >= 0
}

// wire seals and opens packets.
type wire struct {
	id                    uint32 // of what it sends
	out, outAcks          keys
	in, inAcks            keys
	nextAckOut, nextAckIn uint64
	seen                  seen
	nonce                 [12]byte
}

func newWire(cfg Config) wire {
	life := cmp.Or(cfg.keyLife, keyLife)
	return wire{
		id:  cfg.Out.ID,
		out: newKeys(cfg.Out.Secret, "data", life), outAcks: newKeys(cfg.Out.Secret, "acks", life),
		in: newKeys(cfg.In.Secret, "data", life), inAcks: newKeys(cfg.In.Secret, "acks", life),
	}
}

// seal turns a body, with room before and after it, into a packet. No two packets may have the same number.
func (w *wire) seal(h header, packet []byte) {
	keys := &w.out
	if h.kind == kindAck {
		keys, h.number = &w.outAcks, w.nextAckOut
		w.nextAckOut++
	}
	order.PutUint32(packet, w.id)
	packet[4] = byte(h.flow) | byte(h.kind)<<3
	if h.urgent {
		packet[4] |= flagUrgent
	}
	order.PutUint32(packet[5:], uint32(h.number))
	order.PutUint64(w.nonce[4:], h.number)
	keys.use(h.number)
	body := packet[headerSize : len(packet)-tagSize]
	keys.current.Seal(body[:0], w.nonce[:], body, packet[:headerSize])
}

// open decrypts a packet in place, unless it is not authentic or not new. An ack is new only if no later one has come.
func (w *wire) open(packet []byte) (h header, body []byte, ok bool) {
	_, ok = ID(packet)
	if !ok {
		return h, nil, false
	}
	h = header{flow: int(packet[4] % Flows), kind: kind(packet[4] >> 3 & 3), urgent: packet[4]&flagUrgent != 0}
	keys, next := &w.in, w.seen.end
	if h.kind == kindAck {
		keys, next = &w.inAcks, w.nextAckIn
	}
	h.number, ok = widen(order.Uint32(packet[5:]), next)
	key := keys.of(h.number)
	if !ok || key == nil || h.number < next && (h.kind == kindAck || w.seen.mayHave(h.number)) {
		return h, nil, false
	}
	order.PutUint64(w.nonce[4:], h.number)
	body, err := key.Open(packet[headerSize:headerSize], w.nonce[:], packet[headerSize:], packet[:headerSize])
	if err != nil {
		return h, nil, false
	}
	keys.use(h.number)
	if h.kind == kindAck {
		w.nextAckIn = h.number + 1
	} else {
		w.seen.add(h.number)
	}
	return h, body, true
}

// seen remembers which of the latest packet numbers have come.
type seen struct {
	words [256]uint64
	end   uint64 // one more than the largest
}

func (s *seen) word(index uint64) *uint64 { return &s.words[index%uint64(len(s.words))] }

// mayHave is true also of a number before end that is too old to be remembered.
func (s *seen) mayHave(number uint64) bool {
	return (s.end-1)/64-number/64 >= uint64(len(s.words)) || *s.word(number / 64)>>(number%64)&1 == 1
}

func (s *seen) add(number uint64) {
	unused := (s.end + 63) / 64
	for index := unused; index <= number/64 && index < unused+uint64(len(s.words)); index++ {
		*s.word(index) = 0
	}
	*s.word(number / 64) |= 1 << (number % 64)
	s.end = max(s.end, number+1)
}

// batch gathers packets that the kernel can send in one call.
type batch struct {
	wire    *wire
	counts  *Counts
	send    Send
	packets []byte
	flow    int
	size    int // of the first packet
}

// add makes a packet of a size, whose body fill writes.
func (b *batch) add(h header, size int, fill func(body []byte)) {
	if n := len(b.packets); n > 0 && (h.flow != b.flow || size > b.size || n%b.size != 0 || n/b.size == maxSegments || n+size > ScratchSize) {
		b.finish()
	}
	start := len(b.packets)
	if start == 0 {
		b.flow, b.size = h.flow, size
	}
	b.packets = b.packets[:start+size]
	fill(b.packets[start+headerSize : start+size-tagSize])
	b.wire.seal(h, b.packets[start:])
}

func (b *batch) finish() {
	if len(b.packets) > 0 {
		b.counts.BytesSent += uint64(len(b.packets))
		b.send(b.flow, b.size, b.packets)
		b.packets = b.packets[:0]
	}
}
