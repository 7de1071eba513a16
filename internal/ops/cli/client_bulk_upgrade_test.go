package cli_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

// Users' machines are upgraded later than the cluster, so the second release's command sends files after the switch too.
func TestAFileThatTheLastReleaseSentIsNotPaidAgain(t *testing.T) {
	const claim = "11717580663332143615" // the account that it opens for this file
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("open", claim)
	s.MustRun("transfer", "1", "2", "7")
	path := s.write("rent", transferLine(1, 2, 7))
	for _, flag := range []string{"--json", "--new", "--again"} {
		s.want(4, "was submitted before", "bulk", path, flag)
	}
	s.want(4, "nothing", "bulk", path, "--skip-paid")
	s.wantBalance(2, 7)
	s.want(0, "1 booked", "bulk", path, "--batch", "second")
	s.wantBalance(2, 14)
}
