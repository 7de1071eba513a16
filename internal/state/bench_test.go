package state_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tally/internal/state"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

// BenchmarkTenMillionRows takes a checkpoint of each second of 40,000 transfers between random accounts.
func BenchmarkTenMillionRows(b *testing.B) {
	const rows, writes = 10_000_000, 80_000
	random, l := rand.New(rand.NewPCG(1, 2)), switched()
	for i := range uint64(rows) {
		_, row := l.rows.Append()
		binary.BigEndian.PutUint64(row, i+1)
	}
	var hasher state.Hasher
	var held *state.Checkpoint
	write := func() {
		for range writes {
			binary.BigEndian.PutUint64(l.rows.Write(machine.Slot(random.IntN(rows)))[8:], random.Uint64())
		}
	}
	checkpoint := func() {
		c := logtest.Must(l.Freeze(0))
		c.Snapshot.Digests()
		testkit.Must(b, hasher.Hash(c))
		if held != nil {
			held.Release()
		}
		held = c
	}
	checkpoint()
	b.Run("write and hash", func(b *testing.B) {
		for b.Loop() {
			write()
			checkpoint()
		}
	})
	b.Run("prove and check", func(b *testing.B) {
		write()
		root := held.Roots()[0]
		for b.Loop() {
			p := logtest.Must(held.Prove("rows", machine.Slot(random.IntN(rows))))
			testkit.Must(b, verify.CheckInclusion(verify.RowLeaf(p.Salt, p.Row), p.Slot, p.Path, root.Rows, root.Root))
		}
	})
}
