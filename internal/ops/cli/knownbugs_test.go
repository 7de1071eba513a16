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
	for n := 0; n < 400; n += 100 {
		s.forgetLines(n)
	}
	if out := s.Run(pay...); strings.Contains(out.Stdout+out.Stderr, "too_old") {
		knownbugs.Show(t, "today's reference is forgotten: %s", out.Stderr)
	}
}

func TestAProgramOpensAHighNumberWithAMemoAsLongAsAClaims(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("bulk", s.write("pay", transferLine(1, 2, 5)), "--batch", "may")
	open := client.NewCommand(ledger.Open{Account: 1 << 63}.Encode(), []byte(strings.Repeat("m", 41)))
	receipt := logtest.Must(s.Client("admin").Submit(s.Context(), open))
	if code := logtest.Must(ledger.ParseResult(receipt.Result)).Code; code != ledger.OK {
		knownbugs.Show(t, "the open is %v", code)
	}
}
