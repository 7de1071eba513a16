package operator_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// beforePermits is the last release whose voters took any three as a quorum.
const beforePermits = "536a348"

func buildRelease(t *testing.T, commit string) string {
	t.Helper()
	dir := t.TempDir()
	if testing.Short() || exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run() != nil {
		t.Skip("this builds an earlier release from the repository's history")
	}
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -buildvcs=false ./cmd/tally`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, "build", commit, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return filepath.Join(dir, "tally")
}

func TestStatusSaysThatAnOldBuildVoidsTheGuarantee(t *testing.T) {
	t.Parallel()
	program := buildRelease(t, beforePermits)
	c := testcluster.New(t, testcluster.Options{Unattended: true})
	a := c.Voters[0]
	old := exec.CommandContext(t.Context(), program, "voter", "--config", a.Dir, "--mark-dir", a.MarkDir)
	testkit.Must(t, old.Start())
	c.AwaitAlarm("a", "voter_old_build")
	testkit.Must(t, old.Process.Kill())
	_ = old.Wait() // It was killed.
	a.Start()
	a.Status()
	c.AwaitCleared("voter_old_build")
}
