package rig

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tally/internal/testing/check/record"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/tracedisk"
)

// node is one machine. Whoever holds busy may use its process and its disk.
type node struct {
	record.Target
	place         int // of its seat, if it is a voter or a notary
	notary        bool
	prunes        bool
	folder, marks string
	proxy         string // of a branch
	host          *network.Host
	disk          tracedisk.Control

	busy    sync.Mutex
	service *process.Service
	up      bool
	exit    atomic.Pointer[error] // set when the process ends by itself
	damaged bool                  // its files were corrupted, so it may refuse to run
	exits   int                   // since then
	copyDir string
	copyAt  int64
	earlier atomic.Bool  // it runs the earlier build
	gone    atomic.Bool  // swapped out
	back    atomic.Bool  // switched on again since
	lying   atomic.Bool  // it spoils what it relays
	shaken  atomic.Int32 // faults that have cost it its mark or data since it was last seen proven

	harms    atomic.Int32 // faults that may have cost it data, or changed its build
	troubled atomic.Int64 // Unix milliseconds: when its latest fault ends, or it last started
	saw      atomic.Pointer[sighting]
}

func (n *node) data() string    { return filepath.Join(n.folder, "data") }
func (n *node) lieFile() string { return filepath.Join(n.folder, "lie") }

func (r *Rig) start(n *node) {
	args := []string{"voter", "--config", n.folder}
	if n.Learner {
		args[0] = "learner"
	} else if n.notary {
		args[0] = "notary"
	}
	if n.Owner != "" {
		args = r.branchArguments(n)
	} else if r.labBuild {
		args = append(args, "--lab-disk", n.disk.Dir, "--lab-lie", n.lieFile())
	}
	n.service.Args, n.up = args, true
	r.must(n.service.Release())
	n.trouble(0)
	r.record.Update(func() { r.record.Starts++ })
	r.record.Tell("%s starts", n.Name)
	r.recount("a start of " + n.Name)
}

func (r *Rig) kill(n *node) {
	if n.up && !r.noteExit(n) {
		n.service.Hold(syscall.SIGKILL)
		n.up = false
	}
}

// stopLimit is when the runner gives up on SIGTERM. A node needs about a second to hand over its work and end.
const stopLimit = 10 * time.Second

// terminate demands that SIGTERM ends the process.
func (r *Rig) terminate(n *node) {
	if !n.up || r.noteExit(n) {
		return
	}
	began := time.Now()
	n.service.Hold(syscall.SIGTERM)
	n.up = false
	if time.Since(began) >= stopLimit {
		r.must(fmt.Errorf("%s still ran %v after SIGTERM", n.Name, stopLimit))
	}
}

// differentTail is part of what a voter logs when another has signed a different tail.
const differentTail = "signed a different tail"

// readLog demands that a node never panicked, and never found another tail than its own for the same slot.
// It outlives that, and no answer shows it.
func (r *Rig) readLog(n *node) error {
	log, err := os.ReadFile(n.service.Log)
	switch {
	case bytes.Contains(log, []byte(differentTail)):
		return fmt.Errorf("%s and another voter signed different tails for one slot", n.Name)
	case bytes.Contains(log, []byte("\ngoroutine ")):
		return fmt.Errorf("%s panicked", n.Name)
	case errors.Is(err, fs.ErrNotExist): // it never started
		return nil
	}
	return err
}

// noteExit reports whether the process has ended by itself. Only a damaged or retired node may.
func (r *Rig) noteExit(n *node) bool {
	exit := n.exit.Swap(nil)
	if exit == nil {
		return false
	}
	n.service.Hold(syscall.SIGKILL)
	n.up = false
	n.exits++
	said := (*exit).Error()
	said = said[max(0, len(said)-400):]
	r.record.Tell("%s ended by itself: %q", n.Name, said)
	signalled := says(*exit, "user defined signal") // told to lie before it could listen
	if !n.damaged && !n.gone.Load() && !signalled {
		r.must(fmt.Errorf("%s ended by itself: %q", n.Name, said))
	}
	return true
}

// supervise restarts a node that ended, as systemd would. One that refuses its damaged disk three times gets an empty one.
func (r *Rig) supervise(n *node) {
	if !n.busy.TryLock() {
		return
	}
	defer n.busy.Unlock()
	if n.up && !r.noteExit(n) || n.gone.Load() {
		return
	}
	if n.damaged && n.exits >= 3 {
		r.record.Tell("%s refuses its damaged disk, and gets an empty one", n.Name)
		r.must(errors.Join(os.RemoveAll(n.data()), n.disk.Reset()))
		n.shake()
		n.exits = 0
	}
	r.start(n)
}
