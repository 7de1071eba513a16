package cli_test

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/widejson"
	"tally/internal/ops/bulk"
	"tally/internal/ops/cli"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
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

// during starts a bulk run, and calls then as soon as account 2 has moved. It returns the run's exit code.
func (s session) during(path string, then func(interrupt func()), flags ...string) int {
	admin := s.Client("admin")
	before, _ := admin.Balance(s.Context(), 2, client.Freshness{Barrier: true})
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	ended := make(chan int, 1)
	go func() {
		ended <- cli.Main(ctx, append([]string{"bulk", path, "--connection", s.UserDir("admin"), "--timeout", "1m"}, flags...), nil, io.Discard, io.Discard)
	}()
	for len(ended) == 0 {
		if now, err := admin.Balance(s.Context(), 2, client.Freshness{}); err == nil && now.Balance > before.Balance {
			break
		}
		time.Sleep(time.Millisecond)
	}
	then(cancel)
	return <-ended
}

func (s session) interrupt(path string, flags ...string) {
	s.during(path, func(interrupt func()) { interrupt() }, flags...)
}

func TestAFixedExtendedOrResortedFileIsNotPaidAgain(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--amount", "100", "--from", "1")
	rent, tooMuch, fixed := transferLine(2, 1, 10), transferLine(2, 1, 500), transferLine(2, 1, 50)
	s.want(1, "line 2: ", "bulk", s.write("bad", rent+`{"transfer": {"form": 1}}`))
	path := s.write("pay", rent+tooMuch)
	s.want(4, "overdraft", "bulk", path)
	s.want(4, "was submitted before", "bulk", path)
	for _, text := range []string{rent + fixed, rent + tooMuch + fixed, tooMuch + rent, strings.Replace(rent, "}}", `}, "memo": "mended"}`, 1), "from;to;amount\n2;1;10\n"} {
		s.want(4, "transfer 10 from 2 to 1", "bulk", s.write("pay", text))
	}
	s.wantBalance(2, 90)
	s.want(4, "has no earlier run to retry", "bulk", s.write("pay", rent+fixed), "--skip-paid")
	s.want(0, "1 booked", "bulk", s.write("pay", fixed))
	s.want(0, "2 booked, 0 booked before", "bulk", s.write("pay", rent+rent), "--again")
	s.wantBalance(2, 20)

	// Of two equal lines only the second is booked, and then the first is mended.
	funds := transferLine(1, 2, 100)
	s.want(4, "2 booked, 0 booked before, 1 refused", "bulk", s.write("pay", transferLine(2, 1, 60)+funds+transferLine(2, 1, 60)))
	s.want(4, "transfer 60 from 2 to 1", "bulk", s.write("pay", transferLine(2, 1, 6)+transferLine(2, 1, 60)))
	s.want(0, "1 booked", "bulk", s.write("legs", "type,from,to,amount\nleg,2,1,7\nleg,2,1,3\n"))
	s.want(4, "2 legs", "bulk", s.write("legs", "type,from,to,amount\nleg,2,1,3\nleg,2,1,7\n"))
	s.wantBalance(2, 50)
}

// bothVersions runs a test on a cluster whose upgrade is not finished too.
func bothVersions(t *testing.T, test func(session)) {
	t.Parallel()
	for name, options := range map[string]testcluster.Options{"version 2": {SecondRules: true}, "newest": {}} {
		t.Run(name, func(t *testing.T) { test(startSession(t, options)) })
	}
}

func TestEachBatchIsPaidOnceAndItsRefusalsAreRetried(t *testing.T) {
	bothVersions(t, func(s session) {
		s.MustRun("open", "2", "--amount", "500", "--from", "1")
		s.MustRun("open", "3", "--count", "2")
		text := transferLine(2, 3, 100) + `{"opaque": "note"}` + "\n" + transferLine(2, 4, 200)
		payroll, elsewhere := s.write("payroll", text), s.write("copy", text)
		s.want(0, "3 booked", "bulk", payroll)
		s.want(4, "--batch NAME", "bulk", payroll, "--again")
		s.want(4, "2 booked, 0 booked before, 1 refused", "bulk", payroll, "--batch", "february")
		s.want(4, "add --skip-paid", "bulk", elsewhere, "--batch", "february")
		s.want(4, "with other commands", "bulk", s.write("mended", transferLine(2, 3, 100)), "--batch", "february")
		s.want(4, "overdraft", "bulk", elsewhere, "--batch", "february", "--skip-paid")
		s.MustRun("transfer", "1", "2", "1000")
		s.want(4, "None of its lines is left", "bulk", payroll, "--skip-paid")
		s.want(0, "2 of them by an earlier run: 3 booked, 0 booked before, 0 refused", "bulk", payroll, "--batch", "february", "--skip-paid")
		s.want(4, "None of its lines is left", "bulk", payroll, "--batch", "february", "--skip-paid")

		// This run pays and cannot say so. Repeating it must not pay once more, and the next month's must.
		if code := cli.Main(s.Context(), []string{"bulk", payroll, "--batch", "march", "--connection", s.UserDir("admin"), "--timeout", "1m"}, nil, fullDisk{}, io.Discard); code != 8 {
			s.t.Errorf("exit code %d", code)
		}
		s.want(4, "3 of them by an earlier run: 3 booked", "bulk", elsewhere, "--batch", "march")
		s.want(0, "0 of them by an earlier run: 3 booked", "bulk", payroll, "--batch", "april")
		s.wantBalance(3, 400)
		s.wantBalance(4, 800)
	})
}

func TestForgettingNeverHasALinePaidAgain(t *testing.T) {
	bothVersions(t, func(s session) {
		s.MustRun("open", "2", "--count", "2")
		s.MustRun("bounds", "references=64")
		refused, shared := s.write("refused", transferLine(1, 2, 700)+transferLine(1, 9, 5)), transferLine(1, 3, 900)
		s.want(4, "no_account", "bulk", refused)

		// One file is begun and interrupted. Another then pays its last line.
		admin, interrupted := s.Client("admin"), s.write("interrupted", transferLine(1, 2, 1)+shared)
		sum := sha256.New()
		for _, c := range []ledger.Transfer{{From: 1, To: 2, Amount: 1}, {From: 1, To: 3, Amount: 900}} {
			sum.Write(client.Command{Data: c.Encode()}.Entry("").Append(nil))
		}
		file := ledger.Digest(sum.Sum(nil))
		s.want(0, "1 booked", "bulk", s.write("other", transferLine(1, 3, 1)))
		logtest.Must(admin.Book(s.Context(), ledger.BeginFile{File: file, Round: 1, Lines: 2}, ""))
		logtest.Must(admin.Book(s.Context(), ledger.FileLine{File: file, Round: 1, Number: 1, Command: ledger.Transfer{From: 1, To: 2, Amount: 1}}, ""))
		s.want(4, "that run is not finished", "bulk", interrupted, "--batch", "b")
		s.want(0, "1 booked", "bulk", s.write("shared", shared))
		s.forgetLines(0)

		s.want(4, "from line 2 on", "bulk", interrupted, "--new")
		s.MustRun("open", "9")
		s.want(0, "2 booked", "bulk", refused, "--skip-paid", "--new")
		s.wantBalance(2, 701)
		s.wantBalance(3, 901)
	})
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
	s.want(0, "65 booked", "bulk", s.write("flood", text.String()))
}

func TestCountsTellTheTruth(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--amount", "21", "--from", "1")
	const header = "from,to,amount,reference,date\n"
	row := func(reference string, amount int) string {
		return fmt.Sprintf("1,2,%d,%s,2025-12-21\n", amount, reference)
	}
	s.want(0, "1 booked", "bulk", s.write("a.csv", header+row("A", 100)))
	s.want(0, "1 booked, 1 booked before", "bulk", s.write("b.csv", header+row("B", 100)+row("A", 100)))
	s.want(4, "reference_reused", "bulk", s.write("c.csv", header+row("A", 101)))
	s.want(4, "not paid again", "bulk", s.write("a.csv", header+row("A", 100)), "--batch", "second")
	s.want(0, "before, as entry", "transfer", "1", "2", "100", "--reference", "B", "--date", "2025-12-21")
	s.wantBalance(2, 221)

	raw := base64.StdEncoding.EncodeToString(ledger.Transfer{From: 2, To: 1, Amount: 9999}.Encode())
	s.want(4, "overdraft", "bulk", s.write("raw", `{"command": "`+raw+`"}`))
	s.want(4, "overdraft", "bulk", s.write("raw-id", fmt.Sprintf(`{"command": %q, "id": "%v"}`, raw, client.NewID())))
}

func TestAFileKeepsItsOrderThroughInterruptionsRivalsAndACrash(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	const pairs = 20_000
	text := transferLine(9, 1, 1) + payments(pairs)
	s.interrupt(s.write("payments", text))
	// Copies without any file beside them stand for other machines.
	var rivals sync.WaitGroup
	rivals.Go(func() { s.Run("bulk", s.write("rival", text)) })
	s.during(s.write("copy", text), func(func()) { s.Voters[0].Kill() })
	rivals.Wait()
	var summary bulk.Summary
	out := s.Run("bulk", s.write("payments", text), "--json")
	err := widejson.Unmarshal([]byte(out.Stdout), &summary)
	if err != nil || out.Code != 4 || summary.Booked != 2+2*pairs || len(summary.Refused) != 1 || summary.Refused[0].Line != 1 {
		t.Errorf("exit code %d with %+v: %v %s", out.Code, summary, err, out.Stderr)
	}
	s.wantBalance(2, pairs)
}

func (s session) awaitIDsForgotten() {
	later, admin := client.NewID(), s.Client("admin")
	s.Await(func() error {
		s.Run("submit", "the boundary moves only past ids in the log")
		c, err := admin.Certificate(s.Context(), client.Freshness{})
		if err == nil && c.Forgotten < later.Time() {
			err = errors.New("the ids are still remembered")
		}
		return err
	})
}

func TestAFileIsFinishedAfterItsIDsAndEntriesAreGone(t *testing.T) {
	s := startSession(t, testcluster.Options{Horizon: 5 * time.Second, Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	const pairs = 15_000
	path := s.write("payments", payments(pairs))
	s.interrupt(path)
	s.awaitIDsForgotten()
	s.Prune(s.Voters[0].Status().GetVerifiedIndex()/2, s.Voters...)
	s.want(0, fmt.Sprint(2+2*pairs, " booked"), "bulk", path)
	s.wantBalance(2, pairs)
}

func withID(id verify.ID, line string) string { return fmt.Sprintf(`{"id": "%v", %s`, id, line[1:]) }

func TestAnExpiredIDLeavesTrueCountsAndNamesTheLinesThatAreLeft(t *testing.T) {
	s := startSession(t, testcluster.Options{Horizon: 5 * time.Second})
	s.MustRun("open", "2", "--count", "4", "--amount", "100", "--from", "1")
	old, older := client.NewID(), client.NewID()
	s.awaitIDsForgotten()
	// The third line depends on none before it, and so travels with the first.
	text := withID(old, transferLine(2, 3, 1)) + withID(older, transferLine(2, 3, 2)) +
		`{"transfer": {"from": 4, "to": 5, "amount": 4}, "reference": {"text": "R", "date": "2025-12-21"}}` + "\n" + `{"opaque": "note"}` + "\n" +
		`{"transfer": {"from": 2, "to": 3, "amount": 8}, "reference": {"text": "S", "date": "2025-12-21"}}`
	s.MustFail(1, []string{"bulk", s.write("pay", text)}, "2 of 5 commands are done", "with the ids that they have: 1 to 2, 5.", "in place of the id: 1 to 2.")
	s.wantBalance(3, 100)
	s.wantBalance(5, 104)
}

func TestAFileThatGoesByIDsHidesNoPaymentFromTheLedger(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	const start = `{"opaque": "start of day"}` + "\n"
	s.want(0, "1 booked", "bulk", s.write("counted", transferLine(1, 2, 1)))
	s.want(0, "1 booked", "bulk", s.write("day", start))
	s.want(4, "was submitted before", "bulk", s.write("day", start))
	s.want(0, "0 of them by an earlier run", "bulk", s.write("day", start), "--batch", "tuesday")
	s.want(4, "was submitted before", "bulk", s.write("copy", start), "--batch", "tuesday")
	s.want(1, "from line 2 on", "bulk", s.write("day", start+transferLine(1, 2, 100)))

	own := withID(client.NewID(), transferLine(1, 2, 10))
	s.want(1, "line 1 has the id", "bulk", s.write("twice", own+own))
	s.want(0, "1 booked", "bulk", s.write("own", own))
	s.want(4, "1 of them by an earlier run", "bulk", s.write("own", own))
	s.want(4, "1 of them by an earlier run", "bulk", s.write("own copy", own))
	s.wantBalance(2, 11)
}

func TestLinesWithIDsResumeByTheirProgressFileAndGetAdviceThatWorks(t *testing.T) {
	s := startSession(t, testcluster.Options{Horizon: 5 * time.Second})
	old := withID(client.NewID(), transferLine(1, 2, 5))
	text := withID(client.NewID(), `{"open": {"account": 2}}`+"\n") + `{"opaque": "note"}` + "\n"
	path := s.write("own", text)
	s.want(0, "2 of 2", "bulk", path)
	grown := text + withID(client.NewID(), transferLine(1, 2, 3))
	s.want(0, "2 of them by an earlier run", "bulk", s.write("own", grown))
	s.want(1, "has changed", "bulk", s.write("own", old))
	s.want(1, "take the ids out", "bulk", path, "--batch", "second")
	s.want(4, "saved only once under its id", "bulk", s.write("own", grown), "--again")
	s.write("own", old)
	s.want(1, "neither an id nor a reference", "bulk", s.write("mixed", old+transferLine(1, 2, 5)))
	s.awaitIDsForgotten()
	if err := os.Remove(path + ".progress"); err != nil {
		t.Fatal(err)
	}
	s.want(1, "will not help", "bulk", path)
	s.wantBalance(2, 3)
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
	s.want(0, "402 booked", "bulk", s.write("flood", payments(200)))
	s.AwaitAlarm("a", "references_cut_short")
	s.want(5, "too_old", pay...)
	s.want(5, "0 refused, 1 unknown", "bulk", s.write("first", "from,to,amount,reference,date\n1,5,1,FIRST,2025-12-21\n"))
	s.want(5, "cannot know", "find", "reference", "FIRST", "--date", "2025-12-21")
	s.want(4, "not booked", "find", "reference", "SECOND", "--date", "2025-12-22")
	next := s.write("next", transferLine(1, 5, 9))
	s.want(4, "could overlap", "bulk", next)
	s.want(0, "1 booked", "bulk", next, "--new")
	s.MustRun("bounds", "references=100000")
	s.AwaitCleared("references_cut_short")
	s.wantBalance(5, 10)
}
