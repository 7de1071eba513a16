//go:build knownbugs

package cli_test

import (
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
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
