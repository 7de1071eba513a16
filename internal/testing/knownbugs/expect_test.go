//go:build knownbugs

package knownbugs

import (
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

// patience ends a test that hangs.
const patience = 10 * time.Minute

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
			case v.fails(b.certain):
				t.Errorf("it %s. If the bug is fixed, make this an ordinary test and take it out of the known issues.\n%s", v, said)
			default:
				t.Skipf("%s%s %s this time\n%s", unconfirmed, b.name, v, said[max(len(said)-2000, 0):])
			}
		})
	}
}

func (b bug) try(t *testing.T, programs string) (verdict, []byte) {
	if b.script != "" {
		said, code := run(t, programs, ".", logtest.Must(filepath.Abs(filepath.Join("testdata", b.script))))
		return judgeScript(string(said), code), said
	}
	said, code := run(t, programs, b.pkg, filepath.Join(programs, filepath.Base(b.pkg)+".test"), "-test.v", "-test.run", "^"+b.test+"$")
	return judgeTest(b.test, string(said), code), said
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
		return []byte(err.Error()), notStarted
	}
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // Mostly nothing is left.
	return said, command.ProcessState.ExitCode()
}
