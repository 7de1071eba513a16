package client

import (
	"context"

	"tally/verify"
)

func (c *Client) openStream(ctx context.Context, seat verify.Seat) (stream, error) {
	s, err := c.node(seat.Address).log.SubmitStream(ctx)
	if err != nil {
		return nil, err
	}
	// HTTP/2 does not notice the end of ctx while it waits for more of the request.
	context.AfterFunc(ctx, func() { _ = s.Close() })
	if err := s.SendHeaders(); err != nil {
		return nil, err
	}
	return s, nil
}
