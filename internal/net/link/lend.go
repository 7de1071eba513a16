package link

import "tally/internal/net/frame"

// maxLent bounds the work that one link does on a socket's goroutine, which other links share.
const maxLent = 48 << 10

// Lend waits until there is something for Read, or the link has ended. Meanwhile the goroutine that reads the socket gives take
// the frames that arrive, as long as those are small, which spares each of them a change of thread.
// The stream must be at the start of a frame. take must be brief, and may keep the frames. If it returns false they are left for Read.
func (c *Conn) Lend(take func(frames [][]byte) bool) error {
	c.mu.Lock()
	if c.engine.Readable() == 0 {
		c.borrower = take
	}
	c.mu.Unlock()
	err := c.await(c.readable, func() (bool, error) { return c.borrower == nil || c.err != nil, nil })
	c.lending.Lock()
	defer c.lending.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.borrower = nil
	return err
}

// answer follows the packets that came to this link together.
func (c *Conn) answer() {
	c.lending.Lock()
	defer c.lending.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush()
	if c.borrower != nil && (c.engine.Readable() > maxLent || !c.lendFrames()) {
		c.borrower = nil
		c.readable.openIf(true)
	}
}

// lendFrames reports whether all whole frames were taken. It lets go of the lock meanwhile.
func (c *Conn) lendFrames() bool {
	var frames [][]byte
	var header [frame.HeaderSize]byte
	end := 0
	for c.engine.Peek(end, header[:]) == len(header) {
		size, err := frame.Size(header[:], maxLent)
		if err != nil {
			return false
		}
		if end+size > c.engine.Readable() {
			break
		}
		if raw := make([]byte, size-len(header)); c.engine.Peek(end+len(header), raw) > 0 {
			frames = append(frames, raw)
		}
		end += size
	}
	if end == 0 {
		return true
	}
	take := c.borrower
	c.mu.Unlock()
	taken := take(frames)
	c.mu.Lock()
	if taken && c.engine.Skip(end) {
		c.flush()
	}
	return taken
}
