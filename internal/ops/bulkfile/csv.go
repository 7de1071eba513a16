package bulkfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"tally/internal/api/gen/tallyv1"
)

func newCSVReader(text io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(text)
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	return r
}

// maxTitleLines is how far down the header may be.
const maxTitleLines = 50

// numbers finds two cells side by side that could be accounts.
var numbers = regexp.MustCompile(`(^|[,;\t|])[\s"]*\d+[\s"]*[,;\t|][\s"]*\d+[\s"]*([,;\t|]|$)`)

// findHeader finds the first line that names two columns, and so the separator. Above it may be titles, but no payment.
func findHeader(text []byte) (skipped, offset int, separator rune, _ error) {
	for line := range bytes.Lines(text) {
		for _, separator := range ",;\t|" {
			cells := filledCells(line, separator)
			if len(slices.DeleteFunc(cells, func(cell string) bool { return !slices.Contains(knownColumns, columnName(cell)) })) >= 2 {
				return skipped, offset, separator, checkTitles(text[:offset], line, separator)
			}
		}
		if skipped == maxTitleLines || numbers.Match(line) {
			break
		}
		skipped, offset = skipped+1, offset+len(line)
	}
	return 0, 0, 0, errors.New("is not JSON Lines, and has no CSV header above its rows; the first row must name the columns, such as: from,to,amount,reference,date,memo")
}

// cellsOf gives the first row of a text that need not be CSV.
func cellsOf(text []byte, separator rune) []string {
	r := newCSVReader(bytes.NewReader(text), separator)
	r.LazyQuotes = true
	cells, _ := r.Read()
	return cells
}

func isBlank(cell string) bool { return strings.TrimSpace(cell) == "" }

func filledCells(line []byte, separator rune) []string {
	return slices.DeleteFunc(cellsOf(line, separator), isBlank)
}

// checkTitles refuses what may be a row above the header, as in a sheet that was sorted with it.
// A row may have several lines, and a title an open quote, so one may begin at any line.
func checkTitles(titles, header []byte, separator rune) error {
	width := len(filledCells(header, separator))
	typeAt := slices.IndexFunc(cellsOf(header, separator), func(cell string) bool { return columnName(cell) == "type" })
	isType := func(cell string) bool { return slices.Contains(rowTypes, strings.ToLower(strings.TrimSpace(cell))) }
	number, rest := 0, titles
	for line := range bytes.Lines(titles) {
		number++
		cells, likeRow := filledCells(line, separator), 0
		for _, cell := range cells {
			if cell = withoutCurrency(cell); (Format{}).readings(cell) != nil || isType(cell) {
				likeRow++
			}
		}
		row := cellsOf(rest, separator)
		typed := len(cells) > 0 && typeAt >= 0 && typeAt < len(row) && isType(row[typeAt]) && len(slices.DeleteFunc(row, isBlank)) >= 2
		if likeRow >= 2 || likeRow == 1 && len(cells) >= width || typed {
			return lineError(number, errors.New("it is above the header, and looks like a row; move the header to the top, or delete this line if it is a title"))
		}
		rest = rest[len(line):]
	}
	return nil
}

// sheet takes the rows of one CSV file in order, and has the rules that span rows.
type sheet struct {
	table
	*builder
	currency  string                 // the sign that its amounts have had
	cycle     *tallyv1.LedgerCommand // the legs so far
	cycleLine int
	afterHold bool // Only a hold has the columns of a transfer, so only its rows can pass for one.
}

// readCSV gives the builder each row's command. start is the beginning of in. Its error names the line.
func readCSV(in *bufio.Reader, start []byte, format Format, b *builder) error {
	skipped, offset, separator, err := findHeader(start)
	if err != nil {
		return err
	}
	_, _ = in.Discard(offset) // It was peeked.
	var ahead bytes.Buffer    // what r has read, and not yet given as rows
	r := newCSVReader(io.TeeReader(in, &ahead), separator)
	next := func() (row, int, error) {
		from := r.InputOffset()
		cells, err := r.Read()
		if fault, isFault := errors.AsType[*csv.ParseError](err); isFault {
			err = lineError(skipped+fault.StartLine, fmt.Errorf(`%w; put a cell that has a " in quotes, and double the one inside`, fault.Err))
		}
		if err != nil {
			return row{}, 0, err
		}
		number, _ := r.FieldPos(0)
		text := bytes.Clone(ahead.Next(int(r.InputOffset() - from)))
		return row{number: skipped + number, cells: cells, text: text}, len(text), nil
	}
	first, _, err := next()
	if err != nil {
		return err
	}
	s := sheet{table: table{Format: format, separator: string(separator)}, builder: b}
	if err := s.header(first.cells); err != nil {
		return lineError(first.number, err)
	}
	if err := decodeAhead(next, s.decode, s.take); err != nil {
		return err
	}
	return s.endCycle()
}

func (s *sheet) take(r *row) error {
	switch {
	case r.skip:
		return nil
	case s.checked:
		return lineError(r.number, errors.New("it is below the Total row, which must be the last"))
	case r.total:
		if err := s.endCycle(); err != nil {
			return err
		}
		return lineError(r.number, s.match(s.cell(r.cells, "amount"), s.Format))
	}
	if err := cmp.Or(r.err, s.checkSigns(r.cells)); err != nil {
		return lineError(r.number, err)
	}
	if err := s.addRow(r); err != nil {
		return err
	}
	if err := s.weigh(r.number, r.doubt); err != nil || bytes.HasSuffix(r.text, []byte("\n")) {
		return err
	}
	return s.weigh(r.number, s.doubtEnd(r))
}

func (s *sheet) checkSigns(cells []string) error {
	for i, cell := range cells[:min(len(cells), len(s.columns))] {
		if !slices.Contains(amountColumns, s.columns[i]) {
			continue
		}
		sign := strings.TrimSpace(strings.Replace(cell, withoutCurrency(cell), "", 1))
		if s.currency = cmp.Or(s.currency, sign); sign != "" && sign != s.currency {
			return fmt.Errorf("%s: %.64q has another sign than the %s above, and one --decimals may not fit both; take the signs out, or split the file", s.columns[i], cell, s.currency)
		}
	}
	return nil
}

func (s *sheet) addRow(r *row) error {
	rowType := s.cell(r.cells, "type")
	if s.afterHold && rowType == "" { // as merged cells leave it
		return lineError(r.number, errors.New("it has no type, and may be a hold like the row above; write hold or transfer in it"))
	}
	s.afterHold = r.fields.GetHold() != nil
	switch {
	case strings.EqualFold(rowType, "leg"):
		return s.addLeg(r.number, r.fields)
	case s.cycle != nil && rowType == "" && r.fields.GetReference() == nil: // likewise
		return lineError(r.number, fmt.Errorf("it has no type, and may be a leg of the command in line %d; write leg or transfer in it", s.cycleLine))
	}
	if err := s.endCycle(); err != nil {
		return err
	}
	return s.add(r.number, r.command)
}

// addLeg joins consecutive legs that have one reference.
func (s *sheet) addLeg(number int, m *tallyv1.LedgerCommand) error {
	leg := m.GetTransfer()
	if s.cycle != nil && (s.cycle.GetReference() == nil) != (m.GetReference() == nil) {
		// As merged cells leave it. Two commands could be booked one without the other.
		return lineError(number, fmt.Errorf("either it or the leg in line %d has no reference; give each leg of a command that command's reference and date", s.cycleLine))
	}
	if c := s.cycle; c == nil || c.GetReference().GetText() != m.GetReference().GetText() {
		if err := s.endCycle(); err != nil {
			return err
		}
		m.Kind, s.cycle, s.cycleLine = &tallyv1.LedgerCommand_Legs{Legs: new(tallyv1.LegsCommand)}, m, number
	} else if c.GetReference().GetDate() != m.GetReference().GetDate() || m.GetMemo() != "" && c.GetMemo() != m.GetMemo() {
		return lineError(number, fmt.Errorf("it is a leg of the command in line %d, and has another date or memo", s.cycleLine))
	}
	s.cycle.GetLegs().Transfers = append(s.cycle.GetLegs().Transfers, leg)
	return nil
}

func (s *sheet) endCycle() error {
	cycle := s.cycle
	if cycle == nil {
		return nil
	}
	s.cycle = nil
	return s.add(s.cycleLine, check(cycle))
}
