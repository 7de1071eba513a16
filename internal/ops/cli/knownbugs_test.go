//go:build knownbugs

package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

// The bound is lowered, so that 400 lines stand for seven minutes at full rate.
func TestAReferenceIsRememberedForNinetyDaysAtAnyRate(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "5")
	pay := []string{"transfer", "1", "5", "1", "--reference", "FIRST", "--date", time.Now().UTC().Format(time.DateOnly)}
	s.MustRun(pay...)
	s.MustRun("bounds", "references=128")
	s.MustRun("bulk", s.write("flood", payments(200)))
	if out := s.Run(pay...); strings.Contains(out.Stdout+out.Stderr, "too_old") {
		knownbugs.Show(t, "today's reference is forgotten: %s", out.Stderr)
	}
}

func TestAProgramOpensAHighNumberWithAMemoAsLongAsAClaims(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("bulk", s.write("pay", transferLine(1, 2, 5)))
	open := client.NewCommand(ledger.Open{Account: 1 << 63}.Encode(), []byte(strings.Repeat("m", 41)))
	receipt := logtest.Must(s.Client("admin").Submit(s.Context(), open))
	if code := logtest.Must(ledger.ParseResult(receipt.Result)).Code; code != ledger.OK {
		knownbugs.Show(t, "the open is %v", code)
	}
}

func TestALineWithAReferenceDoesNotRepeatAPaymentByHand(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "5")
	s.MustRun("transfer", "1", "5", "7")
	s.Run("bulk", s.write("pay", withReference("R", transferLine(1, 5, 7))))
	if balance := s.field("balance", "balance", "5"); balance != "7" {
		knownbugs.Show(t, "one bill of 7 has paid %s", balance)
	}
}

// The word that --new gives is false here.
func TestALineFromBeforeTheSwitchIsNotPaidAgainHoweverBusyItsAccountIs(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	f := s.interruptedByIDs("pay", 7, "T") // to account 2, which is opened below
	s.MustRun("upgrade", "finish")
	s.MustRun("open", "2")
	logtest.Must(s.Client("admin").Submit(s.Context(), f.commands[1])) // as the second release's command goes on
	s.MustRun("bulk", s.write("others", strings.Repeat(transferLine(1, 2, 1), 17_000)), "--new")
	s.Run("bulk", s.write("again", f.lines[1]), "--new")
	if balance := s.field("balance", "balance", "2"); balance != "17008" {
		knownbugs.Show(t, "17,000 lines of 1 and one of 8 have paid %s", balance)
	}
}

func TestAFileWhoseRestWentInAnotherIsPaidUnchangedUnderABatch(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.begin(1, ledger.Transfer{From: 1, To: 2, Amount: 1}, ledger.Transfer{From: 1, To: 2, Amount: 2})
	s.MustRun("bulk", s.write("rest", transferLine(1, 2, 2)))
	s.MustRun("transfer", "1", "2", "2")
	if out := s.Run("bulk", s.write("pay", transferLine(1, 2, 1)+transferLine(1, 2, 2)), "--batch", "next"); out.Code != 0 {
		knownbugs.Show(t, "next month's payment is refused: %v", out)
	}
}

func TestAFileWhoseIDsHaveExpiredIsFinishedAfterTheVotersHavePruned(t *testing.T) {
	s := startPruning(t)
	f := s.interruptedByIDs("pay", 1, "T")
	s.awaitIDsForgotten()
	s.pruneAll()
	if out := s.Run("bulk", f.path, "--new"); strings.Contains(out.Stderr, "the voters cannot say") {
		knownbugs.Show(t, "it stops: %s", out.Stderr)
		return
	}
	s.wantBalance(2, 21)
}

func TestAnInterruptedFileIsComparedHoweverManyAccountsItHas(t *testing.T) {
	const lines = 16_000
	s := startSession(t, testcluster.Options{})
	for first := uint64(100); first < 100+2*lines; first += 2000 {
		s.MustRun("open", fmt.Sprint(first), "--count", "2000", "--amount", "10", "--from", "1")
	}
	var commands []ledger.Command
	var text strings.Builder
	for i := range uint64(lines) {
		commands = append(commands, ledger.Transfer{From: 100 + i, To: 100 + lines + i, Amount: 3})
		text.WriteString(transferLine(100+i, 100+lines+i, 3))
	}
	s.begin(1, commands...)
	s.MustRun("transfer", fmt.Sprint(99+lines), fmt.Sprint(99+2*lines), "3")
	if out := s.Run("bulk", s.write("pay", text.String())); out.Code == 0 {
		knownbugs.Show(t, "its last line was paid again: %s", out.Stdout)
	} else if out.Code != 4 {
		t.Error(out)
	}
}

func TestABatchThatWasInterruptedBeforeTheSwitchIsComparedWithPaymentsSince(t *testing.T) {
	s, send := payByHandAcrossTheSwitch(t, 1, "--batch", "feb")
	if out := s.Run(send...); s.field("balance", "balance", "3") != "101" {
		knownbugs.Show(t, "its last line was paid again: %v", out)
	}
}
