package testcluster

import (
	"errors"
	"fmt"

	"tally/client"
)

// Fill saves that many opaque commands, each with an attachment of a size.
func (c *Cluster) Fill(count, attachment int) {
	c.t.Helper()
	user, err := client.New(c.ClientConfig("admin"))
	c.must(err)
	defer user.Close()
	ctx, memo, outcomes := c.Context(), make([]byte, attachment), make(chan error, count)
	waiting := 0
	for sent := 0; sent < count; {
		command := client.Command{ID: client.NewID(), Opaque: true, Data: []byte("filler"), Attachment: memo}
		err := user.SubmitAsync(ctx, command, func(_ client.Receipt, err error) { outcomes <- err })
		if errors.Is(err, client.ErrFull) && waiting > 0 { // The client holds only so many at once.
			err, waiting = <-outcomes, waiting-1
		} else {
			sent, waiting = sent+1, waiting+1
		}
		c.must(err)
	}
	for range waiting {
		c.must(<-outcomes)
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
