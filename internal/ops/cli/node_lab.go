//go:build lab

package cli

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"runtime/pprof"
	"strconv"
	"syscall"

	"github.com/spf13/pflag"

	"tally/internal/feed/mesh"
	"tally/internal/node"
	"tally/internal/ops/site"
	"tally/internal/testing/lab/tracedisk"
)

// labSwitches are the flags that a node has only when it is built for the lab.
type labSwitches struct {
	noFastPath, tcpOnly   bool
	disk, cpuProfile, lie string
}

func (s *labSwitches) bind(flags *pflag.FlagSet) {
	// This gains nothing for users, and so is off: it raises the median to about 69 ms (journal/slow-steps.md).
	// Turn it on to measure or test the randomized rounds, which otherwise run only after a fault.
	flags.BoolVar(&s.noFastPath, "no-fast-path", false, "decide every slot by randomized rounds")
	// This spares the parity, and is off since each lost packet then delays commands by a round trip (journal/link-parity.md).
	// Turn it on to compare TCP with UDP on a real network.
	flags.BoolVar(&s.tcpOnly, "tcp-only", false, "send to the other voters over TCP alone")
	flags.StringVar(&s.disk, "lab-disk", "", "let the lab's controller in this folder trace and slow the disk")
	flags.StringVar(&s.lie, "lab-lie", "", "from each SIGUSR2, spoil what is relayed if this file holds a seed")
	flags.StringVar(&s.cpuProfile, "cpu-profile", "", "write a CPU profile, from one SIGUSR1 to the next, to this file")
}

// bindLabPlan lets the checker make a cluster without notaries. Users have such clusters only from earlier releases.
func bindLabPlan(flags *pflag.FlagSet, plan *site.Plan) {
	flags.BoolVar(&plan.NoNotaries, "no-notaries", false, "make a cluster without notaries, as earlier releases could")
}

func (s *labSwitches) apply(c *node.Config) (err error) {
	c.NoFastPath, c.TCPOnly = s.noFastPath, s.tcpOnly
	if s.cpuProfile != "" {
		go profileOnSignal(s.cpuProfile, c.Logger)
	}
	if s.lie != "" {
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGUSR2)
		go lieOnSignal(s.lie, signals)
	}
	if s.disk != "" {
		c.FS, err = tracedisk.Open(s.disk)
	}
	return err
}

// profileOnSignal profiles from one SIGUSR1 to the next, so that the lab can leave out start-up and its checks.
func profileOnSignal(path string, logger *slog.Logger) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1)
	<-signals
	var profile bytes.Buffer
	err := pprof.StartCPUProfile(&profile)
	<-signals
	pprof.StopCPUProfile()
	if err = errors.Join(err, os.WriteFile(path, profile.Bytes(), 0o600)); err != nil {
		logger.Warn("no CPU profile was written", "error", err)
	}
}

// lieOnSignal reads the file at the start too, so that a node that is restarted during a lie goes on with it.
func lieOnSignal(path string, signals <-chan os.Signal) {
	for {
		text, _ := os.ReadFile(path) // No file is no seed.
		if seed, err := strconv.ParseUint(string(text), 10, 64); err == nil {
			mesh.Lie(seed)
		} else {
			mesh.StopLying()
		}
		<-signals
	}
}
