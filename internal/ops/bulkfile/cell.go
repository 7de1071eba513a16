package bulkfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tally/internal/api/ledgerfields"
)

// reading is one way to understand a number.
type reading struct{ whole, fraction string }

func (r reading) String() string { return strings.TrimSuffix(r.whole+"."+r.fraction, ".") }

// numberForms are the numbers with each decimal mark. Their groups may be of two, as in India.
var numberForms = map[string]*regexp.Regexp{
	".": regexp.MustCompile(`^\+?(\d*|[1-9]\d{0,2}(?:[,'’\p{Zs}]\d{2,3})*[,'’\p{Zs}]\d{3})(?:\.(\d+))?$`),
	",": regexp.MustCompile(`^\+?(\d*|[1-9]\d{0,2}(?:[.'’\p{Zs}]\d{2,3})*[.'’\p{Zs}]\d{3})(?:,(\d+))?$`),
}

func isDigit(r rune) bool { return r >= '0' && r <= '9' }

func notDigit(r rune) bool { return !isDigit(r) }

func isDigits(text string) bool { return text != "" && !strings.ContainsFunc(text, notDigit) }

func (f Format) readings(text string) (found []reading) {
	if isDigits(text) {
		return []reading{{whole: text}}
	}
	// Most amounts are like 12.50, which the patterns take ten times as long to read.
	if at := strings.IndexAny(text, ".,"); at > 0 && isDigits(text[:at]) && isDigits(text[at+1:]) && len(text)-at != 4 && (f.DecimalMark == "" || f.DecimalMark[0] == text[at]) {
		return []reading{{text[:at], text[at+1:]}}
	}
	for _, mark := range []string{".", ","} {
		parts := numberForms[mark].FindStringSubmatch(text)
		if parts == nil || parts[1]+parts[2] == "" || f.DecimalMark != "" && f.DecimalMark != mark {
			continue
		}
		if r := (reading{cmp.Or(strings.Join(strings.FieldsFunc(parts[1], notDigit), ""), "0"), parts[2]}); !slices.Contains(found, r) {
			found = append(found, r)
		}
	}
	return found
}

var scientific = regexp.MustCompile(`^(\d)(?:[.,](\d+))?[Ee]\+(\d\d?)$`)

// amountReadings also takes a spreadsheet's 1.2345E+03. If that was rounded, the control total shows it.
func (f Format) amountReadings(text string) []reading {
	if found := f.readings(text); found != nil {
		return found
	}
	parts := scientific.FindStringSubmatch(text)
	if parts == nil {
		return nil
	}
	shift, _ := strconv.Atoi(parts[3])
	digits := parts[2] + strings.Repeat("0", max(0, shift-len(parts[2])))
	return []reading{{parts[1] + digits[:shift], digits[shift:]}}
}

func onlyReading(cell string, found []reading) (reading, error) {
	switch {
	case len(found) == 1:
		return found[0], nil
	case len(found) > 1:
		return reading{}, fmt.Errorf("%q could be %v or %v; say which sign is the decimal one with --decimal-mark", cell, found[0], found[1])
	case strings.Contains(strings.ToUpper(cell), "E+"):
		return reading{}, fmt.Errorf("the spreadsheet may have rounded %.64q; format the column so that it shows every digit", cell)
	}
	return reading{}, fmt.Errorf("%.64q is not a plain number of 0 or more", cell)
}

// whole reads an account's number or a count.
func (f Format) whole(cell string, bits int) (uint64, error) {
	r, err := onlyReading(cell, slices.DeleteFunc(f.readings(cell), func(r reading) bool { return strings.Trim(r.fraction, "0") != "" }))
	if err != nil {
		return 0, err
	}
	n, err := strconv.ParseUint(r.whole, 10, bits)
	if err != nil {
		return 0, fmt.Errorf("%.64q is too large", cell)
	}
	return n, nil
}

// in gives a number in the unit of its last decimal place.
func (r reading) in(decimals int) (int64, error) {
	fraction := strings.TrimRight(r.fraction, "0")
	if len(fraction) > decimals {
		return 0, fmt.Errorf("has more than %d decimal places, and no amount is rounded", decimals)
	}
	amount, err := strconv.ParseInt(r.whole+fraction+strings.Repeat("0", decimals-len(fraction)), 10, 64)
	if err != nil {
		return 0, errors.New("is too large")
	}
	return amount, nil
}

func parseBool(cell string) (bool, error) {
	switch strings.ToLower(cell) {
	case "true", "yes", "1":
		return true, nil
	case "false", "no", "0":
		return false, nil
	}
	return false, fmt.Errorf("write true or false, not %.64q", cell)
}

// dayLayouts are the ways that spreadsheets write a day, by the order that each takes.
var dayLayouts = map[string][]string{
	"": {
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2-Jan-2006", "2-Jan-06",
		"2 Jan 2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006",
	},
	"dmy": {"2/1/2006", "2/1/06", "2-1-2006"},
	"mdy": {"1/2/2006", "1/2/06", "1-2-2006"},
}

// With dots the day comes first, unless the user says otherwise.
var dottedLayouts = map[string][]string{"dmy": {"2.1.2006", "2.1.06"}, "mdy": {"1.2.2006", "1.2.06"}}

// yearFirst is never taken, but it makes a year of two digits ambiguous.
var yearFirst = []string{"06/1/2", "06.1.2"}

// A time with no zone is in UTC, so that it is the same wherever the file is sent from.
var timeLayouts = []string{"", " 15:04", " 15:04:05", "T15:04:05", "T15:04", " 15:04:05Z07:00", " 3:04 PM", " 3:04:05 PM"}

// date gives a date as the ledger's fields have it.
func (f Format) date(cell string) (string, error) {
	if _, err := ledgerfields.ParseDate(cell); err == nil {
		return cell, nil
	}
	if date, parsed := parseAny(dayLayouts[""], cell); parsed {
		return date, nil
	}
	var found []string
	try := func(layouts []string) {
		if date, parsed := parseAny(layouts, cell); parsed && !slices.Contains(found, date) {
			found = append(found, date)
		}
	}
	try(dottedLayouts[cmp.Or(f.DateOrder, "dmy")])
	try(dayLayouts[cmp.Or(f.DateOrder, "dmy")])
	if f.DateOrder == "" {
		if try(dayLayouts["mdy"]); found != nil {
			try(yearFirst)
		}
	}
	switch len(found) {
	case 0:
		return "", fmt.Errorf("%.64q is not a date; format the column as 2027-01-05", cell)
	case 1:
		return found[0], nil
	}
	return "", fmt.Errorf("%q could be %s or %s; add --date-order dmy or --date-order mdy, or format the column as 2027-01-05", cell, found[0], found[1])
}

func parseAny(days []string, cell string) (string, bool) {
	for _, clock := range timeLayouts {
		for _, day := range days {
			if date, err := time.Parse(day+clock, cell); err == nil {
				return ledgerfields.FormatDate(date), true
			}
		}
		if !strings.Contains(cell, ":") {
			break
		}
	}
	return "", false
}
