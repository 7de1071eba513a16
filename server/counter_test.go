package server_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/server/servertest"
)

// build is one build of a counter, with the faults that a test gives it.
type build struct {
	version uint64
	// apply, if it is set, is called for the command "odd", and gives what that adds.
	apply func() int
	// query, if it is set, is called for the query "odd".
	query func()
	// forgetful loses the count when it restores a snapshot.
	forgetful bool
}

// counter adds one for "add". From version 2 on it adds a thousand for "leap".
type counter struct {
	build
	inForce uint64
	count   int
}

func (b build) factory(string) machine.Machine { return &counter{build: b} }

func (c *counter) Version() uint64           { return max(1, c.version) }
func (c *counter) Begin(terms machine.Terms) { c.inForce = terms.Version }

func (c *counter) Execute(step *machine.Step, submitter string, command []byte) []byte {
	return c.Apply(step.Index, submitter, command)
}

func (c *counter) Apply(_ uint64, _ string, command []byte) []byte {
	switch text := string(command); {
	case text == "add":
		c.count++
	case text == "leap" && c.inForce >= 2:
		c.count += 1000
	case text == "long":
		return bytes.Repeat([]byte{'x'}, machine.MaxResult+1)
	case text == "odd" && c.apply != nil:
		c.count += c.apply()
	default:
		return []byte("unknown")
	}
	return c.text()
}

func (c *counter) text() []byte { return strconv.AppendInt(nil, int64(c.count), 10) }

func (c *counter) Query(_ machine.Caller, query []byte) ([]byte, error) {
	if string(query) == "odd" && c.query != nil {
		c.query()
	}
	return c.text(), nil
}

func (c *counter) Snapshot() machine.Snapshot { return machine.Bytes(c.text()) }

func (c *counter) Restore(snapshot io.Reader) (err error) {
	if !c.forgetful {
		_, err = fmt.Fscan(snapshot, &c.count)
	}
	return err
}

type cluster struct {
	*servertest.Cluster
	t     *testing.T
	ctx   context.Context //nolint:containedctx // It bounds the test.
	admin *client.Client
}

func start(t *testing.T, b build, learners int) cluster {
	t.Parallel()
	c := cluster{Cluster: servertest.Start(t, servertest.Options{MachineName: "counter", Machine: b.factory, Learners: learners}), t: t}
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
