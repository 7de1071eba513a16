package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/testcluster"
)

// The bound on those in memory is lowered, so that 400 lines stand for five minutes at full rate.
func TestAReferenceIsRememberedForNinetyDaysAtAnyRate(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "5")
	began := time.Now().UTC().Add(-10 * time.Minute)
	second := func(n int) string { return began.Add(time.Duration(n) * time.Second).Format(time.RFC3339) }
	pay := []string{"transfer", "1", "5", "1", "--reference", "FIRST", "--date", second(0)}
	s.MustRun(pay...)
	s.MustRun("bounds", "recent_references=128")
	var flood strings.Builder
	for n := range 400 {
		fmt.Fprintf(&flood, `{"opaque": "", "reference": {"text": "flood %d", "date": %q}}`+"\n", n, second(n+1))
	}
	s.want(0, "400 booked", "bulk", s.writePayable("flood", flood.String()), "--batch", "flood")
	if out := s.Run(append(pay, "--json")...); !strings.Contains(out.Stdout+out.Stderr, "duplicate") {
		t.Errorf("a reference of ten minutes ago is forgotten: %+v", out)
	}
}

// Small bounds stand for the defaults at full rate.
func TestAnHonestOwnerMeetsNoWallOfReferences(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("bounds", "recent_references=128", "dated=256", "undated=256")
	var flood strings.Builder
	for n := range 2000 {
		fmt.Fprintf(&flood, `{"opaque": "", "reference": {"text": "dated %d", "date": %q}}`+"\n", n, time.Now().UTC().Format(time.RFC3339))
		fmt.Fprintf(&flood, `{"opaque": "", "reference": {"text": "undated %d"}}`+"\n", n)
	}
	s.want(0, "4000 booked", "bulk", s.writePayable("flood", flood.String()), "--batch", "flood")
}
