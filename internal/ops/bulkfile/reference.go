package bulkfile

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
)

var (
	// rounded is what a spreadsheet makes of a long number. Different references would then look the same.
	rounded = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)
	// altered is what it makes of another number, or of a formula that fails. A paid reference would then look new.
	altered = regexp.MustCompile(`^(\d+[.,]0+|'\d+|#N/A|#(REF|VALUE|NUM|NULL|DIV/0)!|#NAME\?)$`)
)

func (t *table) checkReferences(r *row) error {
	for i, cell := range r.cells {
		switch column := t.columns[i]; {
		case !strings.HasSuffix(column, "reference") || !strings.ContainsAny(cell, "+.,'#"):
		case rounded.MatchString(cell):
			return fmt.Errorf("%s: the spreadsheet has rounded it to %s; format the column as text, and enter it again", column, cell)
		case altered.MatchString(cell) && !bytes.Contains(r.text, []byte(`"`+cell+`"`)):
			return fmt.Errorf("%s: a spreadsheet may have changed it to %s; if it is right, or was ever sent so, put it in quotes, and otherwise format the column as text and enter it again", column, cell)
		}
	}
	return nil
}
