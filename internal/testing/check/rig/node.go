package rig

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tally/internal/testing/check/record"
)

// node is one machine. Whoever holds busy may use its process and its disk.
type node struct {
	record.Target
	place         int // of its seat, if it is a voter
	folder, marks string

	busy    sync.Mutex
	binary  string
	process *os.Process // nil while it is down
	ended   chan struct{}
	damaged bool // its files were corrupted, so it may refuse to run
	exits   int  // since then
	copyDir string
	copyAt  int64
	gone    atomic.Bool  // swapped out
	shaken  atomic.Int32 // faults that have cost it its mark or data since it was last seen proven
}

func (n *node) data() string { return filepath.Join(n.folder, "data") }

func (r *Rig) logPath(n *node) string { return filepath.Join(r.Dir, n.Name+".log") }

func (r *Rig) start(n *node) {
	args := []string{"voter", "--config", n.folder}
	if n.Learner {
		args[0] = "learner"
	}
	for _, peer := range r.Voters() {
		if peer.Name != n.Name {
			args = append(args, "--peer", peer.Address)
		}
	}
	log, err := os.OpenFile(r.logPath(n), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if !r.must(err) {
		return
	}
	defer log.Close()
	command := exec.Command(n.binary, args...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, dieWithParent()
	if !r.must(command.Start()) {
		return
	}
	ended := make(chan struct{})
	go func() {
		_ = command.Wait() // noteExit tells a kill from an exit
		close(ended)
	}()
	n.process, n.ended = command.Process, ended
	r.record.Update(func() { r.record.Starts++ })
	r.record.Tell("%s starts", n.Name)
}

// upgrade takes effect at the node's next start.
func (r *Rig) upgrade(n *node) {
	if n.binary != r.binaries.Binary {
		n.binary = r.binaries.Binary
		n.shake() // the earlier build's mark is not trusted
		r.record.Update(func() { r.record.Faults["upgrade"]++ })
		r.record.Tell("%s is upgraded", n.Name)
	}
}

func (r *Rig) kill(n *node) {
	if n.process == nil || r.noteExit(n) {
		return
	}
	_ = n.process.Kill() // it may have just ended
	<-n.ended
	n.process = nil
}

// terminate demands that SIGTERM ends the process, and not by a panic.
func (r *Rig) terminate(n *node) error {
	_ = n.process.Signal(syscall.SIGTERM) // it may have just ended
	select {
	case <-n.ended:
		n.process = nil
	case <-time.After(stopLimit):
		r.kill(n)
		return fmt.Errorf("%s still ran %v after SIGTERM", n.Name, stopLimit)
	}
	log, err := os.ReadFile(r.logPath(n))
	if panicked(log) {
		return fmt.Errorf("%s panicked", n.Name)
	}
	return err
}

func panicked(log []byte) bool { return bytes.Contains(log, []byte("\ngoroutine ")) }

// differentTail is part of what a voter logs when another has signed a different tail.
const differentTail = "signed a different tail"

// agreed demands that a voter never found another tail than its own for the same slot. It outlives that, and no answer shows it.
func (r *Rig) agreed(n *node) error {
	log, err := os.ReadFile(r.logPath(n))
	if bytes.Contains(log, []byte(differentTail)) {
		return fmt.Errorf("%s and another voter signed different tails for one slot", n.Name)
	}
	if errors.Is(err, fs.ErrNotExist) { // it never started
		return nil
	}
	return err
}

// noteExit reports whether the process has ended by itself. Only a damaged node may, and never by a panic.
func (r *Rig) noteExit(n *node) bool {
	select {
	case <-n.ended:
	default:
		return false
	}
	n.process = nil
	n.exits++
	log, err := os.ReadFile(r.logPath(n))
	r.must(err)
	last := bytes.TrimSpace(log[max(0, len(log)-400):])
	r.record.Tell("%s ended by itself: %q", n.Name, last)
	if !n.damaged || panicked(log) {
		r.must(fmt.Errorf("%s ended by itself: %q", n.Name, last))
	}
	return true
}

// supervise restarts a node that ended, as systemd would. One that refuses its damaged disk three times gets an empty one.
func (r *Rig) supervise(n *node) {
	if !n.busy.TryLock() {
		return
	}
	defer n.busy.Unlock()
	if n.process != nil && !r.noteExit(n) || n.gone.Load() {
		return
	}
	if n.damaged && n.exits >= 3 {
		r.record.Tell("%s refuses its damaged disk, and gets an empty one", n.Name)
		r.must(os.RemoveAll(n.data()))
		n.shake()
		n.exits = 0
	}
	r.start(n)
}

// freeze stops the process, and waits until none of its threads can still write.
func (r *Rig) freeze(n *node) (thaw func()) {
	if n.process == nil {
		return func() {}
	}
	_ = n.process.Signal(syscall.SIGSTOP) // supervise notices a process that has ended
	for deadline := time.Now().Add(time.Minute); !stopped(n.process.Pid) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return func() { _ = n.process.Signal(syscall.SIGCONT) }
}

func stopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		if stat, err := os.ReadFile(path); err == nil && !bytes.Contains(stat, []byte(") T ")) {
			return false
		}
	}
	return true
}
