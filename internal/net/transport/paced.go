package transport

import "tally/internal/net/tcp"

// Paced says that the connection carries a stream whose sender sets the pace itself. See [tcp.Steering.Paced].
func (c *Conn) Paced() {
	l := c.stream.link
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	l.steering.Paced(l.Conn)
}

// Limit has the kernel space the connection's packets, at no more than some bytes a second.
func (c *Conn) Limit(rate float64) { tcp.Limit(c.stream.link.Conn, rate) }
