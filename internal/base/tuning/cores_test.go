package tuning

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// host plays a machine of eight cores for a gauge.
type host struct {
	gauge   CoreGauge
	now     time.Time
	own     time.Duration
	machine procfs.CPUStat
}

// run takes the cores that the process uses, that the whole machine works, and that are withheld.
func (h *host) run(seconds int, own, worked, withheld float64) (c Cores) {
	for range seconds {
		h.now, h.own = h.now.Add(time.Second), h.own+time.Duration(own*float64(time.Second))
		h.machine.User, h.machine.SoftIRQ = h.machine.User+worked/2, h.machine.SoftIRQ+worked/2
		h.machine.Steal, h.machine.Idle = h.machine.Steal+withheld, h.machine.Idle+8-worked-withheld
		c = h.gauge.note(h.now, h.own, h.machine, 8)
	}
	return c
}

func wantCores(t *testing.T, when string, got Cores, used, available float64) {
	t.Helper()
	if !(math.Abs(got.Used-used) < 0.05 && math.Abs(got.Available-available) < 0.05) {
		t.Errorf("%s: got %+v, and want %v of %v", when, got, used, available)
	}
}

func TestAvailableCoresFollowWhatTheHostWithholdsAndNotOtherProcesses(t *testing.T) {
	var h host
	wantCores(t, "at the start", h.run(3, 0.8, 1.5, 4.5), 0, 0)
	wantCores(t, "with three quarters of the wanted time withheld", h.run(1, 0.8, 1.5, 4.5), 0.8, 2)
	wantCores(t, "once the host is calm", h.run(40, 0.8, 1.5, 0), 0.8, 8)
	wantCores(t, "beside processes that take all the rest", h.run(40, 0.01, 8, 0), 0.01, 8)
}

func TestCoresAreMeasuredAfreshAfterAFailedLook(t *testing.T) {
	var h host
	h.run(100, 1, 1, 7)
	h.run(40, 1, 2, 0)
	wantCores(t, "at that look", h.gauge.note(h.now, h.own, procfs.CPUStat{}, 8), 0, 0)
	wantCores(t, "after it", h.run(4, 1, 2, 0), 1, 8)
}

func TestAllCoresAreAvailableWhereTheKernelDoesNotSay(t *testing.T) {
	var h host
	wantCores(t, "with no counts", h.run(4, 1, 0, 0), 1, 8)
}
