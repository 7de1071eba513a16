package bulkfile

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
)

// A comma without quotes splits its cell, and moves the later ones to the right. If the row left out its last cells, it still fits the header.
// This file reads a row again with neighbouring cells joined. If that gives another payment, only its author knows which is right.

// doubtCommas looks for a cell that its own commas have split, as in 100,102,1,200 or 100,102,Smith, John,40,1200.
func (d *decoder) doubtCommas(r *row) (found doubt) {
	if d.separator != "," || d.columns[len(r.cells)-1] == "amount" && r.fields.GetTransfer() != nil { // With a cell less it would have no amount.
		return found
	}
	for at := d.firstMovable(r.cells); at < len(r.cells); at++ {
		for end := at + 2; end <= min(len(r.cells), at+maxPieces) && d.mayGoOn(r, at, end-1); end++ {
			other, differs := d.joinCells(r, at, end)
			if !differs {
				continue
			}
			if found = (doubt{twoReadings(d.columns[at], r.cells[at], other.cell), other.inTotal}); !found.inTotal {
				return found
			}
		}
	}
	return found
}

// maxPieces bounds the cells that are joined into one.
const maxPieces = 16

func twoReadings(column, first, joined string) error {
	return fmt.Errorf("its %s could be %.64s or %.128s, since a comma also ends a cell; put it in quotes", strings.Replace(column, ignored, "ignored cell", 1), first, joined)
}

// firstMovable is past a date such as 2027-01-05, which shows by its place that nothing before it has moved.
func (t *table) firstMovable(cells []string) int {
	at, date := slices.Index(t.columns, "date"), t.cell(cells, "date")
	if date == "" || isDigits(date) || at > 0 && t.columns[at-1] == ignored { // That column may hold dates too.
		return 0
	}
	return at + 1
}

// mayGoOn says that the cell which starts in one column could take in a later one too. Text could, unless a number
// follows a word with no space between them, as in Smith,1200. Nobody writes that, and most files have it.
func (t *table) mayGoOn(r *row, at, next int) bool {
	before, after := r.cells[next-1], r.cells[next]
	switch column := t.columns[at]; {
	case before == "" || after == "":
		return false
	case !isText(column):
		return (isAccount(column) || slices.Contains(amountColumns, column)) && !notDigit(rune(after[0]))
	}
	return !isNumber(after) || isNumber(before[strings.LastIndex(before, " ")+1:]) || r.isProse(next-1, next+1) || !notDigit(rune(before[len(before)-1]))
}

func isText(column string) bool {
	return column == ignored || column == "memo" || strings.HasSuffix(column, "reference")
}

func isNumber(cell string) bool {
	return !strings.ContainsFunc(cell, unicode.IsLetter) && strings.ContainsFunc(cell, unicode.IsDigit)
}

type joinedCell struct {
	cell    string
	inTotal bool // the row has another amount with it
}

// joinCells says whether a row is another command once some cells are one.
func (d *decoder) joinCells(r *row, at, end int) (joined joinedCell, differs bool) {
	column, format := d.columns[at], d.Format
	joined.cell = strings.Join(r.cells[at:end], ",")
	asText := isText(column) && (!isNumber(joined.cell) || column != ignored || r.isProse(at, end))
	if !asText {
		mark := d.decimalMarkOf(joined.cell, column)
		if mark == "" || r.isSpaced(at, end) {
			return joined, false
		} else if column == "amount" {
			format.DecimalMark = mark
		}
	}
	cells := slices.Concat(r.cells[:at+1], r.cells[end:])
	if isAccount(column) {
		cells[at] = strings.ReplaceAll(joined.cell, ",", "")
	}
	if !d.paysOtherwise(r, d.withPayableAmounts(cells, at+1), at, end) || bytes.ContainsRune(r.between(at, end), '"') {
		return joined, false
	}
	cells[at] = joined.cell
	own, other := d.cell(r.cells, "amount"), d.cell(cells, "amount")
	amount, _ := d.amount(own) // A row with none adds nothing to the sum.
	otherAmount, unread := format.amount(other)
	joined.inTotal = amount != otherAmount && (unread == nil || significantDigits(own) != significantDigits(other))
	return joined, true
}

// withPayableAmounts puts 1 for each sum from a cell on that could not be paid as it is written. Its row may be meant all the same.
func (t *table) withPayableAmounts(cells []string, from int) []string {
	for i := from; i < len(cells); i++ {
		if !slices.Contains(amountColumns, t.columns[i]) {
			continue
		}
		if amount, _ := t.amount(cells[i]); amount == 0 && isSum(cells[i]) {
			cells = slices.Clone(cells)
			cells[i] = "1"
		}
	}
	return cells
}

// paysOtherwise judges a row's cells without those after at and before end. Text stands beside a reference in most rows, so
// another reference alone counts only for an ignored number, or prose.
func (d *decoder) paysOtherwise(r *row, cells []string, at, end int) bool {
	column := d.columns[at]
	telling := isText(column) && r.isProse(at, end)
	telling = telling || column == ignored && isNumber(r.cells[at]+r.cells[at+1]) && !r.isSpaced(at, end)
	if isText(column) && !telling && !slices.ContainsFunc(d.columns[at+1:len(r.cells)], isNumeric) {
		return false
	}
	other := d.payment(cells)
	if other.err != nil || !isText(column) {
		return other.err == nil
	}
	own := check(r.fields)
	return own.err == nil && (ledger.ContentsOf(other.plain) != ledger.ContentsOf(own.plain) || telling && (other.reference != own.reference || !isRemark(column)))
}

// payment reads what some cells would pay. Their author may have meant it even if its reference or date would be refused.
// Only a cell that is not of its column's kind, such as a word for a date, shows that they were not meant so.
func (d *decoder) payment(cells []string) checked {
	if at := slices.Index(d.columns[:len(cells)], "date"); at >= 0 && isDate(cells[at]) {
		cells = slices.Clone(cells)
		cells[at] = ""
	}
	fields, err := d.command(cells)
	if err != nil {
		return checked{err: err}
	}
	found := check(fields)
	if found.err != nil {
		found = check(&tallyv1.LedgerCommand{Kind: fields.GetKind(), Reference: &tallyv1.Reference{Text: "any"}})
		found.reference = fields.GetReference().GetText()
	}
	return found
}

// isDate says that a cell is a date under some flags.
func isDate(cell string) bool {
	return cell != "" && slices.ContainsFunc([]string{"dmy", "mdy"}, func(order string) bool {
		_, err := Format{DateOrder: order}.date(cell)
		return err == nil
	})
}

func isNumeric(column string) bool {
	return isAccount(column) || slices.Contains(amountColumns, column) || slices.Contains([]string{"hold", "count", "first", "last"}, column)
}

func isAccount(column string) bool { return column == "from" || column == "to" || column == "account" }

// decimalMarkOf gives the mark under which a text with commas is a number for its column, or none.
func (f Format) decimalMarkOf(text, column string) string {
	if column == ignored { // It may hold hours, a rate, or a deduction.
		text, f.Decimals = strings.TrimPrefix(text, "-"), new(18)
	} else if rest, padded := strings.CutPrefix(text, "0"); padded && isAccount(column) {
		text = "1" + rest // 012,345 is grouped as any other.
	} else if !isAccount(column) && namesCurrency(text) {
		text = strings.TrimFunc(text, notDigit)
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

// between gives a row's text from the start of one cell to the first byte of the last before to. Cells on two lines have a quote between them.
func (r *row) between(from, to int) []byte {
	reader := newCSVReader(bytes.NewReader(r.text), ',')
	_, _ = reader.Read() // It has been read before.
	line, start := reader.FieldPos(from)
	lastLine, lastStart := reader.FieldPos(to - 1)
	if line != lastLine {
		return []byte(`"`)
	}
	return bytes.Split(r.text, []byte("\n"))[line-1][start-1 : lastStart]
}

// plainSpaces turns the other spaces that people type beside a comma into the usual one. The last is that of Windows-1252.
var plainSpaces = strings.NewReplacer("\t", " ", "\u00a0", " ", "\u2009", " ", "\u202f", " ", "\u3000", " ", ",\xa0", ", ")

// isSpaced says that a comma between some cells has a space beside it.
func (r *row) isSpaced(from, to int) bool {
	has := func(text []byte) bool {
		return bytes.Contains(text, []byte(", ")) || bytes.Contains(text, []byte(" ,"))
	}
	return has(r.text) && has(r.between(from, to))
}

// isProse says that a space follows a comma between some cells, in a row that does not have one after every comma.
func (r *row) isProse(from, to int) bool {
	text := plainSpaces.Replace(string(r.text))
	spaces := strings.Count(text, ", ")
	return spaces > 0 && spaces < strings.Count(strings.TrimRight(text, ", \n"), ",") && strings.Contains(plainSpaces.Replace(string(r.between(from, to))), ", ")
}
