package client

import (
	"context"
	"io"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/frame/protoframe"
	"tally/internal/net/transport"
)

// stream carries the messages of LogService.SubmitStream in plain frames, which cost a voter far
// less than HTTP/2 does.
type stream = protoframe.Messages[*tallyv1.SubmitStreamRequest, tallyv1.SubmitStreamResponse, *tallyv1.SubmitStreamResponse]

// openStream connects to the holder of a seat. The connection ends with ctx.
func (c *Client) openStream(ctx context.Context, n *conn) error {
	// Results are taken on a voter's word, so no other node will do.
	conn, err := c.dial(ctx, target{address: n.seat.Address, identity: n.seat.Identity}, transport.Submit)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	n.arrivals = arrivals{ReadWriter: conn, client: c, from: n.route}
	n.stream = stream{Conn: &n.arrivals, Limit: maxResponse}
	return nil
}

// arrivals counts any bytes as a voter's sign of life, since a response may take long on a slow line.
type arrivals struct {
	io.ReadWriter
	client *Client
	from   *route
	noted  time.Time
}

func (a *arrivals) Read(p []byte) (int, error) {
	n, err := a.ReadWriter.Read(p)
	if n > 0 && time.Since(a.noted) > minPause {
		a.client.mu.Lock()
		a.noted = time.Now()
		a.from.heard = a.noted
		a.client.mu.Unlock()
	}
	return n, err
}

// Offer is that of the transport's connection.
func (a *arrivals) Offer(p []byte) bool { return a.ReadWriter.(*transport.Conn).Offer(p) }
