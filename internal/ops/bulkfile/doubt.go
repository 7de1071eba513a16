package bulkfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// CSV has no end mark, and people type it without quotes. This file finds the rows that parse, and may still not mean what they seem to.

var errDitto = errors.New(`a " in it joins the next cells or rows to it, as a ditto mark does; write the cell out, or take the separators out of it`)

// joinsRows says that the quotes around a cell may be text in two cells: each stands alone in its own,
// or the last of the cell's lines is like a row up to that column.
func (t *table) joinsRows(cells []string) bool {
	separator := t.separator
	for column, cell := range cells {
		if !strings.Contains(cell, separator) {
			continue
		}
		cell = strings.Trim(cell, " ")
		edges, last := strings.ReplaceAll(cell, "\n", separator), cell[strings.LastIndex(cell, "\n")+1:]
		alone, inColumn := strings.HasPrefix(edges, separator) && strings.HasSuffix(edges, separator), strings.Count(last, separator) == column
		switch {
		case alone && len(cells) < len(t.columns):
			return true
		case last == cell:
		case alone && (inColumn || strings.HasPrefix(cell, separator) || strings.HasSuffix(cell, separator)):
			return true
		case column >= 2 && inColumn && numbers.MatchString(last) && !t.hasWordsForAccounts(strings.Split(last, separator)[:column]):
			return true
		}
	}
	return false
}

func (t *table) hasWordsForAccounts(cells []string) bool {
	return strings.ContainsFunc(t.cell(cells, "from")+t.cell(cells, "to"), unicode.IsLetter)
}

// isShort says that a row has a value, and ends before a column that has a name.
func (t *table) isShort(cells []string) bool {
	return slices.ContainsFunc(cells, isFilled) && slices.ContainsFunc(t.columns[min(len(cells), len(t.columns)):], isFilled)
}

// checkLast doubts a last row with no line end, if a cut could have changed its payment.
func (t *table) checkLast(cells []string, text []byte) error {
	switch {
	case !slices.ContainsFunc(cells, isFilled):
	case t.isShort(cells):
		return errors.New("it is the last, lacks cells and has no line end, so the file may be cut off; if it is whole, end the line")
	case !bytes.HasSuffix(text, []byte(`"`)) && t.couldGoOn(cells):
		return fmt.Errorf("it is the last and has no line end, so the file may be cut off in its %s, %.64q; if it is whole, end the line",
			t.columns[len(cells)-1], cells[len(cells)-1])
	}
	return nil
}

// couldGoOn says that more text in a row's last cell could make it another payment.
func (t *table) couldGoOn(cells []string) bool {
	switch cell, column := cells[len(cells)-1], t.columns[len(cells)-1]; {
	case column == "", column == ignored, column == "memo":
		return false
	case column == "date" && cell == "":
		return t.cell(cells, "reference") != ""
	case column == "date": // A time of day may follow, but that changes neither the payment nor its reference's day.
		_, oneMore := t.date(cell + "0")
		_, twoMore := t.date(cell + "00")
		return oneMore == nil || twoMore == nil
	case slices.Contains(amountColumns, column):
		return !t.hasAllDecimals(cell)
	}
	return true
}

// hasAllDecimals says that an amount ends in its last decimal place. But 12.50 could also be the start of 12.500,00.
func (t *table) hasAllDecimals(cell string) bool {
	mark := strings.LastIndexAny(cell, ".,")
	found := t.readings(withoutCurrency(cell))
	if t.decimals() == 0 || mark < 0 || len(found[0].fraction) < t.decimals() {
		return false
	}
	return t.DecimalMark != "" || t.separator == "," || strings.IndexAny(cell, ".,") < mark
}

// splitAmounts watches for an amount that its own commas have split over several cells, as in 100,102,1,200.
type splitAmounts struct {
	certain, inReference error // the first such row of each kind
	// Where there are several rows and each has a number for its reference, that is all it is.
	rows, numbered int
}

func (a *splitAmounts) doubt() error {
	if a.rows > 1 && a.numbered == a.rows {
		return a.certain
	}
	return cmp.Or(a.certain, a.inReference)
}

func (s *sheet) watchAmount(row int, cells []string, text []byte) {
	at := slices.Index(s.columns, "amount")
	if s.separator != "," || at < 0 {
		return
	}
	if s.split.rows++; isDigits(s.cell(cells, "reference")) {
		s.split.numbered++
	}
	joined := s.joinAmount(cells, at, text)
	if joined == "" {
		return
	}
	first := &s.split.certain
	if s.columns[at+1] == "reference" {
		first = &s.split.inReference
	}
	if *first == nil {
		*first = lineError(row, fmt.Errorf("its amount could be %s or %s, since a comma also ends a cell; put the amount in quotes", cells[at], joined))
	}
}

// joinAmount gives the amount that a row's cells make together, if they could.
func (t *table) joinAmount(cells []string, at int, text []byte) string {
	for i := at + 1; i < len(cells); i++ {
		// A date or an account that is valid in its place shows that no cell has shifted.
		if isFilled(cells[i]) && !slices.Contains([]string{ignored, "memo", "reference", "payee"}, t.columns[i]) {
			return ""
		}
	}
	for end := at + 2; end <= len(cells) && isDigits(withoutCurrency(cells[at])) && strings.IndexFunc(cells[end-1], unicode.IsDigit) == 0; end++ {
		joined := strings.Join(cells[at:end], ",")
		whole := func(r reading) bool {
			return r.fraction == "" || len(r.fraction) == t.decimals() || strings.Contains(joined, ".")
		}
		if bytes.Contains(text, []byte(joined)) && slices.ContainsFunc(Format{}.readings(withoutCurrency(joined)), whole) {
			return joined
		}
	}
	return ""
}
