package mesh

import (
	"github.com/prometheus/procfs"

	"tally/internal/feed/roster"
)

// roomGauge follows the share of the time in which the machine's processors are idle. What a virtual machine's host withholds is not.
type roomGauge struct {
	idle, all float64 // seconds at the last look, or zero
	room      float64
}

// look is called about once a second. Where the kernel does not say, there is always room.
func (g *roomGauge) look() float64 {
	proc, _ := procfs.NewDefaultFS()
	stat, err := proc.Stat()
	if err != nil {
		return roster.AmpleRoom
	}
	return g.note(stat.CPUTotal)
}

func (g *roomGauge) note(c procfs.CPUStat) float64 {
	idle := c.Idle + c.Iowait
	all := idle + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
	if g.all == 0 {
		g.room = roster.AmpleRoom
	} else if all > g.all {
		g.room += (max(0, idle-g.idle)/(all-g.all) - g.room) / 2
	}
	g.idle, g.all = idle, all
	return g.room
}

// measureRoom does so only while the log is busy, since only then would it help a learner to relay nothing.
func (l *learner) measureRoom() {
	l.mu.Lock()
	wanted := l.tellsDelay && l.policy.Status().Busy
	l.mu.Unlock()
	room := roster.AmpleRoom
	if wanted {
		room = l.gauge.look()
	} else {
		l.gauge = roomGauge{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.room = room
}
