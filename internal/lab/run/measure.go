package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"tally/internal/lab/cluster"
	"tally/internal/lab/network"
	"tally/internal/lab/process"
	"tally/internal/lab/report"
)

const footprintSamples = 30

// Measurements is what one machine saw its nodes, its network and itself use during the load.
type Measurements struct {
	Nodes map[string]NodeUse `json:"nodes"`
	// Sent counts, by node, the bytes on the connections that this machine's end dialled.
	Sent     map[string]int64 `json:"sent"`
	Lab      report.Resources `json:"lab"`
	Lateness network.Lateness `json:"lateness"`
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

	duration := m.sc.Duration.D()
	for at := time.Duration(0); at < duration; {
		at = min(at+max(duration/footprintSamples, time.Second), duration)
		cluster.Sleep(ctx, time.Until(start.Add(at)))
		for _, node := range local {
			now, use := node.Usage(), result.Nodes[node.Name]
			use.Resources = since(before[node.Name], now)
			use.Footprint = append(use.Footprint, Footprint{at.Seconds(), now.Memory, node.DiskBytes()})
			result.Nodes[node.Name] = use
		}
	}
	for i, node := range m.cluster.Nodes {
		if sent := node.Host.BytesSent() - sentBefore[i]; sent > 0 {
			result.Sent[node.Name] = sent
		}
	}
	result.Lab, result.Lateness = since(labBefore, process.OwnUsage()), m.cluster.Network.TakeLateness()
	return result
}

func since(before, now process.Usage) report.Resources {
	return report.Resources{
		CPUSeconds:      (time.Duration((now.CPUSeconds - before.CPUSeconds) * float64(time.Second))).Round(time.Millisecond).Seconds(),
		PeakMemoryBytes: now.PeakMemory, BytesWritten: now.BytesWritten - before.BytesWritten,
	}
}

// profile takes CPU profiles from the end of the warm-up to the end of the load.
func (m *machine) profile(ctx context.Context, start time.Time) error {
	if err := os.MkdirAll(m.Profiles, 0o700); err != nil {
		return err
	}
	cluster.Sleep(ctx, time.Until(start.Add(m.sc.Warmup.D())))
	length := max((m.sc.Duration - m.sc.Warmup).D().Truncate(time.Second), time.Second)
	var fetching sync.WaitGroup
	defer fetching.Wait()
	for _, node := range m.cluster.Nodes {
		if node.Profiles == "" {
			continue
		}
		fetching.Go(func() {
			url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", node.Profiles, length.Seconds())
			if err := download(ctx, url, filepath.Join(m.Profiles, node.Name+".pprof")); err != nil {
				m.say("no profile of %s, which must run throughout for one: %v", node.Name, err)
			}
		})
	}
	file, err := os.Create(filepath.Join(m.Profiles, "lab.pprof"))
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		cluster.Sleep(ctx, length)
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}

func download(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(err, errors.New(response.Status))
	}
	return os.WriteFile(path, body, 0o600)
}
