package testprogram

import (
	"os/exec"
	"strings"
	"testing"
)

// CI runs this first, so that no cluster waits beside these builds.
func TestEveryReleaseBuildsAndRuns(t *testing.T) {
	for _, release := range Releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			out, err := exec.CommandContext(t.Context(), Release(t, release), "--help").CombinedOutput()
			if err != nil || !strings.Contains(string(out), "voter") {
				t.Errorf("%v: %s", err, out)
			}
		})
	}
}
