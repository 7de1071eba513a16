package bulkfile

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"slices"

	"tally/ledger"
)

// control checks a file against its control totals.
type control struct {
	sum, amount big.Int
	checked     bool  // a Total row has matched
	doubt       error // why the file is refused unless a total matches
}

// doubt is why a row could mean something else. The zero value is none.
type doubt struct {
	err error
	// inTotal says that the other meaning has another amount, so that a total which matches rules it out.
	inTotal bool
}

// weigh refuses a doubtful row, unless a total may yet settle it.
func (c *control) weigh(row int, d doubt) error {
	if !d.inTotal {
		return lineError(row, d.err)
	}
	c.doubt = cmp.Or(c.doubt, lineError(row, d.err))
	return nil
}

// count adds what a command has in the column "amount".
func (c *control) count(command ledger.Command) {
	var amount int64
	switch command := command.(type) {
	case ledger.Legs:
		for _, leg := range command {
			c.count(leg)
		}
	case ledger.Transfer:
		amount = command.Amount
	case ledger.Open:
		amount = command.Amount
	case ledger.Hold:
		amount = command.Amount
	case ledger.Post:
		amount = command.Amount
	case ledger.Return:
		amount = command.Amount
	}
	c.sum.Add(&c.sum, c.amount.SetInt64(amount))
}

// match compares the amounts so far with a total.
func (c *control) match(text string, format Format) error {
	total, err := format.amount(text)
	if err != nil {
		return err
	}
	if c.sum.Cmp(big.NewInt(total)) != 0 {
		unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(format.decimals())), nil)
		return fmt.Errorf("the amounts add up to %s, and not to %s; a row may be missing, changed or cut off",
			new(big.Rat).SetFrac(&c.sum, unit).FloatString(format.decimals()), text)
	}
	c.checked = true
	return nil
}

// settle judges the whole file.
func (c *control) settle(format Format) error {
	if format.Total != "" {
		if err := c.match(format.Total, format); err != nil {
			return fmt.Errorf("does not match --total: %w", err)
		}
	}
	if c.doubt != nil && !c.checked {
		return orTotal(c.doubt)
	}
	return nil
}

func orTotal(doubt error) error {
	return fmt.Errorf("%w, or give the sum of the amounts with --total", doubt)
}

var totalLabel = regexp.MustCompile(`(?i)^(grand )?(totals?|sum):?$`)

// isTotal says that a row holds an amount, a word such as Total, and nothing else.
func (t *table) isTotal(cells []string) bool {
	filled := 0
	for _, cell := range cells {
		if isFilled(cell) {
			filled++
		}
	}
	return filled == 2 && t.cell(cells, "amount") != "" && slices.ContainsFunc(cells, totalLabel.MatchString)
}
