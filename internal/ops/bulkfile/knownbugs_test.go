//go:build knownbugs

package bulkfile

import (
	"testing"

	"tally/internal/testing/knownbugs"
)

func TestAnAccountThatItsCommaHasSplitIsNeverPaid(t *testing.T) {
	if _, err := parseFile(t, "amount,from,to,reference\n7000,1000,101,500\n"); err == nil {
		knownbugs.Show(t, "account 101 is paid, where 101,500 may be meant")
	}
}
