package client

import (
	"context"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/frame/protoframe"
	"tally/internal/net/transport"
	"tally/verify"
)

// stream carries the messages of LogService.SubmitStream in plain frames, which cost a voter far
// less than HTTP/2 does.
type stream = protoframe.Messages[*tallyv1.SubmitStreamRequest, tallyv1.SubmitStreamResponse, *tallyv1.SubmitStreamResponse]

// openStream connects to the holder of a seat. The connection ends with ctx.
func (c *Client) openStream(ctx context.Context, seat verify.Seat) (*stream, error) {
	// Results are taken on a voter's word, so no other node will do.
	conn, err := c.dial(ctx, target{seat.Address, seat.Identity}, transport.Submit)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return &stream{Conn: conn, Limit: maxResponse}, nil
}
