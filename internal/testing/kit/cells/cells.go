// Package cells is a state machine for tests whose commands write rows outright, and a certified log of it under rules 4.
package cells

import (
	"encoding/binary"
	"io"
	"slices"

	"tally/internal/replica/snapshot"
	"tally/internal/state"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

// Width is that of a row: its slot plus one, the index of its last change, and a value.
const Width = 32

// Tables are the names of the provable tables.
var Tables = [...]string{"left", "right"}

// Write is part of a command. It makes the table long enough. A value of zero leaves the row free.
type Write struct {
	Table uint8
	Slot  machine.Slot
	Value uint64
}

// Command encodes some writes.
func Command(writes ...Write) []byte {
	return logtest.Must(binary.Append(nil, binary.BigEndian, writes))
}

// Value reads a row, which may be empty.
func Value(row []byte) uint64 {
	if len(row) == 0 {
		return 0
	}
	return binary.BigEndian.Uint64(row[16:])
}

// Machine carries out any command as writes.
type Machine struct {
	state  machine.Tables
	tables [len(Tables)]*machine.Table
	// Skew is added to each value, and is a fault that no result shows.
	Skew uint64
}

// New returns a machine without rows.
func New() *Machine {
	m := new(Machine)
	for i, name := range Tables {
		m.tables[i] = m.state.DeclareProvable(name, Width)
	}
	return m
}

// Apply implements machine.Machine. The result is the command.
func (m *Machine) Apply(index uint64, _ string, command []byte) []byte {
	const size = 1 + 4 + 8
	for w := range slices.Chunk(command[:len(command)/size*size], size) {
		table, slot, value := m.tables[int(w[0])%len(Tables)], machine.Slot(binary.BigEndian.Uint32(w[1:])), binary.BigEndian.Uint64(w[5:])
		for table.Len() <= slot {
			table.Append()
		}
		row := table.Write(slot)
		if clear(row); value != 0 {
			binary.BigEndian.PutUint64(row, uint64(slot)+1)
			binary.BigEndian.PutUint64(row[8:], index)
			binary.BigEndian.PutUint64(row[16:], value+m.Skew)
		}
	}
	return slices.Clone(command[:min(len(command), size)])
}

// Query implements machine.Machine.
func (*Machine) Query(machine.Caller, []byte) ([]byte, error) { return nil, machine.ErrBadQuery }

// Snapshot implements machine.Machine.
func (m *Machine) Snapshot() machine.Snapshot { return m.state.Snapshot() }

// Restore implements machine.Machine.
func (m *Machine) Restore(r io.Reader) error { return m.state.Restore(r) }

// Tables implements machine.Tabled.
func (m *Machine) Tables() *machine.Tables { return &m.state }

// Switch is the entry that puts rules 4 in force.
func Switch() verify.Entry {
	changes := (*state.Facts)(nil).UpgradeTo(verify.FourthRules, 1, logtest.Start, verify.Hash{'s'})
	return verify.Entry{Kind: verify.KindFacts, Submitter: "a", Command: verify.Amendment{Changes: changes}.Append(nil)}
}

// Books is a log with all that its nodes would hold.
type Books struct {
	*logtest.Log
	Applier  *state.Applier
	Changes  *state.Changes
	Outcomes [][]byte
	Results  logtest.Tree

	hasher state.Hasher
}

// NewBooks starts a log with the switch.
func NewBooks(name string) *Books {
	b := &Books{Log: logtest.New(name), Applier: state.NewApplier(New())}
	b.Changes = b.Applier.NoteChanges()
	b.add(Switch())
	return b
}

func (b *Books) add(entries ...verify.Entry) {
	first := b.Tree.Size()
	for i := range entries {
		index := first + uint64(i)
		entries[i].ID = logtest.Entry(int(index)).ID
		b.Outcomes = append(b.Outcomes, logtest.Must(b.Applier.Apply(index, entries[i], entries[i].Leaf())))
		b.Results.PushHash(verify.OutcomeLeaf(b.Outcomes[index]))
	}
	b.Append(entries...)
	b.Changes.Share(b.Tree.Size())
}

// Write logs a block with one command for each write.
func (b *Books) Write(writes ...Write) {
	var entries []verify.Entry
	for _, w := range writes {
		entries = append(entries, verify.Entry{Kind: verify.KindCommand, Submitter: logtest.Issuer, Command: Command(w)})
	}
	b.add(entries...)
}

// Checkpoint logs one, and two seats' hashes of it.
func (b *Books) Checkpoint() (*state.Checkpoint, verify.StateProof) {
	size := b.Tree.Size()
	c := logtest.Must(b.Applier.Freeze(size))
	manifest := logtest.Must(snapshot.Describe(b.Tree.Frontier(size), b.Results.Frontier(size), c, &b.hasher))
	p := verify.StateProof{State: logtest.Must(manifest.State()), Layout: manifest.Layout()}
	claim := verify.Claim{Size: size, Hash: p.State.Hash()}.Append(nil)
	b.add(verify.Entry{Kind: verify.KindCheckpoint, Submitter: "a"},
		verify.Entry{Kind: verify.KindStateHash, Submitter: "a", Command: claim}, verify.Entry{Kind: verify.KindStateHash, Submitter: "c", Command: claim})
	p.Certificate = b.Certificate()
	for i := range p.Witnesses {
		index := size + 1 + uint64(i)
		p.Witnesses[i] = verify.Witness{ID: b.Entries[index].ID, Seat: b.Entries[index].Submitter, Index: index, Proof: b.Receipt(index).Proof}
	}
	return c, p
}

// Attest signs what the first size entries gave, for seats a and c.
func (b *Books) Attest(size uint64) verify.Attestation {
	return b.Log.Attest(verify.Statement{
		Size: size, Time: b.Applier.Time(), Log: b.Tree.Frontier(size).Root(), Results: b.Results.Frontier(size).Root(), Spans: b.Changes.At(size, 0).Spans(),
	})
}
