//go:build knownbugs

package voter_test

import (
	"errors"
	"strings"
	"testing"

	"tally/internal/ops/operator"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestAnOldHostTakesNoSeatFromAHolderThatRestarts(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	restartBesideTheOldHost(t, c, "voter_unproven")
	old := c.Voters[2]
	c.Await(func() error {
		if c.Operator.Probe(t.Context(), old.Address, operator.Ready) == nil {
			knownbugs.Show(t, "the old host votes in seat c, which the log lists at another address")
			return nil
		}
		if strings.Contains(old.Log(), "code=voter_displaced") {
			return nil
		}
		return errors.New("the old host neither votes nor stands back")
	})
}
