package ledger

import (
	"math/bits"
	"strings"
)

// A spreadsheet saves the reference 000417 as 417. They stay two references, but do not tell two equal payments apart.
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

// notePadding follows the booking of a reference.
func (b *book) notePadding(n *name, text string) {
	if bit := uint64(1) << len(text); Unpadded(text) != text && b.payer(n).u64(payerPaddedAt)&bit == 0 {
		r := b.writePayer(n)
		r.setU64(payerPaddedAt, r.u64(payerPaddedAt)|bit)
	}
}

// spelling is the booking of a number with other leading zeros.
type spelling struct {
	entry uint64 // zero if it is spent
	same  bool   // it booked the line's very command and date
}

func (b *book) otherSpellings(n *name, text string, line Command) (found []spelling) {
	if !isNumber(text) {
		return nil
	}
	plain, reference := Unwrap(line)
	digits := Unpadded(text)
	lengths := (b.payer(n).u64(payerPaddedAt)>>len(digits) | 1) << len(digits) &^ (1 << len(text))
	for ; lengths != 0; lengths &= lengths - 1 {
		key := b.referenceKey(n.text, strings.Repeat("0", bits.TrailingZeros64(lengths)-len(digits))+digits)
		if entry, booked, known := b.booking(key); known {
			contents, _ := hashContents(nil, key, reference, plain)
			found = append(found, spelling{entry, contents == booked})
		} else if b.isSpent(key) {
			found = append(found, spelling{})
		}
	}
	return found
}
