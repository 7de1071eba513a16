//go:build knownbugs

package knownbugs

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
)

// patience ends a test that hangs. It then counts as not run.
const patience = 5 * time.Minute

type verdict string

const (
	shown    verdict = "fails, as expected"
	notShown verdict = "passes"
	notRun   verdict = "could not be run"
)

func TestOpenBugsStillShow(t *testing.T) {
	programs := t.TempDir()
	compile := []string{"go", "test", "-c", "-vet=off", "-tags", "knownbugs,slow", "-o", programs}
	for _, b := range open {
		if b.pkg != "" && !slices.Contains(compile, b.pkg) {
			compile = append(compile, b.pkg)
		}
	}
	for _, build := range [][]string{compile, {"go", "build", "-o", programs, "./cmd/tally"}} {
		if said, code := run(t, programs, ".", build...); code != 0 {
			t.Fatalf("%s", said)
		}
	}
	for _, b := range open {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			switch v, said := b.try(t, programs); {
			case v == shown:
				t.Logf("it %s", v)
			case b.certain:
				t.Errorf("it %s. If the bug is fixed, make this an ordinary test and take it out of the known issues.\n%s", v, said)
			default:
				t.Skipf("it %s this time:\n%s", v, said[max(len(said)-2000, 0):])
			}
		})
	}
}

func (b bug) try(t *testing.T, programs string) (verdict, []byte) {
	if b.script != "" {
		said, code := run(t, programs, ".", logtest.Must(filepath.Abs(filepath.Join("testdata", b.script))))
		return judge(code == 1, code == 0), said
	}
	said, _ := run(t, programs, b.pkg, filepath.Join(programs, filepath.Base(b.pkg)+".test"), "-test.v", "-test.run", "^"+b.test+"$")
	ended := func(how string) bool { return bytes.Contains(said, []byte("--- "+how+": "+b.test+" ")) }
	return judge(ended("FAIL") && bytes.Contains(said, []byte(shows)), ended("PASS")), said
}

func judge(failed, passed bool) verdict {
	switch {
	case failed:
		return shown
	case passed:
		return notShown
	}
	return notRun
}

// run runs a program in a folder of the project, and ends whatever that leaves running.
func run(t *testing.T, programs, dir string, argv ...string) (said []byte, code int) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Dir, command.WaitDelay = filepath.Join(projectRoot, dir), time.Second
	command.Env = append(os.Environ(), "TALLY="+filepath.Join(programs, "tally"), "PYTHONDONTWRITEBYTECODE=1", "AWS_EC2_METADATA_DISABLED=true")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	said, err := command.CombinedOutput()
	if command.Process == nil {
		return []byte(err.Error()), -1
	}
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // Mostly nothing is left.
	return said, command.ProcessState.ExitCode()
}
