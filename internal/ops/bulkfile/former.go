package bulkfile

import (
	"fmt"
	"slices"

	"tally/ledger"
)

// The seventh release gave some lines other references than this one does, and may have paid them so.

// FormerReferences gives the references under which the other release may have sent the lines at some places, each with those lines.
func (f *File) FormerReferences(places []uint32) map[string][]uint32 {
	former, equals := map[string][]uint32{}, map[string][]uint32{}
	for place := range uint32(f.Len()) {
		_, asked := slices.BinarySearch(places, place)
		if s := f.spans[place]; !s.legs && (!asked || !s.accented) {
			continue
		}
		plain, reference := ledger.Unwrap(f.Line(int(place)).Command())
		if twice, err := f.declared.NewDecoder().String(reference.Text); asked && err == nil && twice != reference.Text {
			former[twice] = append(former[twice], place)
		}
		if legs, are := plain.(ledger.Legs); are && f.source.table == nil {
			if other := otherMadeReference(reference.Text, legs); other != "" {
				equals[other] = append(equals[other], place)
			}
		}
	}
	for start, lines := range equals {
		count := len(lines)
		lines = slices.DeleteFunc(lines, func(place uint32) bool {
			_, asked := slices.BinarySearch(places, place)
			return !asked
		})
		for i := 0; i < count && len(lines) > 0; i++ {
			former[fmt.Sprint(start, i+1)] = lines
		}
	}
	return former
}

// otherMadeReference gives the start of the reference that the other release makes for legs in JSON Lines, if one of the two has made this.
// The seventh hashed each leg with the amount of the one before it.
func otherMadeReference(text string, legs ledger.Legs) string {
	name, hash, made := CutMadeReference(text)
	if !made {
		return ""
	}
	amounts := make([]record, 1, 1+len(legs))
	for _, leg := range legs {
		amounts = append(amounts, record{amount: leg.Amount})
	}
	hashes := []string{inLetters(ledger.LineName(asWritten(slices.Clone(legs), amounts))), inLetters(ledger.LineName(asWritten(slices.Clone(legs), amounts[1:])))}
	if own := slices.Index(hashes, hash); own >= 0 && hashes[0] != hashes[1] {
		return name + "-" + hashes[1-own] + "-"
	}
	return ""
}
