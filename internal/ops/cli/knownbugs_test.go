//go:build knownbugs

package cli_test

import (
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

func TestAProgramOpensAHighNumberAfterItsNameHasSentAFile(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("bulk", s.write("pay", transferLine(1, 2, 5)))
	open := client.Command{ID: client.NewID(), Data: ledger.Open{Account: 1 << 63}.Encode()}
	receipt := logtest.Must(s.Client("admin").Submit(s.Context(), open))
	if code := logtest.Must(ledger.ParseResult(receipt.Result)).Code; code != ledger.OK {
		knownbugs.Show(t, "the open is %v", code)
	}
}

func TestALineThatWasPaidByHandIsNotPaidAgainHoweverBusyItsAccountIs(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "5")
	s.MustRun("transfer", "1", "5", "7")
	s.MustRun("bulk", s.write("others", payments(1000)))
	s.Run("bulk", s.write("pay", transferLine(1, 5, 7)))
	if balance := s.field("balance", "balance", "5"); balance != "7" {
		knownbugs.Show(t, "one bill of 7 has paid %s", balance)
	}
}
