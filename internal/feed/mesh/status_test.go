package mesh

import (
	"slices"
	"testing"
	"time"

	"tally/internal/feed/roster"
)

func TestAVoterNamesTheLearnersThatLagLeast(t *testing.T) {
	t.Parallel()
	for _, least := range []time.Duration{0, 5 * time.Second} {
		var learners []Learner
		for i := range 400 {
			l := Learner{Member: roster.Member{Address: "lagging"}, Size: 1, Lag: least + time.Second}
			if i%3 == 0 {
				l.Address, l.Lag = "current", least+time.Duration(i)*time.Microsecond
			}
			learners = append(learners, l)
		}
		if named := currentFirst(learners); len(named) != 400 || !slices.IsSorted(named) {
			t.Errorf("when the least lag is %v, it names %v", least, named)
		}
	}
}
