package cli_test

import (
	"errors"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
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
	s.want(4, "denied", send...)
	s.MustRun("mandate", "1", "house", "100")
	s.want(4, "cannot be read back", append(send, "--skip-paid")...)
	s.want(0, "1 booked", append(send, "--skip-paid", "--new")...)
}

func TestAnInterruptedFileDoesNotPayALineThatWasPaidByHandMeanwhile(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	admin, first := s.Client("admin"), ledger.Transfer{From: 1, To: 2, Amount: 1}
	all := digestOf([]client.Command{{Data: first.Encode()}, {Data: ledger.Transfer{From: 1, To: 2, Amount: 10}.Encode()}})
	logtest.Must(admin.Book(s.Context(), ledger.BeginFile{File: ledger.Digest(all[:]), Round: 1, Lines: 2}, ""))
	logtest.Must(admin.Book(s.Context(), ledger.FileLine{File: ledger.Digest(all[:]), Round: 1, Number: 1, Command: first}, ""))
	s.MustRun("transfer", "1", "2", "10")
	s.MustFail(4, []string{"bulk", s.write("pay", transferLine(1, 2, 1)+transferLine(1, 2, 10))}, "overlaps", "from line 2 on")
	s.wantBalance(2, 11)
}

func TestOnlyARetryLooksForPaymentsInTheArchive(t *testing.T) {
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
