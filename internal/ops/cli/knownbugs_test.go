//go:build knownbugs

package cli_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

func TestALineThatWasPaidIsNotPaidAgainOnceItHasAReference(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("bulk", s.write("first", "from,to,amount\n1,2,5\n"))
	s.Run("bulk", s.write("again", "from,to,amount,reference,date\n1,2,5,INV-17,2025-12-21\n"))
	if balance := s.field("balance", "balance", "2"); balance != "5" {
		knownbugs.Show(t, "one line of 5 has paid %s", balance)
	}
}

func TestALineBesideIDsIsRememberedAcrossTheSwitch(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	s.MustRun("open", "2")
	s.MustRun("open", "3")
	path := s.write("mixed", withID(client.NewID(), transferLine(1, 3, 1))+transferLine(1, 2, 5))
	s.MustRun("bulk", path, "--new")
	s.MustRun("upgrade", "finish")
	s.Run("bulk", s.write("again", transferLine(1, 2, 5)), "--new")
	if balance := s.field("balance", "balance", "2"); balance != "5" {
		knownbugs.Show(t, "one line of 5 has paid %s", balance)
	}
}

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

// The horizon is lowered, so that a shorter file outlasts it.
func TestALongFileWithIDsIsPaidUnderAMandate(t *testing.T) {
	const lines = 20_000
	s := startSession(t, testcluster.Options{Horizon: 5 * time.Second, Clients: []string{"house"}})
	s.MustRun("open", "2", "--amount", fmt.Sprint(lines), "--from", "1")
	s.MustRun("open", "3")
	s.MustRun("mandate", "2", "house", fmt.Sprint(lines))
	var text strings.Builder
	for range lines {
		text.WriteString(withID(client.NewID(), transferLine(2, 3, 1)))
	}
	out := s.Run("bulk", s.write("debits", text.String()), "--connection", s.UserDir("house"))
	if paid := s.field("balance", "balance", "3"); paid != fmt.Sprint(lines) {
		knownbugs.Show(t, "%s of %d lines were paid: %.300s", paid, lines, out.Stderr)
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

func TestTheRestOfAFileIsNotPaidAgainForALeftOverNew(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	s.MustRun("open", "2")
	f := s.interruptedByIDs("pay", 1, "T")
	s.MustRun("upgrade", "finish")
	s.MustRun("bounds", "references=64")
	s.MustRun("bulk", s.write("part", f.lines[1]), "--new")
	s.forgetLines(1)
	s.Run("bulk", f.path, "--new")
	if paid := logtest.Must(strconv.Atoi(s.field("balance", "balance", "2"))); paid > 1+2+3+4+5+6 {
		knownbugs.Show(t, "lines of 1 to 6 have paid %d", paid)
	}
}

func TestALongFileWithIDsIsPaidThoughItHasLegs(t *testing.T) {
	const lines = 20_000
	s := startSession(t, testcluster.Options{Horizon: 5 * time.Second})
	s.MustRun("open", "2", "--amount", fmt.Sprint(lines), "--from", "1")
	s.MustRun("open", "3")
	var text strings.Builder
	for i := range lines {
		line := transferLine(2, 3, 1)
		if i%100 == 0 {
			line = `{"legs": {"transfers": [{"from": 2, "to": 3, "amount": 1}]}}` + "\n"
		}
		text.WriteString(withID(client.NewID(), line))
	}
	out := s.Run("bulk", s.write("payroll", text.String()))
	if paid := s.field("balance", "balance", "3"); paid != fmt.Sprint(lines) {
		knownbugs.Show(t, "%s of %d lines were paid: %.300s", paid, lines, out.Stderr)
	}
}
