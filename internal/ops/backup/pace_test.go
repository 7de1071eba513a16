package backup

import (
	"testing"
	"time"
)

func TestABackupSlowsOnlyOnABusyMachine(t *testing.T) {
	t.Parallel()
	const usual, slowed, atBusyRate = time.Millisecond, 5 * time.Millisecond, spanBytes * time.Second / busyRate
	p := newPace()
	for _, step := range []struct {
		name          string
		took          time.Duration
		behind, slows bool
	}{
		{"spans take their usual time", usual, false, false},
		{"its own disk lags", usual, true, true},
		{"spans take longer", slowed, false, true},
		{"that has passed", usual, false, false},
	} {
		var rest time.Duration
		for range 50 {
			rest = p.rest(step.took, spanBytes, step.behind)
		}
		want := time.Duration(0)
		if step.slows {
			want = (atBusyRate - step.took).Truncate(time.Millisecond)
		}
		if rest != want || step.slows && rest == 0 {
			t.Errorf("when %s, it rests for %v, not %v", step.name, rest, want)
		}
	}
}
