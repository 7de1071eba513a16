package tuning

import (
	"math"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// allowedCores is what the machine, the affinity, a container's quota and GOMAXPROCS allow. It is read before Start changes it.
var allowedCores = float64(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))

const (
	// coresLife is the time over which [Cores] are averaged.
	coresLife = 5 * time.Second
	// leastLook is the time that they must cover, since a host's share swings from one second to the next.
	leastLook = 3 * time.Second
)

// Cores is a process's recent processor time, in cores. It is zero while that is not known.
type Cores struct {
	Used float64
	// Available is what it could use. Of the time that its machine wants, a virtual machine's host withholds a share, and would of more.
	// Other processes on the machine do not count, since the kernel would take time from them.
	Available float64
}

// CoreGauge measures [Cores]. It has no lock, and its zero value is ready.
type CoreGauge struct {
	began, at    time.Time
	last, recent processorSeconds // since the start; and lately, with older ones counting for less
}

// processorSeconds are the process's own, and those that the machine's processors have worked and been withheld, in a span of time.
type processorSeconds struct{ own, worked, withheld, span float64 }

// Look is called about once a second. Where the kernel does not say, nothing is withheld.
func (g *CoreGauge) Look() Cores {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	return g.note(time.Now(), processorTime(), stat.CPUTotal, allowedCores)
}

func (g *CoreGauge) note(now time.Time, own time.Duration, machine procfs.CPUStat, allowed float64) Cores {
	total := processorSeconds{own: own.Seconds(), worked: machine.User + machine.Nice + machine.System + machine.IRQ + machine.SoftIRQ, withheld: machine.Steal}
	// The counts go back if a look fails, and can when a virtual machine moves.
	if g.last.worked == 0 && total.worked > 0 || g.began.IsZero() || total.worked < g.last.worked || total.withheld < g.last.withheld {
		*g = CoreGauge{began: now, at: now, last: total}
	}
	r, span := &g.recent, now.Sub(g.at).Seconds()
	fade := math.Exp(-span / coresLife.Seconds())
	*r = processorSeconds{
		own: r.own*fade + total.own - g.last.own, worked: r.worked*fade + total.worked - g.last.worked,
		withheld: r.withheld*fade + total.withheld - g.last.withheld, span: r.span*fade + span,
	}
	if g.at, g.last = now, total; now.Sub(g.began) < leastLook {
		return Cores{}
	}
	if r.withheld > 0 {
		allowed *= r.worked / (r.worked + r.withheld)
	}
	return Cores{Used: r.own / r.span, Available: max(allowed, r.own/r.span)}
}
