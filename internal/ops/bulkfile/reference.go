package bulkfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"
)

// A reference that is spelt in two ways pays its bill twice. This file refuses the spellings that programs make of one.

// ErrNoReference means that nothing would keep a line from being paid twice.
var ErrNoReference = errors.New("has no reference")

// checkSpelling allows no mark at either end, where exports put their guards against spreadsheets, and nothing that cannot be seen.
func checkSpelling(text string) error {
	first, _ := utf8.DecodeRuneInString(text)
	last, _ := utf8.DecodeLastRuneInString(text)
	numbered := first == '#' && len(text) > 1 && isDigit(rune(text[1])) // as in #1042, and not in #N/A
	if !norm.NFC.IsNormalString(text) {
		return fmt.Errorf("its reference, %+q, has accents apart from their letters, so the same bill from another program would look new; "+
			"unless it was ever sent so, save the file in Unicode's composed form, NFC", text)
	}
	if meant := misread(text); meant != "" {
		return fmt.Errorf("its reference, %q, looks like %q read in the wrong encoding, which would make a paid bill look new; "+
			"open the file as UTF-8, and have a pain.001 declare the encoding that it is saved in", text, meant)
	}
	if (isWordy(first) || numbered) && (isWordy(last) || last == ')') && !strings.ContainsFunc(text, isUnseen) && !strings.Contains(text, "  ") {
		return nil
	}
	return fmt.Errorf("its reference is %+q, and a reference begins and ends with a letter or digit, and has only visible characters and single spaces; "+
		"a spreadsheet's guard, such as ' or =\"...\", would make a paid bill look new, so take it out", text)
}

// misread gives the UTF-8 that a text would be if it had been read as Windows-1252, or nothing.
func misread(text string) string {
	if isASCII(text) {
		return ""
	} else if meant, err := charmap.Windows1252.NewEncoder().String(text); err == nil && utf8.ValidString(meant) {
		return meant
	}
	return ""
}

func isWordy(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) || unicode.IsMark(r) }

func isUnseen(r rune) bool {
	return !unicode.IsPrint(r) || r >= utf8.RuneSelf && unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector)
}

var (
	// rounded is what a spreadsheet makes of a long number. Different references would then look the same.
	rounded = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)
	// altered is what it makes of another number. A paid reference would then look new.
	altered = regexp.MustCompile(`^\d+[.,]0+$`)
)

// checkNumbers refuses references that a spreadsheet has taken for numbers.
func (t *table) checkNumbers(r *row) error {
	for i, cell := range r.cells {
		switch column := t.columns[i]; {
		case !strings.HasSuffix(column, "reference") || !strings.ContainsAny(cell, "+.,"):
		case rounded.MatchString(cell):
			return fmt.Errorf("%s: the spreadsheet has rounded it to %s; format the column as text, and enter it again", column, cell)
		case altered.MatchString(cell) && !bytes.Contains(r.text, []byte(`"`+cell+`"`)):
			return fmt.Errorf("%s: a spreadsheet may have changed it to %s; if it is right, or was ever sent so, put it in quotes, and otherwise format the column as text and enter it again", column, cell)
		}
	}
	return nil
}
