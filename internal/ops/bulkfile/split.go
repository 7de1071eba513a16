package bulkfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// People type CSV with commas in amounts and quotes in text. This file reads a row again as they may have meant it,
// with its cells split in other places. If that gives rows too, only its author knows which is right.

var errDitto = errors.New(`a " in it joins the next cells or rows to it, as a ditto mark does; write the cell out, or take the separators out of it`)

// joinsRows says that the quotes around a cell may be text in two cells.
func (t *table) joinsRows(cells []string) bool {
	return t.hasDittos(cells) || t.countRows(cells) > 1
}

// hasDittos says that each of a cell's quotes could stand alone in a cell of its own.
func (t *table) hasDittos(cells []string) bool {
	separator := t.separator
	for column, cell := range cells {
		if !strings.Contains(cell, separator) {
			continue
		}
		cell = strings.Trim(cell, " ")
		edges, last := strings.ReplaceAll(cell, "\n", separator), cell[strings.LastIndex(cell, "\n")+1:]
		if !strings.HasPrefix(edges, separator) || !strings.HasSuffix(edges, separator) {
			continue
		}
		if len(cells) < len(t.columns) ||
			last != cell && (strings.Count(last, separator) == column || strings.HasPrefix(cell, separator) || strings.HasSuffix(cell, separator)) {
			return true
		}
	}
	return false
}

// countRows takes the quotes around each line end for text, and counts the lines that are then like rows.
func (t *table) countRows(cells []string) (rows int) {
	if !slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, "\n") }) {
		return 1
	}
	var line []string
	endLine := func() {
		if t.isLikeRow(line) {
			rows++
		}
		line = line[:0]
	}
	for _, cell := range cells {
		if !strings.Contains(cell, "\n") {
			line = append(line, cell)
			continue
		}
		for part := range strings.Lines(`"` + cell + `"`) {
			if line = append(line, strings.Split(part, t.separator)...); strings.HasSuffix(part, "\n") {
				endLine()
			}
		}
	}
	endLine()
	return rows
}

// isLikeRow says that cells have a type, or two numbers where numbers belong, and no word for an account.
// It asks less than a command does, since a row with a slip in it must not vanish either.
func (t *table) isLikeRow(cells []string) bool {
	if slices.Contains([]string{"", "transfer", "leg", "hold"}, strings.ToLower(strings.TrimSpace(t.cell(cells, "type")))) &&
		slices.ContainsFunc(t.columns[min(len(cells), len(t.columns)):], func(column string) bool { return column == "from" || column == "to" || column == "amount" }) {
		return false // It ends before its payment does.
	}
	numbers := 0
	for i, cell := range cells[:min(len(cells), len(t.columns))] {
		switch cell, column := strings.TrimSpace(cell), t.columns[i]; {
		case column == "type" && slices.Contains(rowTypes, strings.ToLower(cell)):
			return true
		case isAccount(column) && strings.ContainsFunc(cell, unicode.IsLetter):
			return false
		case column != "" && column != ignored && !slices.Contains(commonColumns, column) && (Format{}).readings(withoutCurrency(cell)) != nil:
			numbers++
		}
	}
	return numbers >= 2
}

// doubtNumbers looks for a number that its own commas have split over several cells, as in 100,102,1,200.
func (d *decoder) doubtNumbers(r *row) (found doubt) {
	if d.separator != "," {
		return found
	}
	for at, cell := range r.cells {
		for end := at + 2; end <= len(r.cells) && strings.IndexFunc(r.cells[end-1], unicode.IsDigit) == 0 && d.maySplit(r.cells, at); end++ {
			joined := strings.Join(r.cells[at:end], ",")
			mark := d.decimalMarkOf(joined, d.columns[at])
			if mark == "" {
				continue
			}
			other := slices.Concat(r.cells[:at+1], r.cells[end:])
			if !d.isOtherCommand(r, other, at) || !r.isBare(at, end) {
				continue
			}
			format := d.Format
			if other[at] = joined; d.columns[at] == "amount" {
				format.DecimalMark = mark
			}
			amount, _ := d.amount(d.cell(r.cells, "amount")) // A row with none adds nothing to the sum.
			otherAmount, _ := format.amount(d.cell(other, "amount"))
			name := strings.Replace(d.columns[at], ignored, "ignored cell", 1)
			found = doubt{fmt.Errorf("its %s could be %s or %s, since a comma also ends a cell; put it in quotes", name, cell, joined), amount != otherAmount}
			if !found.inTotal {
				return found
			}
		}
	}
	return found
}

// isOtherCommand says that a row's cells are still a command once some are joined in a column, and that it may pay otherwise.
func (d *decoder) isOtherCommand(r *row, cells []string, at int) bool {
	fields, err := d.command(cells)
	if err != nil {
		return false
	}
	other := check(fields)
	return other.err == nil && (d.columns[at] != ignored || !bytes.Equal(other.data, check(r.fields).data))
}

// maySplit says that a cell could be the start of a number that is typed with commas. A date such as 2027-01-05 in its column
// shows that nothing before it has moved. Short accounts stand side by side in every row, so one is doubted only before a memo.
func (t *table) maySplit(cells []string, at int) bool {
	if date := t.cell(cells, "date"); cells[at] == "" || date != "" && !isDigits(date) && slices.Index(t.columns, "date") > at {
		return false
	}
	column := t.columns[at]
	return slices.Contains(amountColumns, column) || column == ignored || isAccount(column) && t.columns[at+1] == "memo"
}

func isAccount(column string) bool { return column == "from" || column == "to" || column == "account" }

// decimalMarkOf gives the mark under which a text with commas is a number for its column, or none.
func (f Format) decimalMarkOf(text, column string) string {
	if column == ignored { // It may hold hours, or a deduction.
		text, f.Decimals = strings.TrimPrefix(text, "-"), new(max(f.decimals(), 2))
	}
	if (Format{DecimalMark: "."}).readings(withoutCurrency(text)) != nil {
		return "."
	}
	found := Format{DecimalMark: ","}.readings(withoutCurrency(text))
	if f.DecimalMark == "." || found == nil || len(found[0].fraction) > f.decimals() || isAccount(column) {
		return ""
	}
	return ","
}

// isBare says that nothing but a comma lies between some neighbouring cells: no quote, and no space.
func (r *row) isBare(from, to int) bool {
	reader := newCSVReader(bytes.NewReader(r.text), ',')
	_, _ = reader.Read() // It has been read before.
	line, start := reader.FieldPos(from)
	lastLine, lastStart := reader.FieldPos(to - 1)
	if line != lastLine {
		return false
	}
	text := bytes.Split(r.text, []byte("\n"))[line-1][start-1 : lastStart]
	return !bytes.ContainsRune(text, '"') && !bytes.Contains(text, []byte(", ")) && !bytes.Contains(text, []byte(" ,"))
}
