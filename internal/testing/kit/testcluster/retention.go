package testcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/client"
	"tally/internal/base/wait"
	"tally/internal/ops/site"
)

// SubmitWhenThereIsRoom is SubmitAsync, tried again after a pause for as long as the client is too busy.
func SubmitWhenThereIsRoom(ctx context.Context, user *client.Client, command client.Command, done func(client.Receipt, error)) error {
	err := user.SubmitAsync(ctx, command, done)
	for errors.Is(err, client.ErrFull) && wait.Sleep(ctx, time.Millisecond) {
		err = user.SubmitAsync(ctx, command, done)
	}
	return err
}

// Fill saves that many opaque commands, each with an attachment of a size.
func (c *Cluster) Fill(count, attachment int) {
	c.t.Helper()
	user, err := client.New(c.ClientConfig("admin"))
	c.must(err)
	defer user.Close()
	ctx, memo := c.Context(), make([]byte, attachment)
	for count > 0 {
		outcomes := make(chan error, count)
		for range count {
			command := client.Command{ID: client.NewID(), Opaque: true, Data: []byte("filler"), Attachment: memo}
			c.must(SubmitWhenThereIsRoom(ctx, user, command, func(_ client.Receipt, err error) { outcomes <- err }))
		}
		for range count {
			// A short horizon may pass while a command waits. It is then never saved, so another takes its place.
			if err := <-outcomes; !errors.Is(err, client.ErrExpired) || c.Genesis.HorizonMS >= site.DefaultHorizon.Milliseconds() {
				c.must(err)
				count--
			}
		}
	}
}

// Prune saves commands until each of the nodes has dropped the entries before an index.
func (c *Cluster) Prune(index uint64, nodes ...*Node) {
	c.t.Helper()
	for _, n := range nodes {
		c.Await(func() error {
			first := n.Status().GetStorage().GetFirstIndex()
			if first >= index {
				return nil
			}
			c.Fill(500, 300)
			return fmt.Errorf("%s still holds the entries from %d", n.Name, first)
		})
	}
}
