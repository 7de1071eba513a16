package cli_test

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"os/exec"
	"path/filepath"
	"regexp"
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
	"tally/ledger"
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

var amountField = regexp.MustCompile(`"amount": (\d+)`)

// payable gives JSON Lines their total, and each line that has none a reference which follows from the text.
func payable(text string) string {
	var out strings.Builder
	name, number, total := crc32.ChecksumIEEE([]byte(text)), 0, 0
	for line := range strings.Lines(text) {
		if amount := amountField.FindStringSubmatch(line); amount != nil {
			total += logtest.Must(strconv.Atoi(amount[1]))
		}
		if line, number = strings.TrimSpace(line), number+1; !strings.Contains(line, `"reference"`) {
			line = fmt.Sprintf(`%s, "reference": {"text": "%x-%d"}}`, strings.TrimSuffix(line, "}"), name, number)
		}
		fmt.Fprintln(&out, line)
	}
	return fmt.Sprintf(`%s{"total": %d}`+"\n", &out, total)
}

func (s session) writePayable(name, text string) string { return s.write(name, payable(text)) }

func (s session) wantBalance(account, want int) {
	s.t.Helper()
	if got := s.field("balance", "balance", fmt.Sprint(account), "--unproved"); got != fmt.Sprint(want) {
		s.t.Fatalf("account %d has %s, want %d", account, got, want)
	}
}

func TestAFileIsPaidOnceAndCorrectedUnderANewName(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--amount", "100", "--from", "1")
	s.MustRun("open", "3")
	const header, rent = "from,to,amount,reference\n", "2,3,10,000417\n"
	send := func(batch, rows, total string) []string {
		return []string{"bulk", s.write("pay.csv", header+rows), "--batch", batch, "--total", total}
	}
	s.want(2, "add --batch NAME", "bulk", s.write("pay.csv", header+rent))
	s.want(1, "no control total", "bulk", s.write("pay.csv", header+rent), "--batch", "may")
	s.want(0, `"000417"`, append(send("may", rent, "10"), "--dry-run")...)
	s.want(1, "line 3: ", send("may", rent+"2,three,1,B\n", "11")...)
	s.want(1, "add up to 510", send("may", rent+"2,3,500,B\n", "60")...)
	s.want(1, "line 3 has no reference", send("may", rent+"2,3,50\n", "60")...)
	s.want(1, "guard", send("may", rent+"2,3,50,'112233-4455\n", "60")...)
	s.wantBalance(3, 0)

	s.MustFail(4, send("may", rent+"2,3,500,B\n", "510"), "overdraft", "1 booked, 0 booked before, 1 refused")
	s.want(0, "may", "batch", "list")
	rest := s.want(0, "2,3,500,B", append([]string{"batch", "unpaid"}, send("may", rent+"2,3,500,B\n", "510")[1:]...)...)
	s.want(4, "tally batch close may", send("may", rent+"2,3,50,B\n", "60")...)
	s.MustRun("batch", "close", "may")
	s.want(0, "no open batch", "batch", "list")
	s.want(4, "is closed", send("may", rent+"2,3,500,B\n", "510")...)
	s.wantBalance(3, 10)
	s.want(0, "1 of 1 commands", "bulk", s.write("rest.csv", strings.ReplaceAll(rest, "500", "50")), "--batch", "rest")
	s.want(0, "1 booked, 2 booked before", send("whole", "2,3,50,B\n2,3,1,C\n"+rent, "61")...)
	s.want(9, "all its lines are paid", send("whole", rent+"2,3,50,B\n2,3,1,C\n", "61")...)
	s.want(4, "under another name", send("june", rent+"2,3,50,B\n2,3,1,C\n", "61")...)
	s.want(4, "reference_reused", send("dearer", "2,3,11,000417\n", "11")...)
	s.wantBalance(3, 61)
	s.want(2, "cancel", "batch", "cancel", "july")
	s.want(0, "No file had been sent as july", "batch", "close", "july")
	s.want(4, "is closed", send("july", "2,3,1,D\n", "1")...)
}

func TestAPayrollWithoutReferencesIsPaidByTheCommandsThatTheMessagesName(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--count", "2")
	const header, ann, bob = "Name;From;To;Amount\n", "Ann;1;2;1.200,50\n", "Bob;1;3;7,00\n"
	named := func(out testcluster.Output, name string) []string {
		line := regexp.MustCompile(`(?m)^ +tally (.*)$`).FindStringSubmatch(out.Stdout + out.Stderr)
		if line == nil {
			t.Fatalf("no command is named: %+v", out)
		}
		return strings.Fields(strings.ReplaceAll(line[1], "NAME", name))
	}
	copyOf := func(rows, total, name string) []string {
		return named(s.Run("bulk", s.write("pay.csv", header+rows), "--batch", "any", "--decimals", "2", "--ignore-column", "name", "--total", total), name)
	}
	s.want(0, "3 booked", named(s.Run(copyOf(ann+bob+bob, "1214,50", "may")...), "")...)
	s.want(9, "all its lines are paid", named(s.Run(copyOf(bob+ann+bob, "1214,50", "may")...), "")...)
	s.want(0, "1 booked, 3 booked before", append(named(s.Run(copyOf(bob+bob+ann+bob, "1221,50", "may")...), ""), "--batch", "may-2")...)
	s.want(4, "paid on top of it", copyOf("Ann;1;2;1.300,50\n"+bob+bob+bob, "1321,50", "may")...)
	if text := s.read(filepath.Join(s.dir, "pay.may.csv")); !strings.Contains(text, ann) {
		t.Errorf("the copy has lost a row's text:\n%s", text)
	}
	s.want(0, "3 booked", named(s.Run(copyOf(ann+bob+bob, "1214,50", "june")...), "")...)
	s.wantBalance(2, 2*120050)
	s.wantBalance(3, 5*700)
}

func TestAFileIsPaidInItsAccountsCurrencyAndUnit(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	for _, open := range []ledger.Open{{Account: 10, Asset: "EUR", Issuing: true}, {Account: 100, Asset: "EUR", Count: 40, Amount: 100_000, From: 10}} {
		logtest.Must(s.Client("admin").Submit(s.Context(), client.LedgerCommand(open, ""))) // as before assets had decimal places
	}
	s.MustRun("open", "20", "--asset", "USD", "--issuing", "--decimals", "2")
	s.MustRun("open", "21", "--asset", "USD")
	send := func(rows, total string) []string {
		return []string{"bulk", s.write("pay.csv", "from;to;amount;reference;currency\n"+rows), "--batch", "may", "--total", total}
	}
	s.want(1, "no decimal places on record", send("100;101;250;A\n", "250")...)
	s.want(1, "may mean another asset", append(send("100;101;$12.50;A\n", "12.50"), "--decimals", "2")...)
	s.MustRun("asset", "EUR", "--decimals", "2", "--confirm")
	s.want(1, "only whole numbers", send("100;101;250;A\n", "250")...)
	s.want(1, "its account is in EUR", send("100;101;12.50;A;USD\n", "12.50")...)
	s.want(1, "may mean another asset", "legs", s.write("legs.csv", "from,to,amount\n100,101,$1\nTotal,,1\n"))
	s.want(0, `"amount":"1250"`, append(send("100;101;12,50 €;A\n", "12,50"), "--dry-run")...)
	var rows strings.Builder
	for account := 100; account < 140; account++ {
		fmt.Fprintf(&rows, "%d;10;250;R%[1]d\n", account)
	}
	s.MustFail(4, send(rows.String()+"20;21;250;USD\n", "10250.00"), "40 booked", "wrong_asset")
	s.wantBalance(139, 100000-25000)
	s.wantBalance(21, 0)
}

func TestAReferenceByHandNeedsNoDate(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "5")
	s.MustRun("transfer", "1", "5", "7", "--reference", "R")
	s.want(0, "before, as entry", "transfer", "1", "5", "7", "--reference", "R")
	s.want(0, "0 booked, 1 booked before", "bulk", s.write("pay", "from,to,amount,reference\n1,5,7,R\n"), "--batch", "may", "--total", "7")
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
	s.MustRun("bounds", "dated=0", "undated=128", "open_lines=640")
	var rows strings.Builder
	for i := range 65 {
		fmt.Fprintf(&rows, "1,2,1,R%d\n", i)
	}
	s.MustFail(4, []string{"bulk", s.write("pay.csv", "from,to,amount,reference\n"+rows.String()), "--batch", "may", "--total", "65"}, "64 booked", "references without a date")
	s.want(4, "open_lines", "bulk", s.writePayable("long", strings.Repeat(transferLine(1, 2, 2), 1000)), "--batch", "june")
}

func TestARunThatCannotReportIsNotRepeated(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	send := []string{"bulk", s.writePayable("pay", payments(2)+`{"opaque": "note"}`), "--batch", "may", "--connection", s.UserDir("admin"), "--timeout", "1m"}
	if code := cli.Main(s.Context(), send, nil, fullDisk{}, io.Discard); code != 8 {
		t.Errorf("exit code %d", code)
	}
	s.want(9, "7 of them by an earlier run: 7 booked", send...)
	s.wantBalance(2, 2)
}

func TestDebitsThatAreRefusedForTheirPayeesTravelTogetherOnASmallFloat(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--amount", "1", "--from", "1")
	var summary bulk.Summary
	out := s.Run("bulk", s.writePayable("pay", strings.Repeat(transferLine(2, 7, 1), 2000)), "--batch", "may", "--json")
	if err := json.Unmarshal([]byte(out.Stdout), &summary); err != nil || out.Code != 4 || len(summary.Refused) != 2000 {
		t.Fatalf("%v: %.300v", err, out)
	}
	// To wait for the funds, a sender would read them behind a barrier, which is an entry, for each line.
	if between := summary.Refused[1999].Index - summary.Refused[0].Index; between > 3000 {
		t.Errorf("2,000 lines are spread over %d entries", between)
	}
}

func TestBatchesOfTheLastReleaseAreFinishedAfterTheUpgrade(t *testing.T) {
	program := testprogram.Release(t, testprogram.Release5)
	s := startSession(t, testcluster.Options{FifthRules: true})
	s.MustRun("open", "2", "--count", "2")
	old := func(args ...string) *exec.Cmd {
		return exec.CommandContext(s.Context(), program, append(args, "--connection", s.UserDir("admin"), "--timeout", "1m")...)
	}
	const lines = 30_000
	var rows strings.Builder
	for i := range lines {
		fmt.Fprintf(&rows, "1,2,1,*R%d*\n", i) // No new batch takes such references.
	}
	long := []string{"bulk", s.write("long.csv", "from,to,amount,reference\n"+rows.String()), "--batch", "long", "--total", fmt.Sprint(lines)}
	plain := []string{s.write("plain.csv", "from,to,amount\n1,3,5\n1,4,7\n1,3,5\n"), "--total", "17", "--batch", "plain"}
	s.killDuring(old(long...))
	if out, _ := old(append([]string{"bulk"}, plain...)...).CombinedOutput(); !strings.Contains(string(out), "2 booked") {
		t.Fatalf("%s", out)
	}
	s.want(1, "tally upgrade finish", long...)
	s.MustRun("upgrade", "finish")
	if paid := logtest.Must(strconv.Atoi(s.field("balance", "balance", "2"))); paid == 0 || paid == lines {
		t.Fatalf("the sender was not killed in the middle of its file: %d lines are paid", paid)
	}
	s.want(0, fmt.Sprint(lines, " booked, 0 booked before"), long...)

	s.MustRun("open", "4")
	s.want(4, "tally batch unpaid", append([]string{"bulk"}, plain...)...)
	s.want(4, "tally batch unpaid", append(append([]string{"bulk"}, plain...), "--batch", "other")...)
	rest := filepath.Join(s.dir, "rest.csv")
	s.MustRun(append([]string{"batch", "unpaid", "--output", rest}, plain...)...)
	s.MustRun("batch", "references", rest, "--name", "may")
	s.want(0, "1 booked", "bulk", filepath.Join(s.dir, "rest.may.csv"), "--batch", "rest")
	for _, name := range []string{"june", "plain"} {
		s.want(4, "a copy would pay them again", "batch", "references", plain[0], "--total", "17", "--name", name)
	}
	s.MustRun("batch", "close", "plain")
	s.MustRun("batch", "references", plain[0], "--total", "17", "--name", "june")
	june := []string{"bulk", filepath.Join(s.dir, "plain.june.csv"), "--batch", "june"}
	advice := regexp.MustCompile(`--waive-before (\d+)`).FindStringSubmatch(s.Run(june...).Stderr)
	s.wantBalance(3, 10)
	s.want(0, "3 booked", append(june, "--waive-before", advice[1])...)
	for account, want := range map[int]int{2: lines, 3: 20, 4: 14} {
		s.wantBalance(account, want)
	}
}

func TestNoEarlierReleaseSendsAgainWhatABatchHasPaid(t *testing.T) {
	first, last := testprogram.Release(t, testprogram.Release1), testprogram.Release(t, testprogram.Release3)
	s := startSession(t, testcluster.Options{ThirdRules: true})
	s.MustRun("upgrade", "finish")
	s.MustRun("open", "2")
	plain := s.write("plain", transferLine(1, 2, 5))
	s.MustRun("bulk", s.writePayable("pay", transferLine(1, 2, 5)), "--batch", "may")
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
	s.want(0, "65 booked", "bulk", s.writePayable("flood", text.String()), "--batch", fmt.Sprint("flood-", n))
}

func TestAForgottenReferenceIsUnknownThoughItsTextIsUsedAgain(t *testing.T) {
	s := startSession(t, testcluster.Options{FourthRules: true}) // Later versions book no text twice.
	s.MustRun("open", "2", "--count", "2")
	s.MustRun("bounds", "references=64")
	pay := func(n int) []string {
		return []string{"transfer", "1", "2", "5", "--reference", "INV-1", "--date", dated(n)}
	}
	s.MustRun(pay(0)...)
	for n := 1; n <= 65; n++ { // No file can be sent before the upgrade.
		s.MustRun("transfer", "1", "3", "1", "--reference", fmt.Sprint("flood ", n), "--date", dated(n))
	}
	s.MustRun(pay(100)...)
	s.MustRun("upgrade", "finish")
	s.want(5, "cannot know", "find", "reference", "INV-1", "--date", dated(0))
	s.want(5, "too_old", pay(0)...)
	s.want(4, "under another date", "find", "reference", "INV-1", "--date", dated(101))
	s.want(4, "reference_reused", pay(101)...)
	s.MustRun("find", "reference", "INV-1")
	s.forgetLines(200)
	s.want(4, "reference_reused", pay(300)...)
	s.want(5, "too_old", "transfer", "1", "2", "5", "--reference", "flood 1", "--date", dated(300))
	s.want(5, "was used before", "find", "reference", "flood 1", "--date", dated(300))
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
	s.MustRun("bounds", "dated=0", "references=128")
	for n := 0; n < 400; n += 100 {
		s.forgetLines(n)
	}
	s.AwaitAlarm("a", "references_cut_short")
	s.want(5, "too_old", pay...)
	s.want(5, "0 refused, 1 unknown", "bulk", s.write("first", "from,to,amount,reference,date\n1,5,1,FIRST,2025-12-21\n"), "--batch", "first", "--total", "1")
	s.want(5, "cannot know", "find", "reference", "FIRST", "--date", "2025-12-21")
	s.want(4, "not booked", "find", "reference", "SECOND", "--date", "2025-12-22")
	s.want(0, "1 booked", "bulk", s.writePayable("next", transferLine(1, 5, 9)), "--batch", "next")
	s.MustRun("bounds", "references=100000")
	s.AwaitCleared("references_cut_short")
	s.wantBalance(5, 10)
}

func TestAFileOfLegsNeedsATotal(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--count", "2")
	const rows = "from,to,amount\n1,2,1.00\n1,3,2.00"
	s.want(1, "no control total", "legs", s.write("cut.csv", rows+"\n"), "--decimals", "2")
	s.MustRun("legs", s.write("summed.csv", rows), "--decimals", "2", "--total", "3.00")
	s.MustRun("legs", s.write("ended.csv", rows+"\nTotal,,3.00"), "--decimals", "2")
	s.wantBalance(2, 200)
}
