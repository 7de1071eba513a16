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
	if err := s.SendHeaders(); err != nil {
		return nil, err
	}
	return s, nil
}
