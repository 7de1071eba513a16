package cli_test

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
)

func TestAnIssueIsApprovedAndEveryRecordShowsBothNames(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"alice", "carol"}})
	as := func(user string, args ...string) []string { return append(args, "--connection", s.UserDir(user)) }
	waits := func(args ...string) (entry string) {
		return regexp.MustCompile(`index +(\d+)`).FindStringSubmatch(s.want(10, "tally approve", args...))[1]
	}
	s.MustRun("open", "2", "--owner", "alice")
	branch := s.AddBranch("branch", s.UserDir("alice"))
	branch.Start()
	s.want(4, "unknown_owner", "approver", "1", "carl", "--over", "0")
	s.want(2, "--over", "approver", "1", "carol")
	s.MustRun("approver", "1", "carol", "--over", "0")
	s.want(0, "waits up to 24h0m0s for carol", "approver", "1")
	s.want(4, "needs a reference", "transfer", "1", "2", "50")

	issue := []string{"transfer", "1", "2", "50", "--reference", "ISSUE-1", "--memo", "first issue"}
	entry, receipt := waits(issue...), filepath.Join(s.dir, "approval.json")
	s.want(10, "waits in entry "+entry, "find", "reference", "ISSUE-1")
	s.want(4, "is not booked", as("alice", "find", "reference", "ISSUE-1")...)
	s.want(0, "first issue", as("carol", "approvals")...)
	s.want(0, "Nothing waits", as("alice", "approvals")...)
	s.want(4, "does not wait for your approval", as("alice", "approve", entry)...)
	s.want(4, "denied", "approve", entry)
	approve := as("carol", "approve", entry, "--receipt", receipt, "--id", client.NewID().String())
	if once, twice := s.field("index", approve...), s.field("index", approve...); once != twice {
		t.Errorf("two tries under one id are the entries %s and %s", once, twice)
	}
	s.want(4, "does not wait", as("carol", "approve", entry)...)
	s.want(0, "duplicate", issue...)
	s.want(0, "carol", "find", "reference", "ISSUE-1")
	s.wantBalance(2, 50)

	both := "approve what admin sent in entry " + entry
	statement := filepath.Join(s.dir, "statement.json")
	s.MustRun(as("alice", "statement", "2", "--output", statement)...)
	s.want(0, "leaves 50", "verify", statement)
	for _, args := range [][]string{{"verify", receipt}, as("alice", "statement", "2"), as("alice", "statement", "2", "--branch", branch.Address, "--timeout", "2m")} {
		if out := s.want(0, both, args...); !strings.Contains(out, "carol") || !strings.Contains(out, "first issue") {
			t.Errorf("%s lacks the approver or the memo:\n%s", args, out)
		}
	}
	s.MustRun(as("alice", "return", "2", "ISSUE-1", "5", "--submitter", "admin")...)

	s.want(4, "needs_approval", "approver", "1", "--remove")
	s.MustRun(as("carol", "reject", waits("approver", "1", "--remove", "--reference", "RULE-2"))...)
	s.want(4, "is not booked", "find", "reference", "RULE-2")
	s.MustRun(as("carol", "approve", waits("approver", "1", "--remove", "--reference", "RULE-3"))...)
	s.MustRun("transfer", "1", "2", "1")
	s.wantBalance(2, 46)
}

func TestALineThatWasApprovedIsNotListedAsUnpaid(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"carol"}})
	s.MustRun("open", "2")
	s.MustRun("approver", "1", "carol", "--over", "10")
	file := s.writePayable("pay", transferLine(1, 2, 111)+transferLine(1, 2, 5)+transferLine(1, 2, 222))
	entries := regexp.MustCompile(`(\d+) +waiting`).FindAllStringSubmatch(s.want(4, "waiting", "bulk", file, "--batch", "may"), -1)
	s.MustRun("approve", entries[0][1], "--connection", s.UserDir("carol"))
	if rest := s.MustRun("batch", "unpaid", file, "--batch", "may"); !strings.Contains(rest, `{"total": 222}`) {
		t.Errorf("only the third line is unpaid, and it lists:\n%s", rest)
	}
	s.MustRun("approve", entries[1][1], "--connection", s.UserDir("carol"))
	s.MustFail(4, []string{"batch", "unpaid", file, "--batch", "may"}, "has paid all its lines")
}

func TestEveryCommandSaysHowAPaymentStandsNow(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"carol"}})
	carol := func(args ...string) { s.MustRun(append(args, "--connection", s.UserDir("carol"))...) }
	waits := func(args ...string) (entry string) {
		return regexp.MustCompile(`waits in entry (\d+)`).FindStringSubmatch(s.Run(args...).Stderr)[1]
	}
	pay := func(reference, amount string, flags ...string) []string {
		return append([]string{"transfer", "1", "2", amount, "--reference", reference}, flags...)
	}
	s.MustRun("open", "2")
	s.MustRun("approver", "1", "carol", "--over", "10")

	for reference, flags := range map[string][]string{"with an id": {"--id", client.NewID().String()}, "without": nil} {
		receipt := filepath.Join(s.dir, reference)
		send := pay(reference, "50", append(flags, "--receipt", receipt)...)
		entry := waits(send...)
		s.want(10, "waits in entry "+entry, send...)
		if out := s.Run(pay(reference, "60")...); out.Code != 4 || !strings.Contains(out.Stderr, "tally reject "+entry) || strings.Contains(out.Stderr, "was booked") {
			t.Errorf("another amount, while the first only waits: %+v", out)
		}
		carol("approve", entry)
		s.want(10, "does not show whether it has been approved", "verify", receipt)
		for range 2 {
			s.MustRun(send...)
			s.MustRun("verify", receipt)
		}
		if flags != nil {
			s.want(0, "approve what admin sent", "lookup", flags[1])
		}
		s.want(4, "was booked", pay(reference, "60")...)
	}
	s.wantBalance(2, 100)

	id := client.NewID().String()
	carol("reject", waits(pay("rejected", "50", "--id", id)...))
	s.want(4, "was rejected", pay("rejected", "50", "--id", id)...)
	s.want(4, "was rejected", "lookup", id)

	id = client.NewID().String()
	refusal := regexp.MustCompile(`--after (\d+)`).FindStringSubmatch(s.Run("transfer", "1", "3", "5", "--reference", "refused", "--id", id).Stderr)[1]
	s.MustRun("open", "3")
	s.MustRun("transfer", "1", "3", "5", "--reference", "refused", "--after", refusal)
	s.want(4, "A later try has paid it", "lookup", id)
}
