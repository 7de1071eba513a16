// Package process keeps the lab's child processes and scratch folders in hand.
//
// A child never outlives the lab, however the lab ends. A [Service] runs exactly when nothing holds
// it down, so faults may overlap, and it reports any exit that the lab did not cause. A [Workspace]
// is private to one run and is deleted with it, or by the next run if the lab was killed.
// The package needs Linux.
package process

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	stopGrace      = 10 * time.Second
	logTailBytes   = 2000
	logSearchBytes = 1 << 20
)

// Command is exec.CommandContext for a child that dies with the lab and does not get the terminal's signals.
func Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

// Starter starts a command, perhaps in another network namespace. [exec.Cmd.Start] is one.
type Starter func(*exec.Cmd) error

// Output runs a command to its end. An error includes what the command said on standard error.
func (start Starter) Output(ctx context.Context, program string, args ...string) ([]byte, error) {
	var output, complaint bytes.Buffer
	cmd := Command(ctx, program, args...)
	cmd.Stdout, cmd.Stderr = &output, &complaint
	err := start(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return output.Bytes(), fmt.Errorf("%s %s: %w: %s", program, args[0], err, bytes.TrimSpace(complaint.Bytes()))
	}
	return output.Bytes(), nil
}

// Service is a program that the lab starts, stops and pauses. It begins held down once.
type Service struct {
	Program string
	Args    []string
	Env     []string // on top of the lab's own
	Nice    int      // on top of the lab's own
	Idle    bool     // it gets a processor only while nothing else wants one
	// TimerSlack is how late the kernel may end its sleeps, if that is not to be the default.
	TimerSlack time.Duration
	CPUs       []int // the only processors that it may use, if any are listed
	// Start starts each run; nil starts it here.
	Start Starter
	// Log is the file that the output of every run is appended to.
	Log string
	// Crashed is told of an exit that the lab did not ask for.
	Crashed func(error)

	mu       sync.Mutex
	released int // the service runs when this is one
	pauses   int
	closed   bool
	current  *child
	past     Usage // of the runs that have ended
}

type child struct {
	*os.Process
	exited   chan struct{}
	stopping chan struct{}
	last     Usage
}

// Release undoes one Hold, and starts the program if none is left.
func (s *Service) Release() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.released++; s.released < 1 || s.closed {
		return nil
	}
	log, err := os.OpenFile(s.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	argv := onProcessors(s.CPUs, append([]string{s.Program}, s.Args...))
	if s.Idle {
		argv = append([]string{"chrt", "--idle", "0"}, argv...)
	}
	cmd := Command(context.Background(), argv[0], argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), s.Env...), log, log
	start := s.Start
	if start == nil {
		start = (*exec.Cmd).Start
	}
	if err := withTimerSlack(s.TimerSlack, func() error { return start(cmd) }); err != nil {
		return fmt.Errorf("start %s: %w", s.Program, err)
	}
	c := &child{Process: cmd.Process, exited: make(chan struct{}), stopping: make(chan struct{})}
	s.current = c
	if s.Nice != 0 {
		// The group covers the threads that exist already.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, c.Pid, ownNice()+s.Nice)
	}
	if s.pauses > 0 {
		_ = c.Signal(syscall.SIGSTOP)
	}
	go s.await(cmd, c)
	return nil
}

// withTimerSlack lends the slack to this thread, from which a process inherits it.
func withTimerSlack(slack time.Duration, start func() error) error {
	if slack != 0 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		set := func(d time.Duration) { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(d), 0, 0, 0) } // It only saves time.
		set(slack)
		defer set(0)
	}
	return start()
}

func (s *Service) await(cmd *exec.Cmd, c *child) {
	defer close(c.exited)
	_ = cmd.Wait()
	select {
	case <-c.stopping:
	default:
		s.Crashed(fmt.Errorf("it ended by itself (%s); its log says:\n%s", cmd.ProcessState, s.logTail()))
	}
}

// Hold ends the program with a signal and keeps it down until Release. It returns once the process is gone.
func (s *Service) Hold(signal syscall.Signal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.released--
	s.end(signal)
}

// Close ends the program for good.
func (s *Service) Close(signal syscall.Signal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.end(signal)
}

func (s *Service) end(signal syscall.Signal) {
	c := s.current
	if c == nil {
		return
	}
	s.past = s.usage()
	s.past.Memory = 0
	close(c.stopping)
	_, _ = c.Signal(signal), c.Signal(syscall.SIGCONT)
	overdue := time.AfterFunc(stopGrace, func() { _ = c.Kill() })
	<-c.exited
	overdue.Stop()
	s.current = nil
}

// Pause freezes the program, and any later run of it, until resume is called.
func (s *Service) Pause() (resume func()) {
	s.countPause(1)
	return func() { s.countPause(-1) }
}

func (s *Service) countPause(change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	signal := syscall.SIGCONT
	if s.pauses += change; s.pauses > 0 {
		signal = syscall.SIGSTOP
	}
	if s.current != nil {
		_ = s.current.Signal(signal)
	}
}

// Signal sends a signal that does not end the program, if it is running.
func (s *Service) Signal(signal syscall.Signal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != nil {
		_ = s.current.Signal(signal)
	}
}

var lastWords = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// logTail is the start of the Go runtime's report of a crash, or else the end of the log.
func (s *Service) logTail() string {
	log, err := os.Open(s.Log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-logSearchBytes, io.SeekEnd) // a shorter log is read from its start
	tail, _ := io.ReadAll(log)
	from := max(0, len(tail)-logTailBytes)
	if found := lastWords.FindAllIndex(tail, -1); len(found) > 0 {
		from = found[len(found)-1][0]
	}
	return strings.TrimSpace(string(tail[from:min(from+logTailBytes, len(tail))]))
}
