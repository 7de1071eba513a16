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

func TestADryRunJudgesFundsAfterLinesWhoseEffectItKnows(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--amount", "100", "--from", "1")
	for before, funds := range map[string]string{
		`{"opaque": "start of day"}`:                                    "100",
		`{"mandate": {"account": 2, "name": "ann", "limit": 5}}`:        "100",
		`{"limit": {"account": 2, "credit": 30}}`:                       "130",
		`{"open": {"account": 5, "count": 3, "amount": 10, "from": 2}}`: "70",
	} {
		s.MustFail(4, []string{"bulk", s.writePayable("pay", before+"\n"+transferLine(2, 1, 500)), "--dry-run"}, "line 2: overdraft: account 2 would have "+funds+" to spend")
	}
}

func TestTheSameCommandFinishesAFileOfPosts(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "10", "--issuing", "--asset", "EUR", "--decimals", "2")
	s.MustRun("open", "11", "--asset", "EUR")
	s.MustRun("open", "20", "--issuing", "--asset", "JPY", "--decimals", "0")
	s.MustRun("open", "21", "--asset", "JPY")
	s.MustRun("hold", "20", "21", "500", "--reference", "ORDER-3", "--for", "1h")
	s.MustRun("freeze", "11")
	send := []string{"bulk", s.write("posts.csv", "type,from,to,hold_reference,amount,reference\ntransfer,10,11,,10.00,INV-1\npost,,,ORDER-3,500,CAP-3\nTotal,,,,510.00,\n"), "--batch", "may"}
	s.MustFail(4, send, "1 booked", "1 refused")
	s.MustRun("unfreeze", "11")
	s.MustRun(send...)
	s.wantBalance(11, 1000)
	s.wantBalance(21, 500)
}
