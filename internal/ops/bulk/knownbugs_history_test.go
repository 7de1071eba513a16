//go:build knownbugs

package bulk_test

import (
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestARetryOfManyLegsToManyPayeesReadsEachCommandOnce(t *testing.T) {
	c, retry, bytes := refuseACycle(t, func(leg int) int { return 100 + (leg+1)%cycleLegs })
	if logtest.Must(retry.Run(c.Context())); bytes.Load() > fewBytes {
		knownbugs.Show(t, "it read %d bytes", bytes.Load())
	}
}

// Once those lines are pruned, each is a request to the archive.
func TestARetryOfOneLineDoesNotReadItsWholeFileBack(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	text := "from,to,amount\n" + strings.Repeat("1,2,1\n", 20_000) + "1,3,1\n"
	logtest.Must(jobOf(t, c.Client("admin"), text).Run(c.Context()))
	c.MustRun("open", "3")
	retry, bytes := countedRetry(t, c, text)
	if logtest.Must(retry.Run(c.Context())); bytes.Load() > fewBytes {
		knownbugs.Show(t, "it read %d bytes", bytes.Load())
	}
}
