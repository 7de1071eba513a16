package probe

import (
	"context"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"tally/internal/base/wait"
)

// Counters is what a machine's kernel counted over some time. Processor times are in seconds, summed over the processors.
type Counters struct {
	Computing float64 `json:"computing"`
	// Kernel includes interrupts, and so the network.
	Kernel float64 `json:"kernel"`
	// DiskWait is idle time during which some thread waited for a disk.
	DiskWait float64 `json:"disk_wait"`
	// Withheld is the time that the host of a virtual machine kept, which Linux calls steal.
	Withheld float64 `json:"withheld"`
	Idle     float64 `json:"idle"`

	BytesIn    float64 `json:"bytes_in"`
	BytesOut   float64 `json:"bytes_out"`
	PacketsIn  float64 `json:"packets_in"`
	PacketsOut float64 `json:"packets_out"`
	// DiskRead and DiskWritten are in bytes, for all disks.
	DiskRead    float64 `json:"disk_read"`
	DiskWritten float64 `json:"disk_written"`
}

func (c *Counters) fields() []*float64 {
	return []*float64{
		&c.Computing, &c.Kernel, &c.DiskWait, &c.Withheld, &c.Idle, &c.BytesIn, &c.BytesOut, &c.PacketsIn, &c.PacketsOut, &c.DiskRead, &c.DiskWritten,
	}
}

// combine works out each field from the same field of both, and rounds it so that a record stays small.
func (c Counters) combine(other Counters, by func(own, other float64) float64) Counters {
	theirs := other.fields()
	for i, field := range c.fields() {
		*field = math.Round(1e4*by(*field, *theirs[i])) / 1e4
	}
	return c
}

// Mean averages each field. It is zero for no samples.
func Mean(samples []Counters) (sum Counters) {
	for _, sample := range samples {
		sum = sum.combine(sample, func(x, y float64) float64 { return x + y })
	}
	return sum.combine(sum, func(x, _ float64) float64 { return x / float64(max(len(samples), 1)) })
}

// Percent gives one of the processor times as a share of them all.
func (c Counters) Percent(seconds float64) float64 {
	return 100 * seconds / max(c.Computing+c.Kernel+c.DiskWait+c.Withheld+c.Idle, 0.01)
}

// Count gives the counters of each whole second from start on, for some processors and one network device, which may be empty.
func Count(ctx context.Context, start time.Time, length time.Duration, cpus []int, device string) (seconds []Counters) {
	wait.Sleep(ctx, time.Until(start))
	before := readCounters(cpus, device)
	for at := time.Second; at <= length && ctx.Err() == nil; at += time.Second {
		wait.Sleep(ctx, time.Until(start.Add(at)))
		now := readCounters(cpus, device)
		seconds, before = append(seconds, now.combine(before, func(x, y float64) float64 { return x - y })), now
	}
	return seconds
}

// readCounters leaves at zero whatever this kernel does not count.
func readCounters(cpus []int, device string) (c Counters) {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	for _, number := range cpus {
		cpu := stat.CPU[int64(number)]
		c.Computing += cpu.User + cpu.Nice
		c.Kernel += cpu.System + cpu.IRQ + cpu.SoftIRQ
		c.DiskWait += cpu.Iowait
		c.Withheld += cpu.Steal
		c.Idle += cpu.Idle
	}
	if device != "" {
		devices, _ := proc.NetDev()
		d := devices[device]
		c.BytesIn, c.BytesOut, c.PacketsIn, c.PacketsOut = float64(d.RxBytes), float64(d.TxBytes), float64(d.RxPackets), float64(d.TxPackets)
	}
	paging, _ := os.ReadFile("/proc/vmstat")
	_, counts, _ := strings.Cut(string(paging), "\npgpgin ")
	_, _ = fmt.Sscanf(counts, "%g\npgpgout %g", &c.DiskRead, &c.DiskWritten)
	c.DiskRead, c.DiskWritten = c.DiskRead*1024, c.DiskWritten*1024
	return c
}
