//go:build knownbugs

package bulk

import (
	"strings"
	"testing"

	"tally/internal/testing/knownbugs"
)

func TestAFileThatIsCutInsideItsLastColumnIsRefused(t *testing.T) {
	const whole = "from,to,amount\n100,101,1234\n"
	if _, err := parseFile(t, strings.TrimSuffix(whole, "34\n")); err == nil {
		knownbugs.Show(t, "it would pay 12 for 1234")
	}
}
