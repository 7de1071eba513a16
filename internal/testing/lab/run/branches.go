package run

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/load"
)

// Branches is what a run's branches used and answered during the load.
type Branches struct {
	load.BranchReads
	// These have one figure for each branch, in rising order.
	Cores    []float64 `json:"cores"`
	Mbit     []float64 `json:"mbit_received"`
	MemoryMB []float64 `json:"peak_memory_mb"`
}

func (m *machine) startBranches(ctx context.Context, workload *load.Workload) error {
	if len(m.cluster.Branches) == 0 {
		return nil
	}
	began := time.Now()
	var starting errgroup.Group
	starting.SetLimit(runtime.GOMAXPROCS(0))
	for _, branch := range m.cluster.Branches {
		starting.Go(branch.StartBranch)
	}
	if err := starting.Wait(); err != nil {
		return err
	}
	if err := workload.ConnectBranches(ctx); err != nil {
		return fmt.Errorf("a branch did not become ready: %w", err)
	}
	m.say("%d branches have copied their accounts in %s", len(m.cluster.Branches), time.Since(began).Round(100*time.Millisecond))
	return nil
}

// playBranches kills branches in turn if the scenario says so, and measures them all. It gives nil if there are none.
func (m *machine) playBranches(ctx context.Context, start time.Time) (*Branches, error) {
	branches, end := m.cluster.Branches, start.Add(m.sc.Duration.D())
	if len(branches) == 0 {
		return nil, nil //nolint:nilnil // most runs have none
	}
	wait.Sleep(ctx, time.Until(start))
	used := new(Branches)
	for _, b := range branches {
		used.Cores, used.Mbit = append(used.Cores, b.Usage().CPUSeconds), append(used.Mbit, float64(b.Host.BytesReceived()))
	}
	random, every := rand.New(rand.NewPCG(uint64(m.sc.Seed), 0)), m.sc.Branches.KillEvery.D()
	for every > 0 && time.Until(end) > every && ctx.Err() == nil {
		victim := branches[random.IntN(len(branches))]
		victim.KillBranch()
		wait.Sleep(ctx, every)
		if err := victim.StartBranch(); err != nil {
			return nil, err
		}
	}
	wait.Sleep(ctx, time.Until(end))
	for i, b := range branches {
		now, seconds := b.Usage(), m.sc.Duration.D().Seconds()
		used.Cores[i], used.Mbit[i] = (now.CPUSeconds-used.Cores[i])/seconds, (float64(b.Host.BytesReceived())-used.Mbit[i])*8/1e6/seconds
		used.MemoryMB = append(used.MemoryMB, float64(now.PeakMemory)/1e6)
	}
	for _, figures := range [][]float64{used.Cores, used.Mbit, used.MemoryMB} {
		slices.Sort(figures)
	}
	return used, nil
}

func (b *Branches) print(w io.Writer) {
	middle, last := len(b.Cores)/2, len(b.Cores)-1
	fmt.Fprintf(w, "%d branches took, at the median and at most, %.1f%% and %.1f%% of a core, %.3f and %.3f Mbit/s, and %.0f and %.0f MB.\n",
		len(b.Cores), 100*b.Cores[middle], 100*b.Cores[last], b.Mbit[middle], b.Mbit[last], b.MemoryMB[middle], b.MemoryMB[last])
	p50, _ := b.Staleness.Quantile(0.5)
	p99, _ := b.Staleness.Quantile(0.99)
	fmt.Fprintf(w, "They answered %d of %d reads, and were stale by %.2f s at p50, %.2f s at p99 and %.2f s at most.\n",
		b.Staleness.Total(), b.Offered, p50.Seconds(), p99.Seconds(), b.Staleness.Max.Seconds())
}
