package testcluster

import (
	"os"
	"os/exec"
	"slices"
	"syscall"

	"tally/internal/ops/operator"
)

// StartUnder starts the node after a line of Bash, such as "ulimit -n 256", with standard error going to
// stderr, or nowhere if that is nil. The test owns the process, which is killed when the test ends.
func (n *Node) StartUnder(bash string, stderr *os.File, args ...string) *exec.Cmd {
	c := n.cluster
	c.t.Helper()
	c.needProcesses()
	self, err := os.Executable()
	c.must(err)
	script := []string{"-c", bash + "\n" + `exec -a tally "$0" "$@"`, self}
	command := exec.CommandContext(c.t.Context(), "bash", slices.Concat(script, n.commandLine(), args)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if stderr != nil {
		command.Stderr = stderr
	}
	c.must(command.Start())
	c.t.Cleanup(func() { _ = command.Wait() })
	return command
}

// AwaitVoting waits until the first three voters vote, however they were started.
func (c *Cluster) AwaitVoting() {
	c.t.Helper()
	for _, n := range c.Voters {
		c.Await(func() error { return c.Operator.Probe(c.t.Context(), n.Address, operator.Ready) })
	}
}
