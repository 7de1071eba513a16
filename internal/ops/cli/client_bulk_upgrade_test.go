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

func TestALineThatVersion2BookedAfterAnEqualRefusalOverlaps(t *testing.T) {
	s := startSession(t, testcluster.Options{SecondRules: true})
	s.MustRun("open", "2")
	pay := transferLine(2, 1, 60)
	s.want(4, "2 booked, 0 booked before, 1 refused", "bulk", s.write("pay", pay+transferLine(1, 2, 200)+pay))
	mended := s.write("pay", transferLine(2, 1, 6)+pay)
	s.want(4, "transfer 60 from 2 to 1", "bulk", mended)
	s.MustRun("upgrade", "finish")
	s.want(4, "transfer 60 from 2 to 1", "bulk", mended)
	s.wantBalance(2, 140)
}
