// Package child runs a tally node as a child process, with its output in a log file.
// On Linux the child is told to stop if its parent dies, so none is left behind.
package child

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// StopGrace is how long Stop waits before it kills.
const StopGrace = 30 * time.Second

// Process is a running or ended child.
type Process struct {
	process *os.Process
	logPath string
	done    chan struct{}
	err     error
}

// Start runs the current executable again, as "tally ARGS...", appending its output to logPath.
func Start(logPath string, args ...string) (*Process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := &exec.Cmd{Path: executable, Args: append([]string{"tally"}, args...), Stdout: log, Stderr: log, SysProcAttr: attributes()}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &Process{process: command.Process, logPath: logPath, done: make(chan struct{})}
	go func() {
		p.err = command.Wait()
		close(p.done)
	}()
	return p, nil
}

// PID is the process id.
func (p *Process) PID() int { return p.process.Pid }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the end. If the process failed, the error quotes the end of its log.
func (p *Process) Wait() error {
	<-p.done
	if p.err == nil {
		return nil
	}
	return fmt.Errorf("%w; %s ends:\n%s", p.err, p.logPath, LogTail(p.logPath, 5))
}

// Signal sends a signal, unless the process has ended.
func (p *Process) Signal(signal syscall.Signal) { _ = p.process.Signal(signal) }

// Stop asks the process to end, and waits for it.
func (p *Process) Stop() error {
	p.Signal(syscall.SIGTERM)
	p.wake()
	select {
	case <-p.done:
		return p.Wait()
	case <-time.After(StopGrace):
		p.Signal(syscall.SIGKILL)
		return errors.Join(fmt.Errorf("it did not stop within %s", StopGrace), p.Wait())
	}
}

// LogTail returns up to the last lines of a log file.
func LogTail(path string, lines int) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, _ = file.Seek(-64<<10, io.SeekEnd) // a shorter file is read from its start
	data, _ := io.ReadAll(file)
	all := bytes.Split(bytes.TrimSpace(data), []byte("\n"))
	return bytes.Join(all[max(0, len(all)-lines):], []byte("\n"))
}
