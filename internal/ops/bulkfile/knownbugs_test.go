//go:build knownbugs

package bulkfile

import (
	"testing"

	"tally/internal/testing/knownbugs"
)

func TestASplitAccountIsNotPaidBeforeAnAmountThatLooksLikeAMemo(t *testing.T) {
	for _, amount := range []string{"75 euros", "0.5 BTC", "75k", "Q75", "R75", "RM75"} {
		if _, err := parseAs(t, "from,to,amount,memo\n7000,101,500,"+amount+"\n", Format{}); err == nil {
			knownbugs.Show(t, "%s for account 101,500 pays 500 to account 101", amount)
		}
	}
}

func TestALabelWithAMarkIsNoSum(t *testing.T) {
	for _, reference := range []string{"R/1001", "R_1001", "1001-R", "P 1004"} {
		if _, err := parseAs(t, "from,to,amount,reference\n100,101,1250,"+reference+"\n", Format{}); err != nil {
			knownbugs.Show(t, "a row with the reference %s is refused: %v", reference, err)
		}
	}
}
