package bulkfile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// CSV has no end mark. This file doubts a last row with no line end, if a cut could have changed its payment.

func (t *table) doubtEnd(r *row) (d doubt) {
	last := len(r.cells) - 1
	cut := slices.DeleteFunc(slices.Clone(t.columns[last+1:]), func(column string) bool { return column == "" })
	if t.Legs || strings.EqualFold(t.cell(r.cells, "type"), "leg") {
		d.err = errors.New("it is the last and has no line end, so further legs of its command may be cut off; if it is whole, end the line")
	}
	if len(cut) > 0 {
		d.err = errors.New("it is the last, lacks cells and has no line end, so the file may be cut off; if it is whole, end the line")
	}
	if !bytes.HasSuffix(r.text, []byte(`"`)) && t.couldGoOn(r.cells) {
		cut = append(cut, t.columns[last])
		d.err = fmt.Errorf("it is the last and has no line end, so the file may be cut off in its %s, %.64q; if it is whole, end the line", t.columns[last], r.cells[last])
	}
	d.inTotal = !slices.ContainsFunc(cut, func(column string) bool { return column != "amount" && !isRemark(column) })
	return d
}

// isRemark says that a column has no bearing on what is paid.
func isRemark(column string) bool { return column == "" || column == ignored || column == "memo" }

// couldGoOn says that more text in a row's last cell could make it another payment.
func (t *table) couldGoOn(cells []string) bool {
	switch cell, column := cells[len(cells)-1], t.columns[len(cells)-1]; {
	case isRemark(column):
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
