package bulkfile

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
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
	date     string // of a line with no reference, which a copy makes part of the one that it adds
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

// needsMark says that a copy is UTF-8 and not ASCII. With no byte order mark, a spreadsheet would take it for Windows-1252.
func (s *source) needsMark(kept func(place int) bool) bool {
	valid, wide := utf8.Valid(s.header), !isASCII(s.header)
	for _, r := range s.records {
		if kept(r.place) && !isASCII(r.text) {
			valid, wide = valid && utf8.Valid(r.text), true
		}
	}
	return valid && wide
}

func isASCII[T string | []byte](text T) bool {
	for i := range len(text) {
		if text[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

func (f *File) write(w io.Writer, references []string, kept func(place int) bool) error {
	out, t, total := bufio.NewWriter(w), f.source.table, new(sum)
	var added string // before the rows' cells
	if t != nil {
		if f.source.needsMark(kept) {
			fmt.Fprint(out, "\ufeff")
		}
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
