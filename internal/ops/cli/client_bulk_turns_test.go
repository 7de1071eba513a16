package cli_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// during starts the senders, and calls fault in the middle of their file, which must pay account 2. The caller waits for them.
//
// Left alone, a sender might finish before the test looks. So senders and voters run in turns, and a turn pays at most one window
// of lines. The senders are frozen while fault runs, and the voters have just got their last window.
func (s session) during(fault func(), senders ...*exec.Cmd) {
	s.t.Helper()
	settings := s.ClientConfig("admin")
	settings.Unproved = true // Under rules 3 a proof waits for the next state hash.
	admin, ctx := logtest.Must(client.NewReader(settings)), s.Context()
	defer admin.Close()
	paid := func() int64 {
		payee, err := admin.Balance(ctx, 2, client.Freshness{Barrier: true})
		if !errors.Is(err, client.ErrNotFound) { // The file may open it.
			testkit.Must(s.t, err)
		}
		return payee.Balance
	}
	before := paid()
	s.sendersTurn(senders, (*exec.Cmd).Start)
	for underWay := false; !underWay; s.sendersTurn(senders, wake) {
		underWay = paid() >= before+200
	}
	fault()
	for _, sender := range senders {
		testkit.Must(s.t, wake(sender))
	}
}

// sendersTurn lets the senders run while no voter does. It fails the test if they have all ended.
func (s session) sendersTurn(senders []*exec.Cmd, begin func(*exec.Cmd) error) {
	s.t.Helper()
	for _, voter := range s.Voters {
		voter.Pause()
		defer voter.Resume()
	}
	for _, sender := range senders {
		testkit.Must(s.t, begin(sender))
	}
	time.Sleep(20 * time.Millisecond) // A slow machine takes more turns.
	for _, sender := range senders {
		testkit.Must(s.t, sender.Process.Signal(syscall.SIGSTOP))
		testcluster.AwaitFrozen(sender.Process.Pid)
	}
	if !slices.ContainsFunc(senders, alive) {
		s.t.Fatal("the fault comes too late: every sender has ended")
	}
}

func wake(sender *exec.Cmd) error { return sender.Process.Signal(syscall.SIGCONT) }

// alive is for a process that nobody has waited for.
func alive(sender *exec.Cmd) bool {
	return !strings.Contains(string(logtest.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", sender.Process.Pid)))), "(zombie)")
}

func exitCode(sender *exec.Cmd) int {
	_ = sender.Wait() // The code says more.
	return sender.ProcessState.ExitCode()
}

func (s session) killDuring(sender *exec.Cmd) {
	s.t.Helper()
	s.during(func() { testkit.Must(s.t, sender.Process.Kill()) }, sender)
	testkit.WantMessage(s.t, sender.Wait(), "killed")
}
