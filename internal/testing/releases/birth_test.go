//go:build slow

package releases

import (
	"context"
	"os/exec"
	"strings"
	"testing"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

// A release would take the genesis for one of rules 2, which have neither notaries nor listed keys.
func TestNoReleaseStartsANewCluster(t *testing.T) {
	t.Parallel()
	voter := testcluster.New(t, testcluster.Options{}).Voters[0]
	for _, release := range testprogram.Releases {
		program := testprogram.Release(t, release)
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
		out, err := exec.CommandContext(ctx, program, "voter", "--config", voter.Dir, "--mark-dir", voter.MarkDir).CombinedOutput()
		cancel()
		// A release complains of a field that it lacks before it looks at the version.
		if err == nil || !strings.Contains(string(out), `this build reads files with "version": 1`) && !strings.Contains(string(out), "node.json: line") {
			t.Errorf("%s: %v: %s", release, err, out)
		}
	}
}
