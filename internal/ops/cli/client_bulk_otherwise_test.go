package cli_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/bulk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func withReference(text, line string) string {
	return strings.Replace(line, "}}", `}, "reference": {"text": "`+text+`", "date": "2025-12-21"}}`, 1)
}

func TestALineThatWasPaidIsNotPaidAgainOnceItHasAReferenceOrAnID(t *testing.T) {
	bothVersions(t, func(s session) {
		s.MustRun("open", "2")
		line := transferLine(1, 2, 5)
		s.want(0, "1 booked", "bulk", s.write("first", line))
		for i, path := range []string{s.write("reference", withReference("INV-17", line)), s.write("id", withID(client.NewID(), line))} {
			s.MustFail(4, []string{"bulk", path, "--new"}, "overlaps", "transfer 5 from 1 to 2")
			s.wantBalance(2, 5+5*i)
			s.want(0, "1 booked", "bulk", path, "--again")
			s.want(4, "was submitted before", "bulk", path, "--again")
		}
		s.wantBalance(2, 15)
	})
}

func TestALineThatWasPaidInAnotherWayStopsItsFile(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	house := []string{"--connection", s.UserDir("house")}
	s.MustRun("open", "2")
	s.MustRun("open", "3", "--owner", "house")
	s.MustRun("mandate", "1", "house", "100")
	s.MustRun("transfer", "1", "2", "1")
	s.MustRun("transfer", "1", "2", "2", "--reference", "R", "--date", "2025-12-21")
	s.MustRun("bulk", s.write("by id", withID(client.NewID(), transferLine(1, 2, 4))))
	s.MustRun(append([]string{"transfer", "1", "3", "8"}, house...)...)
	for _, amount := range []int{1, 4} {
		s.want(4, "overlaps", "bulk", s.write("pay", transferLine(1, 2, 100)+transferLine(1, 2, amount)), "--new")
	}
	s.wantBalance(2, 7)
	collection := s.write("collection", transferLine(1, 3, 8))
	s.want(4, "overlaps", append([]string{"bulk", collection}, house...)...) // by the credited account
	s.want(0, "1 booked", "bulk", collection)                                // Another name's payment is another payment.
	s.want(0, "1 booked", "bulk", s.write("pay", transferLine(1, 2, 1)), "--again")
	s.want(0, "1 booked", "bulk", s.write("pay", withReference("S", transferLine(1, 2, 4))))
	s.want(0, "1 booked", "bulk", s.write("pay", transferLine(1, 2, 2)))
}

func TestAPaymentFromABusyAccountIsLookedForInItsPayees(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "4", "--count", "2")
	s.MustRun("transfer", "1", "5", "7")
	s.MustRun("bulk", s.write("others", strings.Repeat(transferLine(1, 4, 1), 1001)))
	s.want(4, "in 1 of its 2 lines", "bulk", s.write("pay", transferLine(1, 5, 7)+transferLine(1, 5, 8)))
	s.wantBalance(5, 7)
	for _, payee := range []uint64{4, 5} {
		out := s.Run("bulk", s.write("more", transferLine(1, payee, 9)))
		if out.Code != 0 || strings.Contains(out.Stdout, "Not all of your earlier payments could be compared") {
			t.Errorf("a payment to %d: %v", payee, out)
		}
	}
}

func TestALineThatWasPaidByHandIsNotPaidAgainThoughBothItsAccountsAreBusy(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "5")
	s.MustRun("transfer", "1", "5", "7")
	s.MustRun("bulk", s.write("others", strings.Repeat(transferLine(1, 5, 1), 1500)))
	path := s.write("pay", transferLine(1, 5, 7))
	s.want(4, "overlaps", "bulk", path)
	s.want(4, "overlaps", "bulk", path, "--new")
	s.wantBalance(5, 1507)
}

func TestALineIsComparedHoweverManyAccountsComeBeforeItsOwn(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "100", "--count", "1200", "--amount", "10", "--from", "1")
	s.MustRun("transfer", "699", "1299", "3")
	var text strings.Builder
	for i := range uint64(600) {
		text.WriteString(transferLine(100+i, 700+i, 3))
	}
	s.MustFail(4, []string{"bulk", s.write("pay", text.String())}, "in 1 of its 600 lines", "transfer 3 from 699 to 1299")
}

func TestAnInterruptedFileIsFinishedThoughItsAccountsCannotBeRead(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "2")
	s.MustRun("mandate", "1", "house", "100")
	s.beginAs("house", "", ledger.RefuseOverlap, 1, ledger.Transfer{From: 1, To: 2, Amount: 1}, ledger.Transfer{From: 1, To: 2, Amount: 10})
	s.want(0, "Not all of your earlier payments", "bulk", s.write("pay", transferLine(1, 2, 1)+transferLine(1, 2, 10)), "--connection", s.UserDir("house"))
	s.wantBalance(2, 11)
}

func TestAFileAsksWhereItCanReadNeitherAccountUnlessItsLinesAreNamed(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	house := func(args ...string) []string { return append(args, "--connection", s.UserDir("house")) }
	s.MustRun("open", "2")
	s.MustRun("mandate", "1", "house", "100")
	s.MustRun(house("transfer", "1", "2", "5")...)
	s.MustFail(4, house("bulk", s.write("pay", transferLine(1, 2, 5))), "from account 1 could be compared", "--new")
	s.wantBalance(2, 5)
	s.want(0, "1 booked", house("bulk", s.write("pay", transferLine(1, 2, 1)), "--new")...)
	s.want(0, "1 booked", house("bulk", s.write("pay", transferLine(1, 2, 2)), "--batch", "may")...)
	s.want(0, "1 booked", house("bulk", s.write("pay", withReference("R", transferLine(1, 2, 3))))...)
}

func TestARunSaysBeforeItsFirstLineThatItCouldNotCompareAll(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "2")
	s.MustRun("mandate", "1", "house", "100")
	cautioned := false
	job := bulk.Job{Client: s.Client("house"), New: true, Patience: testcluster.Patience, Caution: func() {
		cautioned = true
		s.wantBalance(2, 0)
	}}
	job.File, job.Progress = logtest.Must(bulk.Load(s.write("pay", transferLine(1, 2, 7)), true, bulk.CSVFormat{})), t.TempDir()+"/progress"
	if summary := logtest.Must(job.Run(s.Context())); !cautioned || summary.Booked != 1 {
		t.Errorf("cautioned is %v: %+v", cautioned, summary)
	}
	out := s.Run("bulk", s.write("more", transferLine(1, 2, 8)), "--json", "--new", "--connection", s.UserDir("house"))
	if out.Code != 0 || !strings.Contains(out.Stderr, "Not all of your earlier payments") {
		t.Errorf("it waits for the summary: %v", out)
	}
}

func TestLinesWithReferencesDoNotMakeAFilePartlyCompared(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	out := s.Run("bulk", s.write("mixed", transferLine(1, 2, 1)+withReference("R", transferLine(1, 2, 2))))
	if out.Code != 0 || strings.Contains(out.Stdout+out.Stderr, "Not all of your earlier payments") {
		t.Error(out)
	}
	s.want(4, "at least 1 of its 2 lines", "bulk", s.write("more", transferLine(1, 2, 1)+withReference("S", transferLine(1, 2, 3))))
}

func TestABusyAccountsPayeesDoNotCrowdOutThoseOfAnUnreadableOne(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	house := func(args ...string) []string { return append(args, "--connection", s.UserDir("house")) }
	s.MustRun("mandate", "1", "house", "100")
	s.MustRun("open", "100", "--count", "300")
	s.MustRun("open", "900", "--count", "2", "--owner", "house", "--amount", "5000", "--from", "1")
	s.MustRun(house("bulk", s.write("others", strings.Repeat(transferLine(900, 1, 1), 1001)))...)
	s.MustRun(house("transfer", "1", "901", "7")...)
	var text strings.Builder
	for payee := range uint64(300) {
		text.WriteString(transferLine(900, 100+payee, 1))
	}
	s.want(4, "overlaps", house("bulk", s.write("pay", transferLine(1, 901, 7)+text.String()))...)
	s.wantBalance(901, 5007)
}

func TestPrunedHistoriesDoNotMakeAFileWaitForAPausedVoter(t *testing.T) {
	s := startSession(t, testcluster.Options{Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	s.MustRun("open", "2", "--count", "2", "--amount", "100", "--from", "1")
	s.MustRun("open", "4")
	s.pruneAll()
	s.begin(1, ledger.Transfer{From: 1, To: 4, Amount: 1}, ledger.Transfer{From: 2, To: 3, Amount: 10})
	s.Voters[2].Pause()
	defer s.Voters[2].Resume()
	_, err := s.Client("admin").History(s.Context(), client.HistoryQuery{Account: 2, SkipArchive: true}, client.Freshness{})
	if !errors.Is(err, client.ErrPruned) || strings.Contains(err.Error(), s.Voters[2].Address) {
		t.Fatalf("a history that two voters have pruned is not over until the third has failed: %v", err)
	}
	s.want(0, "2 booked", "bulk", s.write("interrupted", transferLine(1, 4, 1)+transferLine(2, 3, 10)))
	s.want(0, "1 booked", "bulk", s.write("new", transferLine(3, 2, 1)))
	s.wantBalance(3, 109)
}

func TestAHistoryIsReadFromTheOnlyVoterThatHasNotPrunedIt(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	archive := t.TempDir()
	s.MustRun("archive", "init", archive, "--genesis", s.Dir+"/genesis.json")
	for _, n := range s.Voters[:2] {
		n.Stop()
		n.Start("--archive", archive, "--retain", "1MiB")
		n.AwaitReady()
	}
	s.MustRun("open", "2", "--count", "2", "--amount", "100", "--from", "1")
	s.MustRun("transfer", "2", "3", "5")
	s.Prune(logtest.Must(s.Client("admin").Barrier(s.Context())).MinIndex, s.Voters[:2]...)
	s.Await(func() error { // A starved voter can miss its time.
		_, err := s.Client("admin").History(s.Context(), client.HistoryQuery{Account: 2, SkipArchive: true}, client.Freshness{Barrier: true})
		return err
	})
}

func TestTheLedgerIsAskedToCompareALineWithAReferenceInItsTurn(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("bulk", s.write("pay", withReference("A", transferLine(1, 2, 5))))
	admin := s.Client("admin")
	paid := logtest.Must(admin.Balance(s.Context(), 2, client.Freshness{Barrier: true})).Last
	entry := logtest.Must(admin.Entry(s.Context(), paid, client.Freshness{MinIndex: paid + 1})).Entry
	if line := logtest.Must(ledger.ParseCommand(entry.Command)).(ledger.FileLine); line.Contents == (ledger.Digest{}) {
		t.Errorf("it is sent with no contents: %+v", line)
	}
}

func TestARetryDoesNotPayALineThatWasPaidInAnotherWaySince(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--count", "2")
	payroll := s.write("payroll", transferLine(2, 3, 1)+withReference("R", transferLine(2, 3, 2))+transferLine(2, 3, 4)+transferLine(2, 3, 8))
	s.want(4, "4 refused", "bulk", payroll, "--batch", "may")
	s.MustRun("transfer", "1", "2", "100")
	s.MustRun("transfer", "2", "3", "1")
	s.MustRun("transfer", "2", "3", "2")
	s.want(0, "1 booked", "bulk", s.write("mended", transferLine(2, 3, 4)))
	s.MustRun("bulk", s.write("busy", strings.Repeat(transferLine(1, 2, 1), 1500)))
	s.want(4, "in 3 of its 4 lines", "bulk", payroll, "--batch", "may", "--skip-paid", "--new")
	s.wantBalance(3, 7)
	s.want(0, "4 booked", "bulk", payroll, "--batch", "may", "--skip-paid", "--again")
}

func TestARetryAsksWhereItCanReadNeitherAccount(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "2")
	send := []string{"bulk", s.write("pay", transferLine(1, 2, 5)), "--connection", s.UserDir("house")}
	s.want(4, "denied", append(send, "--new")...)
	s.MustRun("mandate", "1", "house", "100")
	s.want(4, "cannot be read back", append(send, "--skip-paid")...)
	s.want(0, "1 booked", append(send, "--skip-paid", "--new")...)
}

func TestAnInterruptedFileDoesNotPayALineThatWasPaidByHandMeanwhile(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.begin(1, ledger.Transfer{From: 1, To: 2, Amount: 1}, ledger.Transfer{From: 1, To: 2, Amount: 10})
	s.MustRun("transfer", "1", "2", "10")
	s.MustFail(4, []string{"bulk", s.write("pay", transferLine(1, 2, 1)+transferLine(1, 2, 10))}, "overlaps", "from line 2 on")
	s.wantBalance(2, 11)
}

func TestAWaiverDoesNotCoverPaymentsThatWereMadeAfterItsFileWasBegun(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--count", "4")
	for i, c := range []struct {
		batch string
		done  uint32
	}{{"", 0}, {"", 1}, {"may", 0}, {"june", 1}} {
		payee, text := uint64(2+i), ""
		var commands []ledger.Command
		for _, amount := range []int{1, 10, 100, 1000} {
			commands, text = append(commands, ledger.Transfer{From: 1, To: payee, Amount: int64(amount)}), text+transferLine(1, payee, amount)
		}
		s.MustRun("bulk", s.write("before", transferLine(1, payee, 1000)))
		s.beginAs("admin", c.batch, ledger.PayAgain, c.done, commands...)
		s.MustRun("transfer", "1", fmt.Sprint(payee), "10")
		s.MustRun("bulk", s.write("urgent", transferLine(1, payee, 100)))
		send := []string{"bulk", s.write("pay", text)}
		if c.batch != "" {
			send = append(send, "--batch", c.batch)
		}
		s.MustFail(4, send, "in 2 of its 4 lines", "transfer 10 from", "transfer 100 from")
		s.want(0, "4 booked", append(send, "--again")...)
	}
}

func TestARetryDoesNotFinishAnInterruptedFile(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.beginAs("admin", "may", ledger.PayAgain, 1, ledger.Transfer{From: 1, To: 2, Amount: 1}, ledger.Transfer{From: 1, To: 2, Amount: 10})
	send := []string{"bulk", s.write("pay", transferLine(1, 2, 1)+transferLine(1, 2, 10)), "--batch", "may"}
	s.want(4, "run this without --skip-paid", append(send, "--skip-paid")...)
	s.wantBalance(2, 1)
	s.want(0, "2 booked", send...)
}

func TestAnInterruptedFileThatStopsListsItsRememberedLinesToo(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	var commands []ledger.Command
	var text string
	for _, amount := range []int{1, 1, 70, 50} {
		commands, text = append(commands, ledger.Transfer{From: 1, To: 2, Amount: int64(amount)}), text+transferLine(1, 2, amount)
	}
	s.begin(1, commands...)
	s.MustRun("bulk", s.write("urgent", transferLine(1, 2, 70)))
	s.MustRun("transfer", "1", "2", "50")
	s.MustFail(4, []string{"bulk", s.write("pay", text)}, "in 2 of its 4 lines", "transfer 70 from", "transfer 50 from")
}

func TestAFileWhoseRestWentInAnotherIsNotFinishedAgain(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	commands, rest := []ledger.Command{ledger.Transfer{From: 1, To: 2, Amount: 1}, ledger.Transfer{From: 1, To: 2, Amount: 70}}, ""
	for range 1100 {
		commands, rest = append(commands, ledger.Transfer{From: 1, To: 2, Amount: 2}), rest+transferLine(1, 2, 2)
	}
	s.begin(1, commands...)
	s.MustRun("transfer", "1", "2", "70")
	s.MustRun("bulk", s.write("rest", rest))
	text := transferLine(1, 2, 1) + transferLine(1, 2, 70) + rest
	s.want(4, "in 1101 of its 1102 lines", "bulk", s.write("pay", text))
	s.want(4, "change a memo", "bulk", s.write("pay", text), "--batch", "next")
	s.want(0, "1102 booked", "bulk", s.write("pay", strings.Replace(text, "}}", `}, "memo": "next"}`, 1)), "--batch", "next")
	s.wantBalance(2, 2*2271)
}

func TestEqualLegsAreNotAllTakenForPaidWhenFewerWere(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	const header, fee = "type,from,to,amount\n", "leg,1,2,5\n"
	s.MustRun("legs", s.write("by hand", strings.Repeat(transferLine(1, 2, 5), 2)))
	s.want(4, "some of 3 legs", "bulk", s.write("three", header+fee+fee+fee))
	if out := s.Run("bulk", s.write("two", header+fee+fee)); out.Code != 4 || strings.Contains(fmt.Sprint(out), "some of") {
		t.Errorf("both legs are paid: %v", out)
	}
}

func TestPaymentsAreLookedForInTheArchive(t *testing.T) {
	s := startSession(t, testcluster.Options{Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	s.MustRun("open", "2", "--count", "2")
	refused := s.write("refused", transferLine(2, 3, 5))
	s.want(4, "overdraft", "bulk", refused)
	s.MustRun("transfer", "1", "2", "100")
	s.MustRun("transfer", "2", "3", "5")
	s.Prune(logtest.Must(s.Client("admin").Barrier(s.Context())).MinIndex, s.Voters...)
	query := client.HistoryQuery{Account: 2, SkipArchive: true}
	if _, err := s.Client("admin").History(s.Context(), query, client.Freshness{}); !errors.Is(err, client.ErrPruned) {
		t.Errorf("a history that is all in the archive: %v", err)
	}
	s.want(4, "in 1 of its 2 lines", "bulk", s.write("next", transferLine(2, 3, 5)+transferLine(2, 3, 1)))
	s.want(0, "1 booked", "bulk", s.write("next", transferLine(2, 3, 1)))
	s.MustRun("transfer", "2", "3", "2")
	if page := logtest.Must(s.Client("admin").History(s.Context(), query, client.Freshness{Barrier: true})); len(page.Movements) != 2 || page.Next == nil {
		t.Errorf("a history that reaches into the archive: %+v", page)
	}
	s.want(4, "overlaps", "bulk", s.write("next", transferLine(2, 3, 2)))
	s.want(4, "overlaps", "bulk", refused, "--skip-paid")
	s.wantBalance(3, 8)
}

func TestLinesThatWentByIDsAroundTheSwitchAreNotPaidAgain(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	s.MustRun("open", "2", "--count", "2")
	s.MustRun("bulk", s.write("mixed", withID(client.NewID(), transferLine(1, 3, 1))+transferLine(1, 2, 50)), "--new")
	f := s.interruptedByIDs("pay", 1, "T")
	s.MustRun("upgrade", "finish")
	logtest.Must(s.Client("admin").Submit(s.Context(), f.commands[1])) // in flight, or from the second release's command
	s.want(4, "overlaps", "bulk", s.write("again", transferLine(1, 2, 50)), "--new")
	s.want(4, "overlaps", "bulk", s.write("again", f.lines[1]), "--new")
	s.wantBalance(2, 50+1+2+3)
}

func TestLegsThatWerePaidAreNotPaidAgainWhenRowsAreAdded(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--count", "2")
	const paid = "type,from,to,amount\nleg,1,2,7\nleg,1,3,3\n"
	s.want(0, "1 booked", "bulk", s.write("legs", paid))
	s.MustFail(4, []string{"bulk", s.write("legs", paid+"leg,1,2,100\n")}, "overlaps", "some of 3 legs")
	s.want(0, "1 booked", "bulk", s.write("legs", "type,from,to,amount\nleg,1,2,7\nleg,1,3,4\n"))
	s.wantBalance(2, 14)
}

func TestLegsAreLookedForInTheAccountsOfEveryLeg(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--count", "4", "--amount", "100", "--from", "1")
	const header, paid = "type,from,to,amount\n", "leg,4,5,7\nleg,4,5,3\n"
	s.want(0, "1 booked", "bulk", s.write("legs", header+paid))
	s.MustFail(4, []string{"bulk", s.write("legs", header+"leg,2,3,1\n"+paid)}, "overlaps", "some of 3 legs", "other legs may still be owed")
	s.wantBalance(5, 110)
}

func TestALegIsTheSamePaymentAsAnEqualTransfer(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--count", "2")
	lines, legs := s.write("lines", transferLine(2, 3, 1)+transferLine(2, 3, 2)), s.write("legs", "type,from,to,amount\nleg,2,3,4\nleg,2,3,8\n")
	s.want(4, "2 refused", "bulk", lines)
	s.want(4, "1 refused", "bulk", legs)
	s.MustRun("transfer", "1", "2", "100")
	s.MustRun("legs", lines)
	s.want(4, "in 2 of its 2 lines", "bulk", lines, "--skip-paid")
	s.want(4, "overlaps", "bulk", s.write("one", transferLine(2, 3, 2)))
	s.MustRun("legs", s.write("other legs", transferLine(2, 3, 8)+transferLine(2, 3, 16)))
	s.want(4, "some of 2 legs", "bulk", legs, "--skip-paid")
	s.wantBalance(3, 27)
}

func TestACollectionFromManyAccountsIsLookedForInTheCreditedOne(t *testing.T) {
	const customers = 300
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "9", "--owner", "house")
	s.MustRun("open", "100", "--count", fmt.Sprint(customers), "--amount", "10", "--from", "1")
	s.MustRun("mandate", "380", "house", "10")
	s.MustRun("transfer", "380", "9", "3", "--connection", s.UserDir("house"))
	var text strings.Builder
	for i := range uint64(customers) {
		text.WriteString(transferLine(100+i, 9, 3))
	}
	s.MustFail(4, []string{"bulk", s.write("collect", text.String()), "--connection", s.UserDir("house")}, "overlaps", "transfer 3 from 380 to 9")
	s.wantBalance(9, 3)
}

func TestAListOfOverlapsIsWholeOrSaysThatItIsNot(t *testing.T) {
	const lines = 1200
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "2")
	s.MustRun("open", "3", "--issuing")
	var plain, withIDs strings.Builder
	for amount := range lines {
		plain.WriteString(transferLine(1, 2, amount+1))
		withIDs.WriteString(withID(client.NewID(), transferLine(1, 2, amount+1)))
	}
	s.MustRun("bulk", s.write("with ids", withIDs.String()))
	s.MustRun("bulk", s.write("remembered", transferLine(3, 2, 1)))
	path := s.write("plain", plain.String()+transferLine(3, 2, 1)+transferLine(3, 2, 2))
	s.want(4, "in 1201 of its 1202 lines", "bulk", path)
	s.MustRun("bulk", s.write("busy", strings.Repeat(transferLine(1, 2, 5000), 1000)))
	s.want(4, "in 1201 of its 1202 lines", "bulk", path)
	s.MustRun("mandate", "1", "house", "100")
	s.MustRun("bulk", s.write("first", transferLine(1, 2, 1)), "--new", "--connection", s.UserDir("house"))
	s.MustFail(4, []string{"bulk", path, "--connection", s.UserDir("house")}, "in at least 1 of its 1202 lines", "whether other lines are paid too")
}

func TestALineWhoseReferenceIsBookedStopsNoFile(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	text := withReference("A", transferLine(1, 2, 5))
	s.want(0, "1 booked", "bulk", s.write("invoices", text))
	s.want(0, "1 booked", "bulk", s.write("rent", transferLine(1, 2, 5)))
	text += withReference("B", transferLine(1, 2, 7))
	s.want(0, "1 booked, 1 booked before", "bulk", s.write("invoices", text))
	path := s.write("invoices", text+withReference("C", transferLine(1, 2, 5)))
	s.want(4, "1 of its 3 lines", "bulk", path)
	s.MustFail(4, []string{"bulk", path, "--again"}, "1 booked, 2 booked before", "2 lines were not paid again", "They are paid")
	s.wantBalance(2, 22)
}

func TestALineWhoseIDIsRecordedIsCheckedUntilItIsSaved(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	admin, sum, text := s.Client("admin"), sha256.New(), ""
	var commands []client.Command
	for amount := range 3 {
		c := client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 1 << amount}, "")
		commands, text = append(commands, c), text+withID(c.ID, transferLine(1, 2, 1<<amount))
		sum.Write(c.Entry("").Append(nil))
	}
	header := logtest.Must(json.Marshal(map[string]any{"version": 1, "cluster": admin.Trust().History().Cluster(), "submitter": "admin"}))
	chunk := logtest.Must(json.Marshal(map[string]any{
		"chunk": 0, "count": 3, "digest": verify.Hash(sum.Sum(nil)), "ids": []verify.ID{commands[0].ID, commands[1].ID, commands[2].ID},
	}))
	s.write("pay.progress", fmt.Sprintf("%s\n%s\n", header, chunk))
	logtest.Must(admin.Submit(s.Context(), commands[0]))
	s.want(0, "2 booked", "bulk", s.write("urgent", transferLine(1, 2, 1)+transferLine(1, 2, 4)), "--again")
	s.MustFail(4, []string{"bulk", s.write("pay", text)}, "1 of its 3 lines", "transfer 4 from", "from line 1 on in a new file")
	s.wantBalance(2, 6)
	s.want(0, "2 booked", "bulk", s.write("others", strings.Join(strings.SplitAfter(text, "\n")[:2], "")))
	s.wantBalance(2, 8)
}

// begin leaves a file of these commands as a run does that is cut off after so many.
func (s session) begin(done uint32, commands ...ledger.Command) {
	s.beginAs("admin", "", ledger.RefuseOverlap, done, commands...)
}

func (s session) beginAs(name, batch string, choice ledger.OverlapChoice, done uint32, commands ...ledger.Command) {
	var encoded []client.Command
	for _, c := range commands {
		encoded = append(encoded, client.Command{Data: c.Encode()})
	}
	sender, all := s.Client(name), digestOf(encoded)
	if batch != "" {
		all = sha256.Sum256(slices.Concat([]byte("tally bulk attempt\n"), all[:], make([]byte, 4), []byte(batch)))
	}
	logtest.Must(sender.Book(s.Context(), ledger.BeginFile{File: ledger.Digest(all[:]), Round: 1, Lines: uint32(len(commands)), Overlap: choice}, ""))
	for i := range done {
		logtest.Must(sender.Book(s.Context(), ledger.FileLine{File: ledger.Digest(all[:]), Round: 1, After: i, Number: i + 1, Command: commands[i]}, ""))
	}
}

func TestAnInterruptedFileWithReferencesIsComparedWithRememberedLines(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	interrupted := func(name string, first, second int) string {
		s.begin(1, ledger.Transfer{From: 1, To: 2, Amount: int64(first)}, ledger.Referenced{
			Reference: ledger.Reference{Text: name, Date: time.Date(2025, 12, 21, 0, 0, 0, 0, time.UTC)}, Command: ledger.Transfer{From: 1, To: 2, Amount: int64(second)},
		})
		return s.write(name, transferLine(1, 2, first)+withReference(name, transferLine(1, 2, second)))
	}
	s.want(0, "2 booked", "bulk", interrupted("twins", 100, 100)) // The equal line is its own.
	path := interrupted("pay", 10, 20)
	s.MustRun("bulk", s.write("urgent", transferLine(1, 2, 20)))
	s.MustRun("bulk", s.write("busy", strings.Repeat(transferLine(1, 2, 1), 1000)))
	s.MustFail(4, []string{"bulk", path}, "overlaps", "from line 2 on")
	s.wantBalance(2, 1230)
}

func TestAFileThatIsBegunNoticesPaymentsWithReferencesBeforeItsFirstLineIsCounted(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	s.MustRun("open", "2")
	f := s.interruptedByIDs("rest", 1, "T")
	s.MustRun("upgrade", "finish")
	s.begin(0, ledger.Transfer{From: 1, To: 2, Amount: 100})
	s.MustRun("bulk", s.write("urgent", withReference("A", f.lines[5])+withReference("B", transferLine(1, 2, 100))))
	s.MustFail(4, []string{"bulk", f.path, "--new"}, "transfer 6 from 1 to 2", "(2, 4 to 6)")
	s.want(4, "overlaps", "bulk", s.write("begun", transferLine(1, 2, 100)), "--new")
	s.wantBalance(2, 1+3+6+100)
}

func TestARetryNeedsNoArchiveForEntriesBeforeItsLastAttempt(t *testing.T) {
	archive := t.TempDir() + "/archive"
	testkit.Must(t, os.Mkdir(archive, 0o700))
	s := startSession(t, testcluster.Options{Args: []string{"--archive", archive, "--retain", "1MiB"}})
	s.MustRun("open", "2", "--count", "3")
	s.Prune(logtest.Must(s.Client("admin").Barrier(s.Context())).MinIndex, s.Voters...)
	testkit.Must(t, os.Rename(archive, archive+".away"))
	for _, n := range s.Voters { // which empties its cache
		n.Stop()
		n.Start()
		n.AwaitReady()
	}
	path := s.write("pay", transferLine(2, 3, 5)+transferLine(4, 3, 5))
	s.want(4, "an archive that cannot be read", "bulk", path)
	s.want(4, "2 refused", "bulk", path, "--new")
	s.MustRun("transfer", "1", "2", "100")
	s.want(4, "1 booked, 0 booked before, 1 refused", "bulk", path, "--skip-paid")
}

func TestAnInterruptedFileWithReferencesIsComparedBeyondAGlance(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "2")
	s.MustRun("mandate", "1", "house", "100")
	interrupted := func(user string) []string {
		s.beginAs(user, "may", ledger.PayAgain, 1, ledger.Transfer{From: 1, To: 2, Amount: 10}, ledger.Referenced{
			Reference: ledger.Reference{Text: "R", Date: time.Date(2025, 12, 21, 0, 0, 0, 0, time.UTC)}, Command: ledger.Transfer{From: 1, To: 2, Amount: 20},
		})
		return []string{"bulk", s.write(user, transferLine(1, 2, 10)+withReference("R", transferLine(1, 2, 20))), "--batch", "may", "--connection", s.UserDir(user)}
	}
	send := interrupted("admin")
	s.MustRun("bulk", s.write("urgent", transferLine(1, 2, 20)))
	s.MustRun("bulk", s.write("busy", strings.Repeat(transferLine(1, 2, 1), 1100)))
	s.MustFail(4, send, "overlaps", "from line 2 on")
	s.wantBalance(2, 1130)
	s.want(0, "Not all of your earlier payments", interrupted("house")...) // It may read neither account.
}

func TestANewFileBetweenThousandsOfQuietAccountsIsPaid(t *testing.T) {
	const lines = 14_000
	s := startSession(t, testcluster.Options{})
	var text strings.Builder
	for first := uint64(100); first < 100+2*lines; first += 2000 {
		s.MustRun("open", fmt.Sprint(first), "--count", "2000", "--amount", "10", "--from", "1")
	}
	for i := range uint64(lines) {
		text.WriteString(transferLine(100+i, 100+lines+i, 3))
	}
	s.want(0, "0 refused", "bulk", s.write("pay", text.String()))
}

func TestAFileThatWasStoppedBeforeItsFirstLineIsComparedBeyondAGlance(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.begin(0, ledger.Referenced{
		Reference: ledger.Reference{Text: "R", Date: time.Date(2025, 12, 21, 0, 0, 0, 0, time.UTC)}, Command: ledger.Transfer{From: 1, To: 2, Amount: 20},
	})
	s.MustRun("transfer", "1", "2", "20")
	s.MustRun("bulk", s.write("busy", strings.Repeat(transferLine(1, 2, 1), 1100)))
	s.MustFail(4, []string{"bulk", s.write("pay", withReference("R", transferLine(1, 2, 20)))}, "overlaps")
	s.wantBalance(2, 1120)
}

func TestAFileFromBeforeTheSwitchSaysThatItCouldNotCompareAll(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	s.MustRun("open", "2")
	f := s.interruptedByIDs("pay", 7, "T")
	s.MustRun("upgrade", "finish")
	s.MustRun("bulk", s.write("others", strings.Repeat(transferLine(1, 2, 1), 17_000)), "--new")
	if out := s.Run("bulk", f.path, "--new", "--json"); out.Code != 0 || !strings.Contains(out.Stdout, "partly_compared") || out.Stderr == "" {
		t.Errorf("it says %+v", out)
	}
}

func TestAFileWithReferencesThatWasStoppedBeforeItsFirstLineNeedsNoFlag(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "2")
	s.MustRun("mandate", "1", "house", "100")
	s.beginAs("house", "", ledger.RefuseOverlap, 0, ledger.Referenced{
		Reference: ledger.Reference{Text: "R", Date: time.Date(2025, 12, 21, 0, 0, 0, 0, time.UTC)}, Command: ledger.Transfer{From: 1, To: 2, Amount: 20},
	})
	s.want(0, "1 booked", "bulk", s.write("pay", withReference("R", transferLine(1, 2, 20))), "--connection", s.UserDir("house"))
}
