package client

import (
	"context"
	"errors"
)

// LookUpOutcome ends a submit whose id the voters have forgotten.
func (c *Client) LookUpOutcome(ctx context.Context, command Command) error {
	_, err := c.lookUpOutcome(ctx, &call{id: command.ID, leaf: command.Entry(c.name).Leaf()}, errors.New("the id is forgotten"))
	return err
}

// StopAskingOthers leaves the streams as the only way to a confirmation.
func StopAskingOthers(c *Client) {
	for range maxLookups {
		c.lookups <- struct{}{}
	}
}

// NetInParts is Net with streams of so many entries.
func (r *Reader) NetInParts(ctx context.Context, query NetQuery, entries uint64) (NetCycle, error) {
	return r.net(ctx, query, entries)
}
