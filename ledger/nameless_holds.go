package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"tally/machine"
)

// A hold from before version 4 may have no name but its entry's index, which a successor may give to another hold.
// Version 6 ends no hold by its index, so an upgrade waits until those have ended.

// NamelessHoldsQuery asks for the holds after an entry that have not ended and have no reference.
// It takes the reader role. ParseHolds reads the answer.
func NamelessHoldsQuery(after uint64) []byte {
	w := newQuery(queryNamelessHolds)
	w.U64(after)
	return w
}

// ParseHolds decodes the answer to a NamelessHoldsQuery, which is in the order of their entries.
func ParseHolds(answer []byte) ([]HoldState, error) {
	holds := make([]HoldState, len(answer)/binary.Size(HoldState{}))
	if n, err := binary.Decode(answer, binary.BigEndian, holds); err != nil || n != len(answer) {
		return nil, fmt.Errorf("%d bytes are not a list of holds", len(answer))
	}
	return holds, nil
}

func (b *book) answerNamelessHolds(caller machine.Caller, after uint64) ([]byte, error) {
	if !caller.ReadsAll {
		return nil, errNeedsReader
	}
	nameless := map[uint64]hold{}
	for at, r := range used(b.holds) {
		if h := readHold(at, r); h.key == (Digest{}) && h.deadline.of > after {
			nameless[h.deadline.of] = h
		}
	}
	if b.version == 2 && len(nameless) > 0 {
		for at := range b.referencesOfHolds {
			delete(nameless, row(b.holds.Read(at)).u64(holdEntryAt))
		}
	}
	var holds []HoldState
	for _, entry := range slices.Sorted(maps.Keys(nameless))[:min(len(nameless), MaxListed)] {
		holds = append(holds, b.holdState(nameless[entry]))
	}
	return binary.Append(nil, binary.BigEndian, holds)
}

// referencesOfHolds yields each hold's slot with the row of its reference, which version 2 did not keep in the hold.
func (b *book) referencesOfHolds(yield func(slot, row) bool) {
	for _, r := range used(b.references) {
		// Under version 2 only the row of a bulk line had no contents.
		if at, live := b.holdSlots[r.u64(referenceEntryAt)]; live && r.u64(referenceContentsAt) != 0 && !yield(at, r) {
			return
		}
	}
}
