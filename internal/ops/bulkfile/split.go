package bulkfile

import (
	"errors"
	"slices"
	"strings"
	"unicode"
)

// People type CSV with quotes in text. This file reads a row again as they may have meant it,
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
