package transport

import "tally/internal/net/tcp"

// Direct reports that the transport's connections go straight to their addresses, and not through a proxy.
func (t *Transport) Direct() bool { return t.direct }

// ExportKeys derives secret bytes that only the connection's other end can derive too.
func (c *Conn) ExportKeys(label string, length int) ([]byte, error) {
	state := c.stream.ConnectionState()
	return state.ExportKeyingMaterial(label, nil, length)
}

// Count adds to the transport's totals the bytes that travelled beside the connection.
func (c *Conn) Count(sent, received uint64) {
	t := c.stream.link.transport
	t.sent.Add(sent)
	t.received.Add(received)
}

// Sending describes what the kernel is sending on the connection.
func (c *Conn) Sending() tcp.Sending { return tcp.SendingOn(c.stream.link.Conn) }
