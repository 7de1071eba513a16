package mesh

import (
	"testing"

	"github.com/prometheus/procfs"

	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
)

func TestAReportSaysWhatRoomItsMachineHas(t *testing.T) {
	var gauge roomGauge
	var r report
	for second := range 10 {
		s := float64(second + 1)
		r.setStrain(stripe.Count, gauge.note(procfs.CPUStat{User: 0.7 * s, System: 0.6 * s, Steal: 0.54 * s, Idle: 0.16 * s}))
	}
	if late, room := r.strain(); late != stripe.Count || room < 0.07 || room > 0.09 {
		t.Errorf("it says %d late stripes and a room of %.2f", late, room)
	}
	if r.setStrain(3, 0.9); r.Late != 3 {
		t.Errorf("with room to spare it says %d, which an earlier release takes for its late stripes", r.Late)
	}
	if _, room := r.strain(); room != roster.AmpleRoom {
		t.Errorf("an earlier release's report has a room of %.2f", room)
	}
}
