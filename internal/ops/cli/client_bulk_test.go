package cli_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/bulk"
	"tally/internal/ops/cli"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

func transferLine(from, to uint64, amount int) string {
	return fmt.Sprintf(`{"transfer": {"from": %d, "to": %d, "amount": %d}}`+"\n", from, to, amount)
}

// payments leaves account 2 with one for each pair. Any other order of its lines has an overdraft.
func payments(pairs int) string {
	var text strings.Builder
	text.WriteString(`{"open": {"account": 2}}` + "\n" + `{"open": {"account": 3}}` + "\n")
	for range pairs {
		text.WriteString(transferLine(1, 3, 1) + transferLine(3, 2, 1))
	}
	return text.String()
}

func (s session) wantBalance(account, want int) {
	s.t.Helper()
	if got := s.field("balance", "balance", fmt.Sprint(account), "--unproved"); got != fmt.Sprint(want) {
		s.t.Fatalf("account %d has %s, want %d", account, got, want)
	}
}

func TestAFileIsPaidOnceUnderItsName(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--amount", "100", "--from", "1")
	s.MustRun("open", "3")
	const header, rent = "from,to,amount,reference\n", "2,3,10,000417\n"
	send := func(rows string, flags ...string) []string {
		return append([]string{"bulk", s.write("pay.csv", header+rows), "--batch", "may"}, flags...)
	}
	s.want(2, "add --batch NAME", "bulk", s.write("pay.csv", header+rent))
	s.want(0, `"000417"`, "bulk", s.write("pay.csv", header+rent), "--dry-run")
	s.want(1, "line 3: ", send(rent+"2,three,1\n")...)
	s.want(1, "add up to 510", send(rent+"2,3,500\n", "--total", "60")...)
	s.wantBalance(3, 0)

	s.MustFail(4, send(rent+"2,3,500\n"), "overdraft", "1 booked, 0 booked before, 1 refused")
	s.want(0, "may", "batch", "list")
	s.MustFail(4, send("2,3,\"10\",417\n2,3,50\n"), "line 2 was paid", `"000417"`, `line 2 now reads [transfer 10 from 2 to 3, reference "417"]`)
	s.wantBalance(3, 10)
	s.want(0, "1 of them by an earlier run: 2 booked", send("2,3,50\n"+rent, "--total", "60")...)
	s.want(4, "all its lines are paid", send("2,3,50\n"+rent)...)
	s.want(0, "no open batch", "batch", "list")

	s.want(4, "add --repeats may", send("2,3,50\n"+rent, "--batch", "june")...)
	s.MustFail(4, send("2,3,50\n2,3,1\n", "--batch", "june"), "transfer 50 from 2 to 3", "add --repeats may")
	s.MustRun("transfer", "1", "2", "50")
	s.MustFail(4, send("2,3,50\n"+rent, "--batch", "june", "--again"), "add --repeats may", "--again no longer waives")
	s.MustFail(4, send("2,3,50\n"+rent, "--batch", "june", "--repeats", "may"), "1 booked, 1 booked before", "not paid again")
	s.wantBalance(3, 110)

	s.want(4, "no_account", send("2,9,1\n", "--batch", "july")...)
	s.want(2, "cancel", "batch", "cancel", "july")
	s.MustRun("batch", "close", "july")
	s.want(0, "no open batch", "batch", "list")
	s.want(4, "no_batch", "batch", "close", "august")
}

func TestALineWithAReferenceDoesNotRepeatAPaymentByHand(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "5")
	s.MustRun("mandate", "1", "house", "100")
	path := s.write("pay", "from,to,amount,reference\n1,5,7,R\n")
	for _, user := range []string{"admin", "house"} { // The house may read neither account.
		s.MustRun("transfer", "1", "5", "7", "--connection", s.UserDir(user))
		s.want(4, "may repeat other payments", "bulk", path, "--batch", "may", "--connection", s.UserDir(user))
	}
	s.wantBalance(5, 14)
}

func TestAReferenceByHandNeedsNoDate(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "5")
	s.MustRun("transfer", "1", "5", "7", "--reference", "R")
	s.want(0, "before, as entry", "transfer", "1", "5", "7", "--reference", "R")
	s.want(0, "0 booked, 1 booked before", "bulk", s.write("pay", "from,to,amount,reference\n1,5,7,R\n"), "--batch", "may")
	s.want(2, "--reference", "transfer", "1", "5", "7", "--date", "2027-01-05")
	s.wantBalance(5, 7)
	hold := []string{"hold", "1", "5", "7", "--for", "1h", "--reference", "H"}
	s.MustRun(hold...)
	s.MustRun("void", "H")
	s.want(0, "that hold may have ended", hold...)
	s.want(2, "negative", "balance", "5", "--max-staleness=-1s")
}

func TestARunThatReachesABoundSaysWhich(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("bounds", "undated=128", "open_lines=640")
	var rows strings.Builder
	for i := range 65 {
		fmt.Fprintf(&rows, "1,2,1,R%d\n", i)
	}
	s.MustFail(4, []string{"bulk", s.write("pay.csv", "from,to,amount,reference\n"+rows.String()), "--batch", "may"}, "64 booked", "references without a date")
	s.want(4, "open_lines", "bulk", s.write("long", strings.Repeat(transferLine(1, 2, 2), 1000)), "--batch", "june")
}

func TestARunThatCannotReportIsNotRepeated(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	send := []string{"bulk", s.write("pay", payments(2)+`{"opaque": "note"}`), "--batch", "may", "--connection", s.UserDir("admin"), "--timeout", "1m"}
	if code := cli.Main(s.Context(), send, nil, fullDisk{}, io.Discard); code != 8 {
		t.Errorf("exit code %d", code)
	}
	s.want(4, "7 of them by an earlier run: 7 booked", send...)
	s.wantBalance(2, 2)
}

func TestDebitsThatAreRefusedForTheirPayeesTravelTogetherOnASmallFloat(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--amount", "1", "--from", "1")
	var summary bulk.Summary
	out := s.Run("bulk", s.write("pay", strings.Repeat(transferLine(2, 7, 1), 2000)), "--batch", "may", "--json")
	if err := json.Unmarshal([]byte(out.Stdout), &summary); err != nil || out.Code != 4 || len(summary.Refused) != 2000 {
		t.Fatalf("%v: %.300v", err, out)
	}
	// To wait for the funds, a sender would read them behind a barrier, which is an entry, for each line.
	if between := summary.Refused[1999].Index - summary.Refused[0].Index; between > 3000 {
		t.Errorf("2,000 lines are spread over %d entries", between)
	}
}

func TestFilesOfTheLastReleaseAreNotPaidAgain(t *testing.T) {
	program := testprogram.Release(t, testprogram.Release3)
	s := startSession(t, testcluster.Options{ThirdRules: true})
	s.MustRun("open", "2", "--count", "5")
	old := func(args ...string) *exec.Cmd {
		return exec.CommandContext(s.Context(), program, append(args, "--connection", s.UserDir("admin"), "--timeout", "1m")...)
	}
	nameless, named := s.write("nameless", transferLine(1, 3, 1)+`{"opaque": "note", "memo": "café"}`), s.write("named", "from,to,amount,memo\n1,4,2,rent\n")
	notes, long := `{"opaque": "only a note"}`, s.write("long", strings.Repeat(transferLine(1, 2, 1), 100_000))
	s.want(1, "previous release", "bulk", nameless, "--batch", "may")
	for _, args := range [][]string{{nameless}, {named, "--batch", "january"}, {s.write("notes", notes)}} {
		if out, err := old(append([]string{"bulk"}, args...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	s.MustRun("transfer", "1", "6", "777")
	s.killDuring(old("bulk", long, "--batch", "long"))
	s.MustRun("upgrade", "finish")
	paid := logtest.Must(strconv.Atoi(s.field("balance", "balance", "2")))
	if paid == 0 || paid == 100_000 {
		t.Fatalf("the sender was not killed in the middle of its file: %d lines are paid", paid)
	}

	for _, path := range []string{nameless, named, s.write("notes elsewhere", notes), long} {
		s.MustFail(4, []string{"bulk", path, "--batch", "may"}, "by an earlier release", "add --waive-before")
	}
	s.want(4, "None of its lines is left", "bulk", named, "--batch", "january")
	s.want(4, "may repeat other payments", "bulk", s.write("grown", transferLine(1, 5, 1)+transferLine(1, 3, 1)), "--batch", "may")
	s.want(4, "may repeat other payments", "bulk", s.write("by hand", transferLine(1, 5, 1)+transferLine(1, 6, 777)), "--batch", "may")
	if err := old("bulk", long, "--batch", "long").Run(); err == nil {
		t.Error("the last release goes on with its file")
	}
	s.want(4, fmt.Sprintf("from line %d on", paid+1), "bulk", long, "--batch", "long")
	now := s.field("index", "transfer", "1", "6", "1")
	s.want(0, "0 refused", "bulk", s.write("rest", strings.Repeat(transferLine(1, 2, 1), 100_000-paid)), "--batch", "rest", "--waive-before", now)
	s.want(4, "by an earlier release", "bulk", long, "--batch", "lnog", "--repeats", "rest")
	s.want(0, "1 booked", "bulk", named, "--batch", "february", "--waive-before", now)
	for account, want := range map[int]int{2: 100_000, 3: 1, 4: 4, 5: 0, 6: 778} {
		s.wantBalance(account, want)
	}
}

func TestNoEarlierReleaseSendsAgainWhatABatchHasPaid(t *testing.T) {
	first, last := testprogram.Release(t, testprogram.Release1), testprogram.Release(t, testprogram.Release3)
	s := startSession(t, testcluster.Options{ThirdRules: true})
	s.MustRun("upgrade", "finish")
	s.MustRun("open", "2")
	plain := s.write("plain", transferLine(1, 2, 5))
	s.MustRun("bulk", plain, "--batch", "may")
	for program, path := range map[string]string{first: plain, last: s.write("ids.csv", fmt.Sprintf("from,to,amount,id\n1,2,5,%v\n", client.NewID()))} {
		out, err := exec.CommandContext(s.Context(), program, "bulk", path, "--connection", s.UserDir("admin"), "--timeout", "1m").CombinedOutput()
		if err == nil || !strings.Contains(string(out), "named batches") {
			t.Errorf("%s: %v: %s", path, err, out)
		}
	}
	s.wantBalance(2, 5)
}

// dated gives a time that is later for each n.
func dated(n int) string {
	return time.Date(2025, 12, 21, 0, 0, n, 0, time.UTC).Format(time.RFC3339)
}

// forgetLines pushes all else out of a table of 64 references. Its own are dated from n on.
func (s session) forgetLines(n int) {
	var text strings.Builder
	for i := n; i < n+65; i++ {
		fmt.Fprintf(&text, `{"opaque": "", "reference": {"text": "flood %d", "date": %q}}`+"\n", i, dated(i))
	}
	s.want(0, "65 booked", "bulk", s.write("flood", text.String()), "--batch", fmt.Sprint("flood-", n))
}

func TestAForgottenReferenceIsUnknownThoughItsTextIsUsedAgain(t *testing.T) {
	s := startSession(t, testcluster.Options{FourthRules: true}) // Later versions book no text twice.
	s.MustRun("open", "2")
	s.MustRun("bounds", "references=64")
	pay := func(n int) []string {
		return []string{"transfer", "1", "2", "5", "--reference", "INV-1", "--date", dated(n)}
	}
	s.MustRun(pay(0)...)
	s.forgetLines(1)
	s.MustRun(pay(100)...)
	s.MustRun("upgrade", "finish")
	s.want(5, "cannot know", "find", "reference", "INV-1", "--date", dated(0))
	s.want(5, "too_old", pay(0)...)
	s.want(4, "under another date", "find", "reference", "INV-1", "--date", dated(101))
	s.want(4, "reference_reused", pay(101)...)
	s.MustRun("find", "reference", "INV-1")
	s.forgetLines(200)
	s.want(5, "too_old", pay(300)...)
	s.want(5, "was used before", "find", "reference", "INV-1", "--date", dated(300))
	s.wantBalance(2, 10)
}

func TestTheBoundOnReferencesNeverForgetsSilently(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "5")
	pay := []string{"transfer", "1", "5", "1", "--reference", "FIRST", "--date", "2025-12-21"}
	index := s.field("index", pay...)
	if found := s.field("index", "find", "reference", "FIRST"); found != index {
		t.Errorf("entry %s booked the reference, and %s is found", index, found)
	}
	s.want(4, "not booked", "find", "reference", "SECOND")
	s.MustRun("bounds", "references=128")
	for n := 0; n < 400; n += 100 {
		s.forgetLines(n)
	}
	s.AwaitAlarm("a", "references_cut_short")
	s.want(5, "too_old", pay...)
	s.want(5, "0 refused, 1 unknown", "bulk", s.write("first", "from,to,amount,reference,date\n1,5,1,FIRST,2025-12-21\n"), "--batch", "first")
	s.want(5, "cannot know", "find", "reference", "FIRST", "--date", "2025-12-21")
	s.want(4, "not booked", "find", "reference", "SECOND", "--date", "2025-12-22")
	s.want(0, "1 booked", "bulk", s.write("next", transferLine(1, 5, 9)), "--batch", "next")
	s.MustRun("bounds", "references=100000")
	s.AwaitCleared("references_cut_short")
	s.wantBalance(5, 10)
}

func TestAFileOfLegsMustEndItsLastLineOrHaveATotal(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--count", "2")
	const rows = "from,to,amount\n1,2,1.00\n1,3,2.00"
	s.want(1, "further legs", "legs", s.write("cut.csv", rows), "--decimals", "2")
	s.MustRun("legs", s.write("summed.csv", rows), "--decimals", "2", "--total", "3.00")
	s.MustRun("legs", s.write("ended.csv", rows+"\n"), "--decimals", "2")
	if got := s.field("balance", "balance", "2"); got != "200" {
		t.Errorf("two cycles paid %s", got)
	}
}

func TestABatchThatWasJustClosedIsSentAgain(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	send := []string{"bulk", s.write("pay.csv", "from,to,amount\n1,2,5\n"), "--batch", "may"}
	for range 5 {
		s.want(4, "the ledger refused 1", send...)
		s.MustRun("batch", "close", "may")
	}
	s.MustRun("open", "2")
	s.want(0, "1 booked", send...)
}
