//go:build knownbugs

package knownbugs

import (
	"flag"
	"path/filepath"
	"testing"

	"tally/internal/testing/kit/logtest"
)

var withDrills = flag.Bool("drills", false, "run the drills, each of which takes three cores for up to three minutes")

func TestDrillsStillShowTheirBugs(t *testing.T) {
	if !*withDrills {
		t.Skipf("%sof each of %d drills was not tried; .ci/run drills tries them", unconfirmed, len(drills()))
	}
	programs := t.TempDir()
	if said, code := run(t, programs, ".", "go", "build", "-o", programs, "./cmd/tally"); code != 0 {
		t.Fatalf("%s", said)
	}
	for name, script := range drills() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if said, code := run(t, programs, ".", "python3", logtest.Must(filepath.Abs(script))); code != 1 {
				t.Errorf("it exits %d. If the bug is fixed, give it an ordinary test and take it out of the known issues.\n%s", code, said)
			}
		})
	}
}
