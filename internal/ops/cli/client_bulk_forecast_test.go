package cli_test

import (
	"strings"
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestADryRunNamesTheLinesThatARunThenRefuses(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"ann"}})
	s.MustRun("open", "2", "--owner", "ann", "--amount", "100", "--from", "1")
	s.MustRun("open", "3") // Ann may not read it.
	s.MustRun("open", "4", "--owner", "ann")
	s.MustRun("freeze", "4")
	file := s.writePayable("pay", transferLine(2, 3, 60)+transferLine(2, 77, 1)+transferLine(2, 3, 41)+transferLine(2, 4, 1)+
		`{"open": {"account": 5}}`+"\n"+transferLine(2, 5, 40)+transferLine(5, 3, 40))
	send := []string{"bulk", file, "--batch", "may", "--connection", s.UserDir("ann")}
	wantProblems := func(funds string) {
		t.Helper()
		s.MustFail(4, append(send, "--dry-run"), "refuse 3 of the 7 lines", "line 2: no_account: account 77",
			"line 3: overdraft: account 2 would have "+funds+" to spend", "line 4: frozen: account 4")
	}
	wantProblems("40")
	s.wantBalance(2, 100)
	s.MustFail(4, send, "4 booked", "3 refused")
	wantProblems("0") // The lines that are paid now do not count again.

	s.MustRun("open", "77")
	s.MustRun("unfreeze", "4")
	s.MustRun("transfer", "1", "2", "43")
	if out := s.MustRun(append(send, "--dry-run")...); strings.Count(out, "\n") != 7 {
		t.Errorf("it prints:\n%s", out)
	}
	s.MustRun(send...)
	s.MustFail(9, send, "all its lines are paid")
}

func TestADryRunDoesNotCountOnFundsThatAPaidLineBroughtAndThatAreSpent(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	send := []string{"bulk", s.writePayable("pay", transferLine(1, 2, 50)+transferLine(2, 3, 50)), "--batch", "may"}
	s.MustFail(4, send, "1 booked", "1 refused")
	s.MustRun("open", "3")
	s.MustRun("transfer", "2", "1", "1")
	s.MustFail(4, append(send, "--dry-run"), "line 2: overdraft: account 2 would have 49 to spend")
}
