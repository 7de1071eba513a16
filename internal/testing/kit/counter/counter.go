// Package counter is a state machine for tests, with whatever faults they give it.
package counter

import (
	"bytes"
	"fmt"
	"io"
	"strconv"

	"tally/machine"
)

// Name is what a genesis file calls it.
const Name = "counter"

// Build is one build of a counter, with the faults that a test gives it.
type Build struct {
	Newest uint64
	// Odd, if it is set, is called for the command "odd", and gives what that adds.
	Odd func() int
	// OddQuery, if it is set, is called for the query "odd".
	OddQuery func()
	// Forgetful loses the count when it restores a snapshot.
	Forgetful bool
}

// counter adds one for "add". From version 2 on it adds a thousand for "leap".
type counter struct {
	Build
	inForce uint64
	count   int
}

// Factory is a machine.Factory.
func (b Build) Factory(string) machine.Machine { return &counter{Build: b} }

func (c *counter) Version() uint64           { return max(1, c.Newest) }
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
	case text == "odd" && c.Odd != nil:
		c.count += c.Odd()
	default:
		return []byte("unknown")
	}
	return c.text()
}

func (c *counter) text() []byte { return strconv.AppendInt(nil, int64(c.count), 10) }

func (c *counter) Query(_ machine.Caller, query []byte) ([]byte, error) {
	if string(query) == "odd" && c.OddQuery != nil {
		c.OddQuery()
	}
	return c.text(), nil
}

func (c *counter) Snapshot() machine.Snapshot { return machine.Bytes(c.text()) }

func (c *counter) Restore(snapshot io.Reader) (err error) {
	if !c.Forgetful {
		_, err = fmt.Fscan(snapshot, &c.count)
	}
	return err
}
