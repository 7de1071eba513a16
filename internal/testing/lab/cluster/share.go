package cluster

import (
	"runtime"
	"strconv"
	"time"

	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/scenario"
)

// In a real cluster no two nodes share a machine. This file keeps those of a lab out of each other's way.

const (
	// learnerNice makes learners yield to the voters and clients.
	learnerNice = 10
	// fewLearners cannot crowd anyone out, and on a machine that is busy with other work they would only starve.
	fewLearners = 2
	// A herd of learners wakes together for each block. However nice they are, a voter then waits behind some of them,
	// unless they are in the scheduler's idle class.
	herd = 100
	// While a learner waits for a processor, Go's monitor thread would wake every 20 µs, and take a third of its time.
	herdSlack = 5 * time.Millisecond
)

// Crowded reports whether a machine has so many learners that they must be kept out of the voters' way.
func (l Layout) Crowded(machine int) bool {
	learners := 0
	for _, member := range l.Members {
		if member.Role == Learner && member.Machine == machine {
			learners++
		}
	}
	return learners > fewLearners
}

// share gives a node its priority, threads and processors.
func (n *Node) share(service *process.Service) {
	c := n.cluster
	switch {
	case n.Role == Learner:
		service.CPUs = c.Processors.Learners
	case n.Region != "":
		service.CPUs = c.Processors.Regions[n.Region.Index()]
	}
	if n.Role != Learner || !c.Layout.Crowded(c.Machine) {
		return
	}
	learners, leastThreads := len(Local(c.Learners)), 2
	service.Nice = learnerNice
	if learners >= herd {
		service.Idle, service.TimerSlack, leastThreads = true, herdSlack, 1
	}
	// Hundreds of runtimes that each think the whole machine theirs spend it on waking threads.
	if threads := max(leastThreads, runtime.NumCPU()/learners); threads < min(8, runtime.NumCPU()) {
		service.Env = append(service.Env, "GOMAXPROCS="+strconv.Itoa(threads))
	}
}

// Processors sets processors apart. An empty list leaves its users to share the whole machine.
type Processors struct {
	Regions  [len(scenario.Regions)][]int
	Learners []int
}

// SetApart gives each region's voter as many processors of its own, and each learner two while half
// of the rest lasts. It confines this process to what remains.
func SetApart(each, learners int) (p Processors, err error) {
	if each == 0 {
		return p, nil
	}
	cpus, err := process.Allowed(each*len(p.Regions) + 2)
	if err != nil {
		return p, err
	}
	for i := range p.Regions {
		p.Regions[i], cpus = cpus[:each], cpus[each:]
	}
	shared := min(2*learners, len(cpus)/2)
	p.Learners = cpus[:shared]
	return p, process.Confine(cpus[shared:])
}
