//go:build unix

package client

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"tally/internal/base/wait"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAReadIsNotGivenUpForTheTimeThatItsProcessWasSuspended(t *testing.T) {
	const patience, inChild = 4 * time.Second, "TALLY_TEST_SUSPENDS_ITSELF"
	if os.Getenv(inChild) != "" {
		_, err := patiently(t.Context(), new(Reader), patience, func(ctx context.Context) (none struct{}, _ error) {
			time.Sleep(patience / 40)
			testkit.Must(t, syscall.Kill(os.Getpid(), syscall.SIGSTOP))
			time.Sleep(patience / 40) // The signal may come after the call has returned.
			wait.Sleep(ctx, patience/40)
			return none, context.Cause(ctx)
		})
		testkit.Must(t, err)
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), logtest.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), inChild+"=1"), os.Stderr
	testkit.Must(t, child.Start())
	var status syscall.WaitStatus
	logtest.Must(syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil))
	time.Sleep(patience)
	testkit.Must(t, child.Process.Signal(syscall.SIGCONT))
	if err := child.Wait(); err != nil {
		t.Errorf("the read failed on waking: %v", err)
	}
}
