// Package hog withholds processors from everything on a machine, as the busy host of a virtual machine does.
//
// Each processor gets a process of its own, which spins there at real-time priority. Threads would not do,
// since Go's scheduler interrupts a goroutine every 10 ms.
package hog

import (
	"bytes"
	"context"
	"fmt"
	"iter"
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
	var t Turns
	var seed uint64
	if _, err := fmt.Sscan(os.Getenv(variable), &t.share, &t.least, &t.most, &seed); err == nil {
		t.take(rand.New(rand.NewPCG(seed, 0))) //nolint:gosec // no secret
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
	t := TurnsOf(e)
	hogs, ctx := errgroup.WithContext(ctx)
	for _, cpu := range cpus {
		command := exec.CommandContext(ctx, "taskset", "--cpu-list", strconv.Itoa(cpu), "chrt", "--fifo", "10", self) //nolint:gosec // this very program
		command.Env = []string{fmt.Sprintf("%s=%g %d %d %d", variable, t.share, t.least, t.most, random.Uint64())}
		hogs.Go(func() error {
			if said, err := command.CombinedOutput(); ctx.Err() == nil {
				return fmt.Errorf("take processor %d at real-time priority, which needs root: %w: %s", cpu, err, bytes.TrimSpace(said))
			}
			return nil
		})
	}
	return hogs.Wait()
}

// Turns are stretches of time that come at random, and together make a share of it.
type Turns struct {
	share       float64
	least, most time.Duration
}

// TurnsOf gives those of a withhold. By default they are as long as busy hosts were seen to take.
func TurnsOf(e scenario.Event) Turns {
	if len(e.Turns) == 0 {
		return Turns{e.Percent / 100, 5 * time.Millisecond, 100 * time.Millisecond}
	}
	return Turns{e.Percent / 100, e.Turns[0].D(), e.Turns[1].D()}
}

// From yields the beginning and the end of each turn, for ever.
func (t Turns) From(at time.Time, random *rand.Rand) iter.Seq2[time.Time, time.Time] {
	meanRest := float64(t.least+t.most) / 2 * (1 - t.share) / t.share
	return func(yield func(begin, end time.Time) bool) {
		for {
			begin := at.Add(time.Duration(random.ExpFloat64() * meanRest))
			at = begin.Add(t.least + time.Duration(random.Int64N(int64(t.most-t.least)+1)))
			if !yield(begin, at) {
				return
			}
		}
	}
}

// take spins through the turns for as long as its parent lives.
func (t Turns) take(random *rand.Rand) {
	parent := os.Getppid()
	for begin, end := range t.From(time.Now(), random) {
		if os.Getppid() != parent {
			return
		}
		time.Sleep(time.Until(begin))
		for time.Now().Before(end) {
			continue
		}
	}
}
