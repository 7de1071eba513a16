package cli_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/testcluster"
)

func startUnswitched(t *testing.T) session {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Unswitched: true})
	return session{c, t, t.TempDir()}
}

func TestAccountsFilesAndStatementsCrossTheSwitch(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	s.want(1, "previous release", "bulk", s.writePayable("old", payments(20)), "--batch", "old")
	s.MustRun("open", "2", "--amount", "20", "--from", "1")
	before := s.field("index", "transfer", "1", "2", "100")
	s.want(4, "upgrade finish", "transfer", "1", "2", "1", "--reference", "R", "--date", "2025-01-01")
	s.MustRun("prove", "result", before)
	s.want(3, "upgrade finish", "balance", "2")
	s.want(0, "Not proved", "balance", "2", "--unproved")
	s.want(3, "upgrade finish", "statement", "2")
	s.want(1, "upgrade finish", "statement", "2", "--since", "2025-01-01")
	for _, find := range [][]string{{"reference", "R"}, {"hold", "1", "--by-index"}, {"mandate", "2", "bob"}} {
		s.want(3, "still under rules 1", append([]string{"find"}, find...)...)
	}

	s.MustRun("upgrade", "finish")
	s.want(0, "Proved", "balance", "2")
	s.want(0, "balance of 120", "balance", "2", "--before", s.next(before))
	after := s.field("index", "transfer", "1", "2", "1", "--reference", "R", "--date", "2025-01-01")
	for since, want := range map[string]string{"0": "0, that leaves 121", before: "20, that leaves 121", after: "120, that leaves 121"} {
		path := filepath.Join(s.dir, since+".json")
		s.MustRun("statement", "2", "--since", since, "--output", path)
		s.want(0, "opening balance of "+want, "verify", path)
	}
	s.want(0, "balance of 20", "balance", "2", "--before", before)
	s.want(1, "no time of their own", "statement", "2", "--since", "2025-01-01")
	s.want(0, "balance of 121", "balance", "2", "--before", time.Now().Add(time.Second).Format(time.RFC3339))

	s.want(0, "1 booked", "bulk", s.writePayable("monthly", transferLine(1, 2, 5)), "--batch", "may")
}

func TestAStatementOfTheLastReleaseStillVerifies(t *testing.T) {
	s := session{testcluster.New(t, testcluster.Options{}), t, t.TempDir()}
	const statement, genesis = "testdata/v1-statement.json", "testdata/v1-genesis.json"
	s.want(0, "that leaves 25", "verify", statement, "--genesis", genesis)
	edited := strings.Replace(s.read(statement), `"closing_balance": 25`, `"closing_balance": 26`, 1)
	s.want(6, "does not verify", "verify", s.write("edited", edited), "--genesis", genesis)
}

func TestAnotherMachineGetsNoLedgerCommand(t *testing.T) {
	t.Parallel()
	s := session{testcluster.New(t, testcluster.Options{Machine: "registry"}), t, t.TempDir()}
	s.want(1, "not the ledger", "transfer", "1", "2", "5")
	s.want(1, "not the ledger", "balance", "1")
	s.want(1, "batches are the ledger's", "bulk", s.writePayable("pay", transferLine(1, 2, 5)), "--batch", "may")
}
