package server_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/logtest"
	"tally/server/servertest"
)

type build = counter.Build

type cluster struct {
	*servertest.Cluster
	t     *testing.T
	ctx   context.Context //nolint:containedctx // It bounds the test.
	admin *client.Client
}

func start(t *testing.T, b build, learners int) cluster {
	t.Parallel()
	c := cluster{Cluster: servertest.Start(t, servertest.Options{MachineName: counter.Name, Machine: b.Factory, Learners: learners}), t: t}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	c.admin = c.Client("admin")
	return c
}

func (c cluster) submit(command string) client.Receipt {
	return logtest.Must(c.admin.Submit(c.ctx, client.NewCommand([]byte(command), nil)))
}

func (c cluster) until(what string, done func() bool) {
	c.t.Helper()
	for !done() {
		if c.ctx.Err() != nil {
			c.t.Fatalf("still waiting until %s", what)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// proved waits for the proved result of an entry.
func (c cluster) proved(index uint64) (result string) {
	c.t.Helper()
	c.until("a result is proved", func() bool {
		found, err := c.admin.AwaitResult(c.ctx, index)
		result = string(found.Result)
		return err == nil
	})
	return result
}

func (c cluster) alarm(node, code string) (detail string) {
	c.t.Helper()
	c.until(node+" raises "+code, func() bool {
		detail = c.Alarms(node)[code]
		return detail != ""
	})
	return detail
}

// allCount waits until every node answers, and fails on any answer but the right one.
func (c cluster) allCount(want string) {
	c.t.Helper()
	for _, node := range c.Nodes() {
		reader := c.Client("admin", node)
		c.until(node+" answers", func() bool {
			answer, err := reader.Query(c.ctx, nil, client.Freshness{Barrier: true})
			if err == nil && string(answer.Data) != want {
				c.t.Fatalf("%s counts %s, want %s", node, answer.Data, want)
			}
			return err == nil
		})
	}
}

func (c cluster) run(code int, text string, args ...string) {
	c.t.Helper()
	if output, got := c.Run(args...); got != code || !strings.Contains(output, text) {
		c.t.Fatalf("tally %q: exit code %d, want %d and %q in:\n%s", args, got, code, text, output)
	}
}
