package machine_test

import (
	"encoding/binary"
	"fmt"
	"io"

	"tally/machine"
)

// tickets hands out numbered tickets. From version 2 on, a ticket also says when it was drawn.
type tickets struct {
	drawn   uint64
	version uint64
}

func (t *tickets) Version() uint64           { return 2 }
func (t *tickets) Begin(terms machine.Terms) { t.version = terms.Version }

func (t *tickets) Apply(_ uint64, submitter string, _ []byte) []byte {
	t.drawn++
	return fmt.Appendf(nil, "ticket %d for %s", t.drawn, submitter)
}

func (t *tickets) Execute(step *machine.Step, submitter string, command []byte) []byte {
	ticket := t.Apply(step.Index, submitter, command)
	if t.version >= 2 {
		ticket = fmt.Appendf(ticket, " at %d", step.Time)
	}
	return ticket
}

func (t *tickets) Query(machine.Caller, []byte) ([]byte, error) { return fmt.Append(nil, t.drawn), nil }
func (t *tickets) Restore(r io.Reader) error                    { return binary.Read(r, binary.BigEndian, &t.drawn) }

func (t *tickets) Snapshot() machine.Snapshot {
	return machine.Bytes(binary.BigEndian.AppendUint64(nil, t.drawn))
}

// The example plays a node's part: the same build gives old entries their old results.
func ExampleVersioned() {
	var m machine.Versioned = new(tickets)
	for version := uint64(1); version <= m.Version(); version++ {
		m.Begin(machine.Terms{Version: version, Previous: 1})
		fmt.Printf("%s\n", m.Execute(&machine.Step{Time: 1_800_000_000_000}, "ann", nil))
	}
	// Output:
	// ticket 1 for ann
	// ticket 2 for ann at 1800000000000
}

func ExampleTables() {
	var state machine.Tables
	seats := state.DeclareProvable("seats", 16)
	for _, name := range []string{"ann", "bob"} {
		_, row := seats.Add()
		copy(row, name)
	}
	seats.Free(0)
	slot, row := seats.Add()
	copy(row, "eve")
	fmt.Printf("%.3s has slot %d of %d\n", seats.Read(slot), slot, seats.Len())
	// Output: eve has slot 0 of 2
}
