package machine_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/iotest"

	"tally/machine"
)

const record = 32

// scribble makes the same random changes to a Memory and to its plain twin.
func scribble(random *rand.Rand, m *machine.Memory, twin []byte, appends, writes int) []byte {
	for range appends {
		b := m.Append(record)
		b[0] = byte(random.Uint32())
		twin = append(twin, b...)
	}
	for range writes {
		offset := random.Int64N(m.Size()/record) * record
		b := m.Write(offset, record)
		b[random.IntN(record)]++
		copy(twin[offset:], b)
	}
	return twin
}

func checkBytes(t *testing.T, s machine.Snapshot, want []byte) {
	t.Helper()
	got, err := io.ReadAll(io.NewSectionReader(s, 0, s.Size()))
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("the snapshot of %d bytes differs from the state when it was taken (error %v)", len(want), err)
	}
}

func TestSnapshotsStayFrozenWhileWritesGoOn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var m machine.Memory
	var readers sync.WaitGroup
	twin := scribble(random, &m, nil, 1, 0)
	for range 12 {
		s, then, hashed := m.Snapshot(), slices.Clone(twin), make(chan struct{})
		readers.Go(func() {
			defer s.Release()
			if !slices.Equal(s.Digests(), machine.Bytes(then).Digests()) {
				t.Errorf("the digests at %d bytes differ from those of hashing everything", len(then))
			}
			close(hashed)
			checkBytes(t, s, then) // overlaps the next snapshot
		})
		twin = scribble(random, &m, twin, random.IntN(15_000), random.IntN(3000))
		<-hashed
	}
	readers.Wait()
}

func TestSnapshotsAreReadAndReleasedInAnyOrder(t *testing.T) {
	t.Parallel()
	type taken struct {
		machine.Snapshot
		then []byte
	}
	random := rand.New(rand.NewPCG(3, 4))
	var m machine.Memory
	var held [5]taken
	twin := scribble(random, &m, nil, 3000, 0)
	for range 600 {
		s := &held[random.IntN(len(held))]
		if s.Snapshot == nil {
			*s = taken{m.Snapshot(), slices.Clone(twin)}
		} else {
			var reader sync.WaitGroup
			reader.Go(func() { checkBytes(t, s, s.then) })
			twin = scribble(random, &m, twin, 0, random.IntN(50))
			if reader.Wait(); random.IntN(3) == 0 {
				s.Release()
				*s = taken{}
			}
		}
		twin = scribble(random, &m, twin, random.IntN(5), random.IntN(1<<random.IntN(10)))
	}
}

func TestChangedListsExactlyTheGroupsThatWereWritten(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(5, 6))
	for width := 16; width <= machine.PageSize; width *= 2 {
		var tables machine.Tables
		rows, others := tables.DeclareProvable("rows", width), tables.Declare("others", record)
		for range 5 {
			var want []int
			for range 1000 {
				others.Append()
				slot, _ := rows.Append()
				want = append(want, int(slot/machine.GroupRows))
			}
			for range 50 {
				slot := random.IntN(int(rows.Len()))
				rows.Write(machine.Slot(slot))
				want = append(want, slot/machine.GroupRows)
			}
			slices.Sort(want)
			if got := slices.Collect(tables.Snapshot().(*machine.TableSnapshot).Provable[0].Changed()); !slices.Equal(got, slices.Compact(want)) {
				t.Fatalf("with rows of %d bytes, the groups %v count as changed", width, got)
			}
		}
	}
}

func TestAnAppendDoesNotHideTheRestOfItsPageFromASnapshot(t *testing.T) {
	var m machine.Memory
	m.Append(record)[0] = 1
	s := m.Snapshot()
	m.Append(record)[0] = 2
	m.Write(0, record)[0] = 3
	checkBytes(t, s, append([]byte{1}, make([]byte, record-1)...))
}

func TestPrefetchingLeavesTheStateAndItsChangesAlone(t *testing.T) {
	var tables machine.Tables
	rows := tables.DeclareProvable("rows", record)
	var slots []machine.Slot
	for range 5000 {
		slot, row := rows.Append()
		row[0], slots = 1, append(slots, slot)
	}
	before := tables.Snapshot()
	digests := before.Digests()
	rows.Prefetch(slots)
	after := tables.Snapshot().(*machine.TableSnapshot)
	if changed := slices.Collect(after.Provable[0].Changed()); len(changed) > 0 || !slices.Equal(after.Digests(), digests) {
		t.Errorf("the digests differ, or the groups %v count as changed", changed)
	}
}

func TestRestoreGivesTheSameDigests(t *testing.T) {
	for _, size := range []int{0, record, machine.PageSize, machine.PartSize, machine.PartSize + record, 41 * machine.PartSize} {
		state := bytes.Repeat([]byte{7}, size)
		var m machine.Memory
		if err := m.Restore(iotest.DataErrReader(bytes.NewReader(state))); err != nil {
			t.Fatal(err)
		}
		state = append(state, m.Append(record)...)
		s := m.Snapshot()
		if !slices.Equal(s.Digests(), machine.Bytes(state).Digests()) {
			t.Errorf("the digests differ after restoring %d bytes", size)
		}
		checkBytes(t, s, state)
	}
}

func TestRestoreReportsAReaderThatBreaksOff(t *testing.T) {
	var m machine.Memory
	err := m.Restore(io.MultiReader(bytes.NewReader(make([]byte, record)), iotest.ErrReader(io.ErrUnexpectedEOF)))
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("got %v", err)
	}
}

func TestAccessAcrossAPagePanics(t *testing.T) {
	var m machine.Memory
	m.Append(machine.PageSize - 1)
	defer func() {
		if recover() == nil {
			t.Error("a write that no snapshot would notice was allowed")
		}
	}()
	m.Append(2)
}

func TestAnEmptyAccessChangesNothing(t *testing.T) {
	var m machine.Memory
	for _, size := range []int64{0, machine.PartSize} {
		for m.Size() < size {
			m.Append(machine.PageSize)
		}
		got := len(m.Append(0)) + len(m.Read(size, 0)) + len(m.Write(size, 0))
		if parts := len(m.Snapshot().Digests()); got != 0 || int64(parts) != size/machine.PartSize {
			t.Errorf("%d bytes have %d digests", size, parts)
		}
	}
}

func TestPrefetchPassesOverSlotsThatTheTableLacks(t *testing.T) {
	var tables machine.Tables
	table := tables.DeclareProvable("rows", 16)
	table.Prefetch([]machine.Slot{0, 1 << 30})
	table.Add()
	if table.Prefetch([]machine.Slot{1 << 30, 0}); table.Len() != 1 {
		t.Errorf("the table has %d rows", table.Len())
	}
}
