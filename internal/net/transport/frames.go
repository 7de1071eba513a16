package transport

import (
	"bufio"
	"cmp"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/net/frame"
)

const (
	// A frame of up to smallFrame bytes is paid for with its connection.
	smallFrame = 4 << 10
	// A frame is in memory as read, and again decoded.
	frameCopies = 4
	// frameStall is how long a caller may stall in the middle of a larger one.
	frameStall = 20 * time.Second
)

// ReadCharged reads a caller's next frame from in, which buffers source. A large one is charged to the caller's name
// before it gets any memory, and until the next call. One that the name cannot pay for is skipped. A voter pays nothing.
func (c *Conn) ReadCharged(in *bufio.Reader, source *PatientReader, limit int) ([]byte, error) {
	l := c.stream.link
	for {
		l.memory.Release(c.charged)
		c.charged = 0
		header, err := in.Peek(4)
		if err != nil {
			return nil, err
		}
		size, err := frame.Size(header, limit)
		if err != nil || size <= smallFrame || c.Peer.Roles.Has(pki.Voter) {
			return frame.Read(in, nil, limit)
		}
		usual := source.patience.silence
		if err := source.Expect(cmp.Or(usual, frameStall)); err != nil {
			return nil, err
		}
		var raw []byte
		if cost := frameCopies * int64(size); l.memory.Charge(cost) == nil {
			c.charged = cost
			raw, err = frame.Read(in, nil, limit)
		} else {
			_, err = in.Discard(size)
		}
		if err = cmp.Or(err, source.Expect(usual)); err != nil || raw != nil {
			return raw, err
		}
	}
}
