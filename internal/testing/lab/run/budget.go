package run

import (
	"context"
	"os"
	"runtime"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/scenario"
)

// guard ends the run before it exhausts the machine's memory or disk.
func (m *machine) guard(ctx context.Context) {
	for ctx.Err() == nil {
		if err := m.workspace.CheckRoom(0); err != nil {
			m.abort(err)
		}
		wait.Sleep(ctx, 200*time.Millisecond)
	}
}

// diskNeeded is the least that this machine's nodes will store if they keep up with the load.
// A scenario that overloads the cluster stores less, so a high rate counts only up to a plausible one.
func (m *machine) diskNeeded() uint64 {
	const plausibleRate = 50_000
	var commands, size, weights float64
	eachStep(m.sc, func(perSecond float64, length time.Duration) {
		commands += min(perSecond, plausibleRate) * length.Seconds()
	})
	for _, class := range m.sc.Load.SizeBytes {
		size += class.Weight * float64(class.Min+class.Max) / 2
		weights += class.Weight
	}
	log := uint64(commands * size / weights)
	kept, needed := log, uint64(0)
	if m.sc.Retain > 0 {
		kept = min(log, uint64(m.sc.Retain))
	}
	for _, member := range m.layout.Members {
		if member.Machine == m.place && !member.Thin {
			needed += kept
		}
	}
	if m.Archive == "" && needed > 0 {
		needed += log - kept
	}
	return needed
}

func eachStep(sc *scenario.Scenario, visit func(perSecond float64, length time.Duration)) {
	for i, step := range sc.Load.Rate {
		end := sc.Duration
		if i+1 < len(sc.Load.Rate) {
			end = min(end, sc.Load.Rate[i+1].At)
		}
		visit(step.PerSecond, max(end-step.At, 0).D())
	}
}

// limitThreads keeps the lab's own runtime to the threads that the load needs. With many more, the
// runtime spends so long waking idle ones that it adds milliseconds to the tail of every figure.
func (m *machine) limitThreads() (restore func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	var peak float64
	eachStep(m.sc, func(perSecond float64, _ time.Duration) { peak = max(peak, perSecond) })
	needed := 10 + int((peak+m.sc.Reads.PerSecond)/16_000) + m.sc.Load.Clients/500 + len(cluster.Local(m.cluster.Learners))/50
	needed += m.sc.Load.Burst.Size / 1000
	runtime.GOMAXPROCS(min(needed, runtime.GOMAXPROCS(0)) + m.cluster.Network.Threads())
	return runtime.SetDefaultGOMAXPROCS
}
