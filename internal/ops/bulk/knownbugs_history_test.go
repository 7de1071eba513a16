//go:build knownbugs

package bulk_test

import (
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestARetryOfManyLegsToManyPayeesReadsEachCommandOnce(t *testing.T) {
	c, retry, bytes := refuseACycle(t, func(leg int) int { return 100 + (leg+1)%cycleLegs })
	if logtest.Must(retry.Run(c.Context())); bytes.Load() > fewBytes {
		knownbugs.Show(t, "it read %d bytes", bytes.Load())
	}
}
