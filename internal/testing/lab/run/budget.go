package run

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/storage/disk"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/process"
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

// makeRoom checks that the nodes' files will fit, and says whether the learners' go to memory. A crowd of
// learners on the voters' disk would slow the voters' syncs, which on machines of their own they cannot.
func (m *machine) makeRoom() (learnersInMemory bool, err error) {
	const plausibleRate = 50_000 // a scenario that overloads the cluster stores less than it offers
	rest, learners := m.storage(plausibleRate)
	copied := slices.ContainsFunc(m.sc.Events, func(e scenario.Event) bool { return e.Name != "" && e.Target.OnLearners() })
	space, err := disk.OS{}.Space(m.workspace.MemoryDir)
	if err != nil {
		return false, err
	}
	mostRest, mostLearners := m.storage(math.Inf(1))
	learnersInMemory = rest > 0 && m.layout.Crowded(m.place) && !copied && mostLearners < min(process.FreeMemory(), space.Free)/3
	if learnersInMemory {
		learners = 0
	}
	if err := m.workspace.CheckRoom(rest + learners); err != nil {
		return false, err
	}
	if m.layout.Machines > 1 {
		return learnersInMemory, nil
	}
	return learnersInMemory, process.WarmMemory(mostRest + mostLearners)
}

// storage is what this machine's nodes will store if they keep up with the load, up to a rate.
func (m *machine) storage(highestRate float64) (rest, learners uint64) {
	log := uint64(m.sc.BytesOffered(highestRate))
	kept := log
	if m.sc.Retain > 0 {
		kept = min(log, uint64(m.sc.Retain))
	}
	for _, member := range m.layout.Members {
		switch {
		case member.Machine != m.place || member.Thin || member.Role == cluster.Notary || member.Role == cluster.Branch:
		case member.Role == cluster.Learner:
			learners += kept
		default:
			rest += kept
		}
	}
	if m.Archive == "" && rest+learners > 0 {
		rest += log - kept
	}
	return rest, learners
}

func (m *machine) inMemory() []cluster.Role {
	switch {
	case process.InMemory(m.workspace.Dir):
		return []cluster.Role{cluster.Learner, cluster.Voter}
	case m.cluster.LearnersInMemory:
		return []cluster.Role{cluster.Learner}
	}
	return nil
}

// limitThreads keeps the lab's own runtime to the threads that the load needs. With many more, the
// runtime spends so long waking idle ones that it adds milliseconds to the tail of every figure.
func (m *machine) limitThreads() (restore func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	needed := 10 + int((m.sc.PeakRate()+m.sc.Reads.PerSecond)/16_000) + m.sc.Load.Clients/500 + len(cluster.Local(m.cluster.Learners))/50
	needed += m.sc.Load.Burst.Size / 1000
	runtime.SetDefaultGOMAXPROCS() // it may not have noticed yet that processors were set apart
	runtime.GOMAXPROCS(min(needed, runtime.GOMAXPROCS(0)) + m.cluster.Network.Threads())
	return runtime.SetDefaultGOMAXPROCS
}
