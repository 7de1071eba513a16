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
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/internal/api/gen/tallyv1"
)

// A row's type names its command, and its other columns are that command's fields or these.
var (
	commonColumns = []string{"type", "reference", "date", "memo"}
	rowTypes      = []string{"transfer", "leg", "open", "hold", "post", "void", "mandate", "return", "limit", "freeze", "unfreeze", "close", "reserve", "release"}
	amountColumns = []string{"amount", "paid", "limit", "credit"}
	knownColumns  = listColumns()
)

func kindOf(rowType string) protoreflect.FieldDescriptor {
	if rowType == "leg" {
		rowType = "transfer"
	}
	return new(tallyv1.LedgerCommand).ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(rowType))
}

func listColumns() []string {
	columns := slices.Clone(commonColumns)
	for _, rowType := range rowTypes {
		fields := kindOf(rowType).Message().Fields()
		for i := range fields.Len() {
			if name := string(fields.Get(i).Name()); !slices.Contains(columns, name) {
				columns = append(columns, name)
			}
		}
	}
	return columns
}

func columnName(cell string) string {
	return strings.Join(strings.Fields(strings.ToLower(strings.NewReplacer("-", " ", "_", " ").Replace(cell))), "_")
}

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
			width := len(cells)
			if len(slices.DeleteFunc(cells, func(cell string) bool { return !slices.Contains(knownColumns, columnName(cell)) })) >= 2 {
				return skipped, offset, separator, checkTitles(text[:offset], separator, width)
			}
		}
		if skipped == maxTitleLines || numbers.Match(line) {
			break
		}
		skipped, offset = skipped+1, offset+len(line)
	}
	return 0, 0, 0, errors.New("is not JSON Lines, and has no CSV header above its rows; the first row must name the columns, such as: from,to,amount,reference,date,memo")
}

func filledCells(line []byte, separator rune) []string {
	cells, _ := newCSVReader(bytes.NewReader(line), separator).Read() // A title need not be CSV.
	return slices.DeleteFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) == "" })
}

// checkTitles refuses what may be a row above the header, as in a sheet that was sorted with it.
func checkTitles(titles []byte, separator rune, width int) error {
	number := 0
	for line := range bytes.Lines(titles) {
		number++
		cells, likeRow := filledCells(line, separator), 0
		for _, cell := range cells {
			if cell = withoutCurrency(cell); (Format{}).readings(cell) != nil || slices.Contains(rowTypes, strings.ToLower(cell)) {
				likeRow++
			}
		}
		if likeRow >= 2 || likeRow == 1 && len(cells) >= width {
			return lineError(number, errors.New("it is above the header, and looks like a row; move the header to the top, or delete this line if it is a title"))
		}
	}
	return nil
}

// sheet reads the rows of one CSV file.
type sheet struct {
	Format
	*builder
	separator string
	columns   []string // empty for one without a name, and ignored for one to leave out
	split     splitAmounts

	currency string // the sign that its amounts have had

	cycle     *tallyv1.LedgerCommand // the legs so far
	cycleLine int

	afterHold bool // Only a hold has the columns of a transfer, so only its rows can pass for one.
}

const ignored = "-"

// readCSV gives the builder each row's fields. start is the beginning of in. Its error names the line.
func readCSV(in *bufio.Reader, start []byte, format Format, b *builder) error {
	skipped, offset, separator, err := findHeader(start)
	if err != nil {
		return err
	}
	_, _ = in.Discard(offset) // It was peeked.
	var ahead bytes.Buffer    // what r has read, and not yet given as rows
	s, r := sheet{Format: format, builder: b, separator: string(separator)}, newCSVReader(io.TeeReader(in, &ahead), separator)
	r.ReuseRecord = true
	for {
		from := r.InputOffset()
		cells, err := r.Read()
		switch fault, isFault := errors.AsType[*csv.ParseError](err); {
		case isFault:
			return lineError(skipped+fault.StartLine, fmt.Errorf(`%w; put a cell that has a " in quotes, and double the one inside`, fault.Err))
		case errors.Is(err, io.EOF):
			b.doubt = cmp.Or(s.split.doubt(), b.doubt)
			return s.endCycle()
		case err != nil:
			return err
		}
		row, _ := r.FieldPos(0)
		if err := s.row(skipped+row, cells, ahead.Next(int(r.InputOffset()-from))); err != nil {
			return err
		}
	}
}

func isFilled(cell string) bool { return cell != "" }

func (s *sheet) header(cells []string) error {
	for _, cell := range cells {
		name := columnName(cell)
		switch {
		case slices.ContainsFunc(s.Ignore, func(other string) bool { return columnName(other) == name }):
			name = ignored
		case name == "":
		case name == "id":
			return errID
		case slices.Contains(s.columns, name):
			return fmt.Errorf("there are two columns %q", name)
		case !slices.Contains(knownColumns, name):
			return fmt.Errorf("the column %.64q is unknown; rename it, or leave it out with --ignore-column. The columns are %s", cell, strings.Join(knownColumns, ", "))
		}
		s.columns = append(s.columns, name)
	}
	return nil
}

// clean trims a row's cells, and makes them UTF-8. A spreadsheet's plain CSV is in Windows-1252, which cannot be told
// from other code pages. So that is taken only where a wrong letter changes no payment.
func (s *sheet) clean(cells []string) error {
	for i, cell := range cells {
		column := ignored
		if i < len(s.columns) {
			column = s.columns[i]
		}
		if !utf8.ValidString(cell) && (column == ignored || column == "memo" || slices.Contains(amountColumns, column)) {
			cell, _ = charmap.Windows1252.NewDecoder().String(cell) // Every byte decodes.
		}
		if !validText(cell) || strings.Contains(cell, "\x00") {
			return errEncoding
		}
		cells[i] = strings.TrimSpace(cell)
	}
	return nil
}

// row takes the cells of one row, and the text that they were read from.
func (s *sheet) row(number int, cells []string, text []byte) (err error) {
	if s.joinsRows(cells) {
		return lineError(number, errDitto)
	}
	switch err = s.clean(cells); {
	case err != nil:
	case s.columns == nil:
		err = s.header(cells)
	case !slices.ContainsFunc(cells, isFilled), s.repeatsHeader(cells):
	case len(cells) > len(s.columns):
		err = fmt.Errorf("it has %d cells and the header %d; put a cell that holds the separator in quotes", len(cells), len(s.columns))
	case s.checked:
		err = errors.New("it is below the Total row, which must be the last")
	case s.isTotal(cells):
		if err := s.endCycle(); err != nil {
			return err
		}
		err = s.match(s.cell(cells, "amount"), s.Format)
	default:
		if err := s.addRow(number, cells); err != nil {
			return err
		}
		s.watchAmount(number, cells, text)
		if !bytes.HasSuffix(text, []byte("\n")) {
			s.doubt = lineError(number, s.checkLast(cells, text))
		}
	}
	return lineError(number, err)
}

func (s *sheet) addRow(number int, cells []string) error {
	m, err := s.command(cells)
	switch {
	case err != nil:
		return lineError(number, err)
	case s.afterHold && s.cell(cells, "type") == "": // as merged cells leave it
		return lineError(number, errors.New("it has no type, and may be a hold like the row above; write hold or transfer in it"))
	}
	s.afterHold = m.GetHold() != nil
	switch {
	case strings.EqualFold(s.cell(cells, "type"), "leg"):
		return s.addLeg(number, m)
	case s.cycle != nil && s.cell(cells, "type") == "" && m.GetReference() == nil: // as merged cells leave it
		return lineError(number, fmt.Errorf("it has no type, and may be a leg of the command in line %d; write leg or transfer in it", s.cycleLine))
	}
	if err := s.endCycle(); err != nil {
		return err
	}
	return lineError(number, s.add(number, m))
}

func (s *sheet) repeatsHeader(cells []string) bool {
	return slices.EqualFunc(cells, s.columns, func(cell, column string) bool {
		return column == ignored || strings.EqualFold(strings.ReplaceAll(cell, " ", "_"), column)
	})
}

func (s *sheet) cell(cells []string, column string) string {
	if i := slices.Index(s.columns, column); i >= 0 && i < len(cells) {
		return cells[i]
	}
	return ""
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
	return lineError(s.cycleLine, s.add(s.cycleLine, cycle))
}

// rounded is what a spreadsheet makes of a long number. Different references would then look the same.
var rounded = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)

func (s *sheet) command(cells []string) (*tallyv1.LedgerCommand, error) {
	rowType := cmp.Or(strings.ToLower(s.cell(cells, "type")), "transfer")
	if !slices.Contains(rowTypes, rowType) {
		return nil, fmt.Errorf("the type %.64q is unknown; the types are %s", rowType, strings.Join(rowTypes, ", "))
	}
	m := &tallyv1.LedgerCommand{Memo: s.cell(cells, "memo")}
	fields := m.ProtoReflect().Mutable(kindOf(rowType)).Message()
	for i, cell := range cells {
		column := s.columns[i]
		field := fields.Descriptor().Fields().ByName(protoreflect.Name(column))
		switch {
		case cell == "" || column == ignored:
		case column == "":
			return nil, fmt.Errorf("%.64q is in a column that has no name", cell)
		case strings.HasSuffix(column, "reference") && rounded.MatchString(cell):
			return nil, fmt.Errorf("%s: the spreadsheet has rounded it to %s; format the column as text, and enter it again", column, cell)
		case slices.Contains(commonColumns, column):
		case field == nil:
			return nil, fmt.Errorf("a row of the type %s has no %s, and this one has %.64q there", rowType, column, cell)
		default:
			value, err := s.value(field, cell)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", column, err)
			}
			fields.Set(field, value)
		}
	}
	switch text, date := s.cell(cells, "reference"), s.cell(cells, "date"); {
	case text == "" && date == "":
	case text == "":
		return nil, errors.New("it has a date and no reference. A date belongs to a reference, and does not delay a payment; to leave it out, add --ignore-column date")
	case date == "":
		m.Reference = &tallyv1.Reference{Text: text}
	default:
		day, err := s.date(date)
		if err != nil {
			return nil, fmt.Errorf("date: %w", err)
		}
		m.Reference = &tallyv1.Reference{Text: text, Date: day}
	}
	return m, nil
}

func (s *sheet) value(field protoreflect.FieldDescriptor, cell string) (protoreflect.Value, error) {
	switch name := string(field.Name()); {
	case slices.Contains(amountColumns, name):
		sign := strings.TrimSpace(strings.Replace(cell, withoutCurrency(cell), "", 1))
		if s.currency = cmp.Or(s.currency, sign); sign != "" && sign != s.currency {
			return protoreflect.Value{}, fmt.Errorf("%.64q has another sign than the %s above, and one --decimals may not fit both; take the signs out, or split the file", cell, s.currency)
		}
		amount, err := s.amount(cell)
		return protoreflect.ValueOfInt64(amount), err
	case field.Kind() == protoreflect.Uint64Kind:
		n, err := s.whole(cell, 64)
		return protoreflect.ValueOfUint64(n), err
	case field.Kind() == protoreflect.Uint32Kind:
		n, err := s.whole(cell, 32)
		if err == nil && n == 0 && name == "count" {
			err = errNoCount
		}
		return protoreflect.ValueOfUint32(uint32(n)), err
	case field.Kind() == protoreflect.BoolKind:
		yes, err := parseBool(cell)
		return protoreflect.ValueOfBool(yes), err
	case name == "payment_date":
		day, err := s.date(cell)
		return protoreflect.ValueOfString(day), err
	}
	return protoreflect.ValueOfString(cell), nil
}
