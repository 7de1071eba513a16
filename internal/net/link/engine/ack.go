package engine

import "time"

// ack is a receiver's whole state, so any one makes up for those lost before it.
//
//	largest u64, next u64, limit u64, arrived i64, held i64, words
type ack struct {
	largest uint64        // of the packet numbers that have come
	next    uint64        // the first symbol that it lacks
	limit   uint64        // it has room for the stream up to this offset
	arrived time.Duration // when the largest came, by the receiver's clock
	held    time.Duration // from then until this ack
	words   []byte        // a bit for each packet that has come, 64 to a word; the last word has the largest
}

const (
	ackHead     = 40
	maxAckWords = 128
)

func parseAck(body []byte) (a ack, ok bool) {
	if len(body) <= ackHead || (len(body)-ackHead)%8 != 0 {
		return a, false
	}
	a = ack{
		largest: order.Uint64(body), next: order.Uint64(body[8:]), limit: order.Uint64(body[16:]),
		arrived: time.Duration(order.Uint64(body[24:])), held: time.Duration(order.Uint64(body[32:])), words: body[ackHead:],
	}
	return a, a.held >= 0 && uint64(len(a.words)/8) <= a.largest/64+1
}

// put writes the ack, with as many words of seen as the body has room for.
func (a ack) put(body []byte, seen *seen) {
	for i, field := range [...]uint64{a.largest, a.next, a.limit, uint64(a.arrived), uint64(a.held)} {
		order.PutUint64(body[8*i:], field)
	}
	for at, index := len(body)-8, a.largest/64; at >= ackHead; at, index = at-8, index-1 {
		order.PutUint64(body[at:], *seen.word(index))
	}
}

// lowest is the first packet that the ack tells of.
func (a ack) lowest() uint64 { return (a.largest/64 + 1 - uint64(len(a.words)/8)) * 64 }

func (a ack) has(number uint64) bool {
	return order.Uint64(a.words[(number-a.lowest())/64*8:])>>(number%64)&1 == 1
}
