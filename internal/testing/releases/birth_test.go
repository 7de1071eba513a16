//go:build slow

package releases

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

// A release before 02f908de would take the genesis for one of rules 2, which have neither notaries nor listed keys.
func TestNoReleaseStartsANewCluster(t *testing.T) {
	t.Parallel()
	voter := testcluster.New(t, testcluster.Options{NoNotaries: true}).Voters[0]
	// A release complains of a field that it lacks before it looks at the version, and an operator may then take that field out.
	path := filepath.Join(voter.Dir, config.NodeFile)
	var settings map[string]any
	testkit.Must(t, jsonfile.Read(path, &settings))
	delete(settings, "first_owners")
	testkit.Must(t, jsonfile.Write(path, settings, 0o600))
	for _, release := range testprogram.Releases {
		program := testprogram.Release(t, release)
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
		out, err := exec.CommandContext(ctx, program, "voter", "--config", voter.Dir, "--mark-dir", voter.MarkDir).CombinedOutput()
		cancel()
		want := `this build reads files with "version": 1`
		if release == testprogram.Release6 {
			want = "run the build that made it"
		}
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v: %s", release, err, out)
		}
	}
}
