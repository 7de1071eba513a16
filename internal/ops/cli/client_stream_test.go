package cli_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestAStreamWhoseNodeIsDownSaysWhereToCarryOn(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		s := startSession(t, testcluster.Options{})
		s.Voters[0].Kill()
		for _, stream := range [][]string{{"tail"}, {"follow", "1"}} {
			s.want(3, "carry on with --from 2", append(stream, "--from", "2", "--node", s.Voters[0].Address, "--timeout", "1s")...)
		}
	})
}
