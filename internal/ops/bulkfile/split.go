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
	numbers := 0
	for i, cell := range cells[:min(len(cells), len(t.columns))] {
		switch cell, column := strings.TrimSpace(cell), t.columns[i]; {
		case column == "type" && slices.Contains(rowTypes, strings.ToLower(cell)):
			return true
		case (column == "from" || column == "to") && strings.ContainsFunc(cell, unicode.IsLetter):
			return false
		case column != "" && column != ignored && !slices.Contains(commonColumns, column) && (Format{}).readings(withoutCurrency(cell)) != nil:
			numbers++
		}
	}
	return numbers >= 2
}

// doubtAmounts looks for an amount that its own commas have split over several cells, as in 100,102,1,200.
func (d *decoder) doubtAmounts(r *row) (found doubt) {
	if d.separator != "," {
		return found
	}
	for at, cell := range r.cells {
		if cell == "" || !slices.Contains(amountColumns, d.columns[at]) {
			continue
		}
		for end := at + 2; end <= len(r.cells) && strings.IndexFunc(r.cells[end-1], unicode.IsDigit) == 0; end++ {
			joined := strings.Join(r.cells[at:end], ",")
			isAmount, isSame := d.couldBeAmount(joined, cell)
			if !isAmount || !d.isCommandWithout(r.cells, at+1, end) || !r.isBare(at, end) {
				continue
			}
			found = doubt{
				err:     fmt.Errorf("its %s could be %s or %s, since a comma also ends a cell; put the %[1]s in quotes", d.columns[at], cell, joined),
				inTotal: d.columns[at] == "amount" && !isSame,
			}
			if !found.inTotal {
				return found
			}
		}
	}
	return found
}

// couldBeAmount says whether the commas in a text could group digits or mark decimals, and whether it then equals its first part.
func (f Format) couldBeAmount(joined, first string) (isAmount, isSame bool) {
	if (Format{DecimalMark: "."}).readings(withoutCurrency(joined)) != nil {
		return true, false
	}
	comma := Format{DecimalMark: ",", Decimals: f.Decimals}
	if found := comma.readings(withoutCurrency(joined)); f.DecimalMark == "." || found == nil || len(found[0].fraction) > f.decimals() {
		return false, false
	}
	whole, _ := comma.amount(joined) // One that is too large equals nothing.
	part, _ := f.amount(first)
	return true, whole == part
}

// isCommandWithout says that a row is still a command once some of its cells are taken out, and the later ones move up.
// A date such as 2027-01-05 in the date's column is where it belongs.
func (d *decoder) isCommandWithout(cells []string, from, to int) bool {
	if date := d.cell(cells, "date"); date != "" && !isDigits(date) && slices.Index(d.columns, "date") >= from {
		return false
	}
	fields, err := d.command(slices.Concat(cells[:from], cells[to:]))
	return err == nil && check(fields).err == nil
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
