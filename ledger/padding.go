package ledger

import (
	"iter"
	"math/bits"
	"strings"

	"tally/internal/references"
)

// A spreadsheet saves the reference 000417 as 417. They stay two references, but a batch does not take one for new beside the other.
// A reference's key is a hash, so its other spellings must be tried. To keep those few, an owner's row among the payers
// has a bit for each length of the padded numbers that it has booked.
const maxPadded = 63

// Unpadded gives a reference's text without leading zeros if it is a number, and otherwise as it is.
func Unpadded(text string) string {
	if len(text) < 2 || text[0] != '0' || !isNumber(text) {
		return text
	}
	last := len(text) - 1
	return text[last-len(strings.TrimLeft(text[:last], "0")):]
}

func isNumber(text string) bool {
	return text != "" && len(text) <= maxPadded && !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// notePadding follows the booking of a reference, or the start of its wait.
func (b *book) notePadding(n *name, text string) {
	if bit := uint64(1) << len(text); Unpadded(text) != text && b.payer(n).u64(payerPaddedAt)&bit == 0 {
		r := b.writePayer(n)
		r.setU64(payerPaddedAt, r.u64(payerPaddedAt)|bit)
		b.runs.catalog = nil // A version before 4 may have booked numbers of that length, which voters must now search for.
	}
}

// spelling is the booking of a number with other leading zeros.
type spelling struct {
	entry uint64 // zero if it is spent
	same  bool   // it booked the line's very command and date
}

// spellings yields the other texts of a number: the one without leading zeros, and those of the lengths whose bits are set.
func spellings(text string, padded uint64) iter.Seq[string] {
	return func(yield func(string) bool) {
		if !isNumber(text) {
			return
		}
		digits := Unpadded(text)
		for lengths := (padded>>len(digits) | 1) << len(digits) &^ (1 << len(text)); lengths != 0; lengths &= lengths - 1 {
			if !yield(strings.Repeat("0", bits.TrailingZeros64(lengths)-len(digits)) + digits) {
				return
			}
		}
	}
}

func (b *book) otherSpellings(s *references.Search, n *name, text string, line Command) (found []spelling) {
	plain, reference := Unwrap(line)
	for twin := range spellings(text, b.payer(n).u64(payerPaddedAt)) {
		key := b.referenceKey(n.text, twin)
		if entry, booked, known := b.bookingIn(s, key); known {
			contents, _ := hashContents(nil, key, reference, plain)
			found = append(found, spelling{entry, contents == booked})
		} else if b.isSpent(key) {
			found = append(found, spelling{})
		}
	}
	return found
}

// refuseRespelt stops a line whose number is booked, or waits, with other leading zeros, whatever it pays and whatever is waived. It needs version 6.
func (b *book) refuseRespelt(n *name, line Command) (result Result) {
	if b.version < 6 {
		return result
	}
	_, reference := Unwrap(line)
	for _, s := range b.otherSpellings(&b.runs.search, n, reference.Text, line) {
		result.Code, result.Entry = Overlap, max(result.Entry, s.entry)
	}
	if n.waiting > 0 {
		for twin := range spellings(reference.Text, b.payer(n).u64(payerPaddedAt)) {
			if w := b.waitsByKey[b.referenceKey(n.text, twin)]; w != nil {
				result.Code, result.Entry = Overlap, max(result.Entry, w.deadline.of)
			}
		}
	}
	if result.Code == OK {
		return result
	} else if _, _, booked := b.booking(b.referenceKey(n.text, reference.Text)); booked {
		return Result{}
	} else if result.Entry == 0 {
		return Result{Code: TooOld}
	}
	return result
}
