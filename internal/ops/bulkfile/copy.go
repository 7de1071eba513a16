package bulkfile

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"tally/ledger"
)

// A copy keeps its rows as they were typed, with the columns that Tally ignores, so the same flags read it. It ends with its total.

// source is a file's text, if [Format.KeepText] asks for it.
type source struct {
	table   *table // nil for JSON Lines
	header  []byte
	records []record
}

// record is one amount of a line, with its row.
type record struct {
	place    int
	text     []byte
	amount   int64
	decimals int
}

func (b *builder) keep(r record) {
	if b.format.KeepText {
		b.source.records = append(b.source.records, r)
	}
}

// WriteLines writes a copy that has only the lines at some places, which are in order.
func (f *File) WriteLines(w io.Writer, places []uint32) error {
	return f.write(w, nil, func(place int) bool {
		_, kept := slices.BinarySearch(places, uint32(place))
		return kept
	})
}

// WriteWithReferences writes a copy in which each line that had no reference has one that follows from a name and its command.
// So it stays the same whatever the line's place, memo and payee. Equal lines are numbered, in the order of their memos.
func (f *File) WriteWithReferences(w io.Writer, name string) error {
	equals := map[ledger.Digest][]int{}
	for i, r := range f.source.records {
		if i > 0 && f.source.records[i-1].place == r.place {
			continue
		}
		if plain, reference := ledger.Unwrap(f.Line(r.place).Command()); reference.Text == "" {
			digest := ledger.LineName(asWritten(plain, f.source.records[i:]))
			equals[digest] = append(equals[digest], r.place)
		}
	}
	references := make([]string, f.Len())
	for digest, places := range equals {
		slices.SortStableFunc(places, func(a, b int) int { return bytes.Compare(f.Line(a).Memo, f.Line(b).Memo) })
		for i, place := range places {
			references[place] = fmt.Sprintf("%s-%s-%d", name, inLetters(digest[:8]), i+1)
		}
	}
	return f.write(w, references, func(int) bool { return true })
}

// inLetters has no digits and spells no word, so that to find and replace an account or a name in the copy changes no reference.
func inLetters(hash []byte) (text []byte) {
	const letters = "bcdfghjkmnpqrstv"
	for _, b := range hash {
		text = append(text, letters[b>>4], letters[b&15])
	}
	return text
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

func (f *File) write(w io.Writer, references []string, kept func(place int) bool) error {
	out, t, total := bufio.NewWriter(w), f.source.table, new(sum)
	var added string // before the rows' cells
	if t != nil {
		if references != nil && !slices.Contains(t.columns, "reference") {
			added = t.separator
			fmt.Fprint(out, "reference", added)
		}
		fmt.Fprintf(out, "%s\n", bytes.Trim(f.source.header, "\n"))
	}
	for i, r := range f.source.records {
		if !kept(r.place) {
			continue
		}
		total.add(r.amount, r.decimals)
		switch text := bytes.Trim(r.text, "\n"); {
		case t == nil && i > 0 && f.source.records[i-1].place == r.place: // It is a further leg of one line.
		case references == nil || references[r.place] == "":
			fmt.Fprintf(out, "%s\n", text)
		case t == nil:
			fmt.Fprintf(out, "%s, \"reference\": {\"text\": %q}}\n", bytes.TrimSuffix(text, []byte("}")), references[r.place])
		case added != "":
			fmt.Fprintf(out, "%q%s%s\n", references[r.place], added, text)
		default:
			cells, at := splitAsTyped(text, t.separator[0]), slices.Index(t.columns, "reference")
			cells = append(cells, make([]string, max(0, at+1-len(cells)))...)
			cells[at] = `"` + references[r.place] + `"`
			fmt.Fprintln(out, strings.Join(cells, t.separator))
		}
	}
	if value, decimals := total.value(); t == nil {
		fmt.Fprintf(out, "{\"total\": %s}\n", value.FloatString(0))
	} else if at := slices.Index(t.columns, "amount"); at >= 0 {
		if decimals == 3 { // 1.234 could be a whole number.
			decimals++
		}
		cells := make([]string, len(t.columns))
		cells[0] = "Total"
		if at == 0 {
			cells[1] = "Total"
		}
		cells[at] = `"` + strings.Replace(value.FloatString(decimals), ".", cmp.Or(t.DecimalMark, "."), 1) + `"`
		fmt.Fprintln(out, added+strings.Join(cells, t.separator))
	}
	return out.Flush()
}
