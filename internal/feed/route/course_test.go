package route

import (
	"slices"
	"testing"
	"time"
)

// plaintiff is a learner that keeps its complaints.
type plaintiff struct {
	*straggler
	accused []string
}

func (p *plaintiff) Complain(address string) { p.accused = append(p.accused, address) }

// A quiet log gives a stripe so few chunks that a parent counts as late long after it has recovered.
func TestOnlyAParentThatIsStillLateIsComplainedOf(t *testing.T) {
	const gap = 1300 * ms
	for name, c := range map[string]struct {
		onTime func(chunk int) bool
		want   []string
	}{
		"paused":              {func(chunk int) bool { return chunk >= 2 }, nil},
		"stalled":             {func(int) bool { return false }, []string{"3"}},
		"misses one in three": {func(chunk int) bool { return chunk%3 != 0 }, []string{"3"}},
	} {
		p := &plaintiff{straggler: newStraggler(0, 1e6, ms)}
		p.effects = p
		for chunk := range int(20 * time.Second / gap) {
			p.now += gap
			p.stripes[3].parent.mark(p.now, c.onTime(chunk))
			p.reroute(p.now)
		}
		if !slices.Equal(p.accused, c.want) {
			t.Errorf("%s: it complained of %v, want %v", name, p.accused, c.want)
		}
	}
}
