// Package hog withholds processors from everything on a machine, as the busy host of a virtual machine does.
//
// Each processor gets a process of its own, which spins there at real-time priority. Threads would not do,
// since Go's scheduler interrupts a goroutine every 10 ms.
package hog

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/scenario"
)

// variable turns any program that links this package into a hog, so that the lab, its tests and the comparison need no other program.
const variable = "TALLY_LAB_HOG"

func init() {
	var t turns
	if _, err := fmt.Sscan(os.Getenv(variable), &t.share, &t.least, &t.most, &t.seed); err == nil {
		t.take()
		os.Exit(0)
	}
}

// Withhold carries out an event on each processor that this program was given, until ctx ends.
func Withhold(ctx context.Context, e scenario.Event, random *rand.Rand) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cpus, err := process.Allowed(1)
	if err != nil {
		return err
	}
	hogs, ctx := errgroup.WithContext(ctx)
	for _, cpu := range cpus {
		command := exec.CommandContext(ctx, "taskset", "--cpu-list", strconv.Itoa(cpu), "chrt", "--fifo", "10", self) //nolint:gosec // this very program
		command.Env = []string{fmt.Sprintf("%s=%g %d %d %d", variable, e.Percent/100, e.Turns[0], e.Turns[1], random.Uint64())}
		hogs.Go(func() error {
			if said, err := command.CombinedOutput(); ctx.Err() == nil {
				return fmt.Errorf("take processor %d at real-time priority, which needs root: %w: %s", cpu, err, bytes.TrimSpace(said))
			}
			return nil
		})
	}
	return hogs.Wait()
}

// turns are stretches of time that come at random, and together make a share of it.
type turns struct {
	share       float64
	least, most time.Duration
	seed        uint64
}

// take spins through the turns for as long as its parent lives.
func (t turns) take() {
	random, parent := rand.New(rand.NewPCG(t.seed, 0)), os.Getppid() //nolint:gosec // no secret
	meanRest := float64(t.least+t.most) / 2 * (1 - t.share) / t.share
	for at := time.Now(); os.Getppid() == parent; {
		at = at.Add(time.Duration(random.ExpFloat64() * meanRest))
		time.Sleep(time.Until(at))
		for at = at.Add(t.least + time.Duration(random.Int64N(int64(t.most-t.least)+1))); time.Now().Before(at); {
			continue
		}
	}
}
