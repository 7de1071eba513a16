package bulkfile

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"tally/ledger"
)

// A made reference is a name, a hash of its line in letters, and a number among equal lines, with hyphens between them.
const (
	letters            = "bcdfghjkmnpqrstv"
	lettersInReference = 16
)

// CutMadeReference gives the name and the hash in a reference that looks like one of [File.WriteWithReferences].
func CutMadeReference(text string) (name, hash string, made bool) {
	end := strings.LastIndexByte(text, '-')
	start := end - lettersInReference
	if start < 2 || text[start-1] != '-' || !isDigits(text[end+1:]) || strings.Trim(text[start:end], letters) != "" {
		return "", "", false
	}
	return text[:start-1], text[start:end], true
}

// WriteWithReferences writes a copy in which each line that had no reference has one that follows from a name and its command.
// So it stays the same whatever the line's place, memo and payee. Equal lines are numbered, in the order of their memos and dates.
func (f *File) WriteWithReferences(w io.Writer, name string) error {
	equals := map[ledger.Digest][]*record{}
	for i, r := range f.source.records {
		if i > 0 && f.source.records[i-1].place == r.place {
			continue
		}
		if plain, reference := ledger.Unwrap(f.Line(r.place).Command()); reference.Text == "" {
			digest := ledger.LineName(asWritten(plain, f.source.records[i:]))
			equals[digest] = append(equals[digest], &f.source.records[i])
		}
	}
	references := make([]string, f.Len())
	for digest, records := range equals {
		slices.SortStableFunc(records, func(a, b *record) int {
			return cmp.Or(bytes.Compare(f.Line(a.place).Memo, f.Line(b.place).Memo), cmp.Compare(a.date, b.date))
		})
		for i, r := range records {
			references[r.place] = fmt.Sprintf("%s-%s-%d", name, inLetters(digest), i+1)
		}
	}
	return f.write(w, references, func(int) bool { return true })
}

// inLetters has no digits and spells no word, so that to find and replace an account or a name in the copy changes no reference.
func inLetters(digest ledger.Digest) string {
	var text []byte
	for _, b := range digest[:lettersInReference/2] {
		text = append(text, letters[b>>4], letters[b&15])
	}
	return string(text)
}

// asWritten gives a command whose amounts depend only on their text, so that no --decimals changes its reference. They may wrap around.
func asWritten(plain ledger.Command, records []record) ledger.Command {
	amount := records[0].amount
	for range maxDecimals - records[0].decimals {
		amount *= 10
	}
	switch c := plain.(type) {
	case ledger.Legs:
		for i := range c {
			c[i] = asWritten(c[i], records[i:]).(ledger.Transfer)
		}
	case ledger.Transfer:
		c.Amount = amount
		return c
	case ledger.Open:
		c.Amount = amount
		return c
	case ledger.Post:
		c.Amount = amount
		return c
	}
	return plain
}
