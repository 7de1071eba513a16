package stripe

import "time"

const (
	// Up to LightRate, in bytes a second, a block travels whole on three stripes. That costs a learner three
	// messages in place of twenty, and even three copies fit a link of 25 Mbit/s.
	LightRate = 1 << 20
	// mostWhole bounds such a block, of which a relay sends twenty copies in a row.
	mostWhole = 64 << 10
	// leastChunk keeps the seal and the headers under a twentieth of a chunk.
	leastChunk = 5 << 10
	// FullBlock is comfortably enough for the full code.
	FullBlock = 24 * leastChunk
)

// Next is the code for the block after one with code c, given its length and the time in which it was gathered.
// It starts on the stripe after c's last, so that small blocks load all relays alike.
func (c Code) Next(length int, gathered time.Duration, backlog bool) Code {
	next := Code{Offset: uint8(c.Stripe(int(c.Total)))}
	switch {
	case length <= min(mostWhole, max(2*leastChunk, int(gathered.Seconds()*LightRate))):
		next.Data, next.Total = 1, 3
	case length < 8*leastChunk:
		next.Data, next.Total = 4, 5
	case length < 16*leastChunk:
		next.Data, next.Total = 8, 10
	case backlog: // On a link of 1.5 times the log's rate, full parity would halve the speed of catching up.
		next.Data, next.Total = 16, 17
	default: // One more step, so that it is not always the same stripes that lean learners go without.
		next = Code{Data: 16, Total: Count, Offset: uint8(c.Stripe(int(c.Total) + 1))}
	}
	return next
}

// NextSparse is the code for a block that any EveryFourth can rebuild with a chunk to spare. Whole copies take fewer messages,
// and wait for one parent in two and not four in five. But a head sends eight times the log that way, in place of five.
// So they are used while that is no more than it must send anyway when the log reaches LightRate.
func (c Code) NextSparse(length int, gathered time.Duration) Code {
	next := Code{Data: 1, Total: 8, Offset: uint8(c.Stripe(int(c.Total)))}
	if length > min(mostWhole, max(2*leastChunk, int(gathered.Seconds()*LightRate*5/8))) {
		next.Data, next.Total = 4, Count
	}
	return next
}

// Sparse reports whether NextSparse made the code.
func (c Code) Sparse() bool { return c.Total >= 4*c.Data }

// EveryFourth is the five stripes that one of them belongs with.
func EveryFourth(with int) Set { return 0x11111 << (with % 4) }
