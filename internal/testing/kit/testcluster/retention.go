package testcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/client"
	"tally/verify"
)

// Fill saves that many opaque commands, each with an attachment of a size.
func (c *Cluster) Fill(count, attachment int) {
	c.t.Helper()
	user, err := client.New(c.ClientConfig("admin"))
	c.must(err)
	defer user.Close()
	ctx, memo, outcomes := c.Context(), make([]byte, attachment), make(chan error, count)
	for count > 0 {
		for range count {
			command := client.Command{ID: client.NewID(), Opaque: true, Data: []byte("filler"), Attachment: memo}
			c.must(user.SubmitAsync(ctx, command, func(_ client.Receipt, err error) {
				if c.outlived(ctx, command.ID, err) {
					err = errOutlived
				}
				outcomes <- err
			}))
		}
		for range count { // The rest are sent again.
			if err := <-outcomes; !errors.Is(err, errOutlived) {
				c.must(err)
				count--
			}
		}
	}
}

// Save saves a command that does no harm if it is saved twice. It gives it a new id if the old one outlives the horizon.
func (c *Cluster) Save(command *client.Command) client.Receipt {
	c.t.Helper()
	user := c.Client("admin")
	defer user.Close()
	for ctx := c.Context(); ; command.ID = client.NewID() {
		if receipt, err := user.Submit(ctx, *command); !c.outlived(ctx, command.ID, err) {
			c.must(err)
			return receipt
		}
	}
}

var errOutlived = errors.New("the id has outlived the horizon")

// outlived reports whether the voters were right to refuse an id for its age. Tests of retention need a horizon of seconds,
// and a starved machine can hold a command up for longer. The refusal of a younger id is still a failure.
func (c *Cluster) outlived(ctx context.Context, id verify.ID, err error) bool {
	refused := errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrUnknown)
	return refused && ctx.Err() == nil && time.Now().UnixMilli()-id.Time() >= c.Genesis.HorizonMS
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
