//go:build knownbugs

package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

// Small bounds stand for the defaults at full rate.
func TestAnHonestOwnerMeetsNoWallOfDatedReferences(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("bounds", "recent_references=128", "dated=256")
	var flood strings.Builder
	for n := range 2000 {
		fmt.Fprintf(&flood, `{"opaque": "", "reference": {"text": "flood %d", "date": %q}}`+"\n", n, time.Now().UTC().Format(time.RFC3339))
	}
	switch out := s.Run("bulk", s.writePayable("flood", flood.String()), "--batch", "flood"); {
	case strings.Contains(out.Stdout, "full"):
		knownbugs.Show(t, "references that fit on the disk are refused as full")
	case out.Code != 0:
		t.Fatalf("%+v", out)
	}
}
