package run

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/probe"
	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/report"
	"tally/internal/testing/lab/scenario"
)

const footprintSamples = 30

// Measurements is what one machine saw its nodes, its network and itself use during the load.
type Measurements struct {
	Nodes map[string]NodeUse `json:"nodes"`
	// Sent counts, by node, the bytes that this machine saw it send and that no other machine counts.
	Sent     map[string]int64 `json:"sent"`
	Lab      report.Resources `json:"lab"`
	Lateness network.Lateness `json:"lateness"`
	// Counters has each second of the machine, on the processors that the lab may use.
	Counters []probe.Counters `json:"counters"`
	// Stages and VoterSeconds are by voter.
	Stages       map[string][]report.Stage       `json:"stages,omitempty"`
	VoterSeconds map[string][]report.VoterSecond `json:"voter_seconds,omitempty"`
	// Leaders is sampled by the machines that have clients.
	Leaders []Leader `json:"leaders,omitempty"`
}

// Leader is who led, and in which term, at a sample that found a new term. Terms far apart show a lead that flaps.
type Leader struct {
	At   float64         `json:"at_s"`
	Seat scenario.Region `json:"seat"`
	Term uint64          `json:"term"`
}

// NodeUse is one node's resources, except for the bytes that it sent.
type NodeUse struct {
	Role cluster.Role `json:"role"`
	report.Resources
	Footprint []Footprint `json:"footprint"`
}

// Footprint is a node's memory and disk at one time.
type Footprint struct {
	At          float64 `json:"at_s"`
	MemoryBytes int64   `json:"memory_bytes"`
	DiskBytes   int64   `json:"disk_bytes"`
}

// measure covers the load and nothing else: not the funding before it, nor the checks after it.
func (m *machine) measure(ctx context.Context, start time.Time) Measurements {
	local := cluster.Local(m.cluster.Nodes)
	result := Measurements{Nodes: map[string]NodeUse{}, Sent: map[string]int64{}}
	before, labBefore := map[string]process.Usage{}, process.OwnUsage()
	for _, node := range local {
		before[node.Name], result.Nodes[node.Name] = node.Usage(), NodeUse{Role: node.Role}
	}
	sentBefore := make([]int64, len(m.cluster.Nodes))
	for i, node := range m.cluster.Nodes {
		sentBefore[i] = node.Host.BytesSent()
	}
	m.cluster.Network.TakeLateness()

	var asking sync.WaitGroup
	asking.Go(func() { result.Stages, result.VoterSeconds = m.measureStages(ctx, start) })
	duration := m.sc.Duration.D()
	cpus, _ := process.Allowed(1) // Without them the counters show no time.
	asking.Go(func() { result.Counters = probe.Count(ctx, start, duration, cpus, m.cluster.Device) })
	for at := time.Duration(0); at < duration && ctx.Err() == nil; {
		at = min(at+max(duration/footprintSamples, time.Second), duration)
		wait.Sleep(ctx, time.Until(start.Add(at)))
		if m.cluster.HasClients() {
			if seats, n := m.cluster.Survey(ctx), len(result.Leaders); n == 0 || result.Leaders[n-1].Term != seats.Term {
				result.Leaders = append(result.Leaders, Leader{at.Seconds(), seats.Leader, seats.Term})
			}
		}
		for _, node := range local {
			now, use := node.Usage(), result.Nodes[node.Name]
			use.Resources = since(before[node.Name], now)
			use.Footprint = append(use.Footprint, Footprint{at.Seconds(), now.Memory, node.DiskBytes()})
			result.Nodes[node.Name] = use
		}
	}
	for i, node := range m.cluster.Nodes {
		if sent := node.Host.BytesSent() - sentBefore[i]; sent > 0 && (node.IsLocal() || !m.direct) {
			result.Sent[node.Name] = sent
		}
	}
	result.Lab, result.Lateness = since(labBefore, process.OwnUsage()), m.cluster.Network.TakeLateness()
	asking.Wait()
	return result
}

func since(before, now process.Usage) report.Resources {
	return report.Resources{
		CPUSeconds:      (time.Duration((now.CPUSeconds - before.CPUSeconds) * float64(time.Second))).Round(time.Millisecond).Seconds(),
		PeakMemoryBytes: now.PeakMemory, BytesWritten: now.BytesWritten - before.BytesWritten,
		LogBytesWritten: now.LogBytesWritten - before.LogBytesWritten,
	}
}

// profile takes CPU profiles from the end of the warm-up to the end of the load.
// A node that restarts in between yields none.
func (m *machine) profile(ctx context.Context, start time.Time) error {
	if err := os.MkdirAll(m.Profiles, 0o700); err != nil {
		return err
	}
	toggleAt := func(at scenario.Duration) {
		wait.Sleep(ctx, time.Until(start.Add(at.D())))
		for _, node := range cluster.Local(m.cluster.Nodes) {
			node.ToggleProfile()
		}
	}
	toggleAt(m.sc.Warmup)
	var own bytes.Buffer
	if err := pprof.StartCPUProfile(&own); err != nil {
		return err
	}
	toggleAt(m.sc.Duration)
	pprof.StopCPUProfile()
	return os.WriteFile(filepath.Join(m.Profiles, "lab.pprof"), own.Bytes(), 0o600)
}

// checkRetention finds nodes that hold their whole log although it is far longer than they were to keep.
// Their archive does not work, so the run has not tested what its scenario says.
func (m *machine) checkRetention(ctx context.Context) (failures []Failure) {
	const slack = 512 << 20 // segments go whole, and only once a snapshot covers them
	if m.sc.Retain == 0 {
		return nil
	}
	for _, node := range cluster.Local(m.cluster.Nodes) {
		status, _ := node.Status(ctx) // a node that does not answer fails other checks
		if stored := status.GetStorage(); stored.GetFirstIndex() == 0 && stored.GetLogBytes() > 2*uint64(m.sc.Retain)+slack {
			failures = append(failures, Failure{"retention", fmt.Sprintf("%s has dropped none of its %d bytes of log", node.Name, stored.GetLogBytes())})
		}
	}
	return failures
}
