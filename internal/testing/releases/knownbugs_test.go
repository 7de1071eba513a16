//go:build knownbugs && slow

package releases

import (
	"syscall"
	"testing"

	"tally/internal/testing/knownbugs"
)

func TestASearchOfTheSixthReleaseStopsNoOtherCommand(t *testing.T) {
	r, _ := startWithOldReferences(t)
	away, lacking := r.Voters[1], r.Voters[2]
	r.stop(syscall.SIGTERM, lacking)
	lacking.LoseRuns()
	lacking.Start()
	r.AwaitVoting()
	r.stop(syscall.SIGKILL, away)
	r.MustRun("open", "1", "--issuing")
	r.MustRun("open", "2")
	r.Run("transfer", "1", "2", "10", "--reference", "new", "--timeout", "5s")
	if out := r.Run("transfer", "1", "2", "10", "--timeout", "20s"); out.Code != 0 {
		knownbugs.Show(t, "a transfer with no reference ends with the code %d: %s", out.Code, out.Stderr)
	}
}
