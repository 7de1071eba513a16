package testcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tally/client"
	"tally/verify"
)

// Load is a few writers that submit as the admin, each one command at a time.
type Load struct {
	cluster *Cluster
	stop    context.CancelFunc
	writers sync.WaitGroup

	mu    sync.Mutex
	saved map[uint64]client.Command // by index
	err   error
}

// StartLoad submits until Finish, and returns once the first commands are saved.
func (c *Cluster) StartLoad() *Load {
	c.t.Helper()
	user := c.Client("admin")
	running, stop := context.WithCancel(c.t.Context())
	l := &Load{cluster: c, stop: stop, saved: map[uint64]client.Command{}}
	for range 4 {
		l.writers.Go(func() {
			for running.Err() == nil && l.submit(user) {
			}
		})
	}
	c.t.Cleanup(l.writers.Wait)
	l.AwaitProgress()
	return l
}

func (l *Load) submit(user *client.Client) bool {
	ctx, cancel := context.WithTimeout(l.cluster.t.Context(), Patience)
	defer cancel()
	id := client.NewID()
	command := client.Command{ID: id, Opaque: true, Data: id[:], Attachment: bytes.Repeat(id[:], 16)}
	receipt, err := user.Submit(ctx, command)
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, taken := l.saved[receipt.Index]; err == nil && taken {
		err = fmt.Errorf("two commands have a receipt for index %d", receipt.Index)
	}
	if l.err = errors.Join(l.err, err); err == nil {
		l.saved[receipt.Index] = command
	}
	return err == nil
}

func (l *Load) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cluster.must(l.err)
	return len(l.saved)
}

// AwaitProgress waits until commands that were submitted after this call have been saved.
func (l *Load) AwaitProgress() {
	l.cluster.t.Helper()
	target := l.count() + 20
	l.cluster.Await(func() error {
		if l.count() < target {
			return errors.New("the load makes no progress")
		}
		return nil
	})
}

// Finish ends the load. It fails the test if any submit failed, or unless each of the nodes serves every
// receipted command at its index.
func (l *Load) Finish(nodes ...*Node) {
	c := l.cluster
	c.t.Helper()
	l.AwaitProgress()
	l.stop()
	l.writers.Wait()
	c.must(l.err)
	for _, n := range nodes {
		n.AwaitReady()
		reader, err := client.NewReader(c.ClientConfig("admin", n))
		c.must(err)
		c.must(l.check(c.Context(), reader))
		reader.Close()
	}
}

func (l *Load) check(ctx context.Context, reader *client.Reader) error {
	end := slices.Max(slices.Collect(maps.Keys(l.saved))) + 1
	found := map[verify.ID]bool{}
	for batch, err := range reader.Tail(ctx, client.TailQuery{Until: &end, Attachments: true}) {
		if err != nil {
			return err
		}
		for i := range batch.Entries.Len() {
			index := batch.First + uint64(i)
			command, receipted := l.saved[index]
			switch {
			case receipted && batch.Entries.Leaf(i) != command.Entry("admin").Leaf():
				return fmt.Errorf("index %d does not hold the command that has its receipt", index)
			case batch.Entries.Kind(i).FromClient() && found[batch.Entries.ID(i)]:
				return fmt.Errorf("index %d repeats an id", index)
			}
			found[batch.Entries.ID(i)] = true
		}
	}
	for index, command := range l.saved {
		if !found[command.ID] {
			return fmt.Errorf("the command with the receipt for index %d is not served", index)
		}
	}
	return nil
}
