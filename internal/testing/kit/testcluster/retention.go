package testcluster

import (
	"errors"
	"fmt"
	"time"

	"tally/client"
)

// The client's documented reasons to answer ErrFull: so many commands or bytes wait, or its queue is so old.
const (
	clientHolds      = 16384
	clientHoldsBytes = 64 << 20
	clientQueueAge   = 100 * time.Millisecond
)

// Fill saves that many opaque commands, each with an attachment of a size.
// It sends them in bursts that a client must hold. Any error fails the test, except the ErrFull of an old queue.
func (c *Cluster) Fill(count, attachment int) {
	c.t.Helper()
	user, err := client.New(c.ClientConfig("admin"))
	c.must(err)
	defer user.Close()
	ctx, memo, outcomes := c.Context(), make([]byte, attachment), make(chan error, count)
	for count > 0 {
		sent, began := 0, time.Now()
		for ; sent < min(count, clientHolds, clientHoldsBytes/(attachment+1024)); sent++ {
			command := client.Command{ID: client.NewID(), Opaque: true, Data: []byte("filler"), Attachment: memo}
			err := user.SubmitAsync(ctx, command, func(_ client.Receipt, err error) { outcomes <- err })
			if errors.Is(err, client.ErrFull) && sent > 0 && time.Since(began) > clientQueueAge {
				break
			}
			c.must(err)
		}
		for range sent {
			c.must(<-outcomes)
		}
		count -= sent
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
