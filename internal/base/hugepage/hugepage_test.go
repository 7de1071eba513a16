package hugepage

import (
	"bytes"
	"runtime"
	"testing"
)

// Make gives used pages back to the system, which must not take any of a neighbour's with them.
func TestATableIsZeroAndItsNeighboursAreWhole(t *testing.T) {
	var kept [][]byte
	for i := range 16 {
		kept = append(kept, bytes.Repeat([]byte{1}, 2*pageSize+i*8192))
	}
	for i := 0; i < len(kept); i += 2 {
		kept[i] = nil
	}
	runtime.GC()
	for i := range len(kept) / 2 {
		if table := Make[byte](2*pageSize + i*8192 - 1); bytes.Count(table, []byte{0}) != len(table) {
			t.Fatal("a new table is not all zeros")
		}
	}
	for _, neighbour := range kept {
		if bytes.Contains(neighbour, []byte{0}) {
			t.Fatal("a neighbour has lost bytes")
		}
	}
}
