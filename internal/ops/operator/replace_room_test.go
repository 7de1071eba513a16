package operator

import (
	"errors"
	"strings"
	"testing"

	"tally/internal/api/gen/tallyv1"
)

func TestACandidateWithTooFewCoresForThePresentRateTakesNoBetterVotersSeat(t *testing.T) {
	t.Parallel()
	busy := [3]float64{2.3, 2.4, 2.2}
	for name, c := range map[string]struct {
		used              [3]float64
		candidate, holder float64
		state             string
		lagMs             int64
		refused           bool
	}{
		"its host withholds most of its time": {busy, 2, 5, Voting, 0, true},
		"it would never draw level either":    {busy, 1, 5, Voting, 9000, true},
		"the holder is spared the clients":    {[3]float64{0.9, 2.4, 2.3}, 2, 5, Voting, 0, true},
		"it is worse, and good enough":        {busy, 3, 8, Voting, 0, false},
		"the holder is hardly better":         {busy, 2, 2.8, Voting, 0, false},
		"they share a crowded machine":        {busy, 1, 1, Voting, 0, false},
		"the holder is down":                  {[3]float64{0, 3, 3}, 1, 0, Unreachable, 0, false},
		"the holder does not vote":            {busy, 1, 8, "waiting", 0, false},
		"the load is light":                   {[3]float64{0.4, 0.4, 0.4}, 0.01, 8, Voting, 0, false},
		"one voter is busy with other work":   {[3]float64{0.6, 5, 0.6}, 2, 8, Voting, 0, false},
		"it does not report its cores":        {busy, 0, 8, Voting, 0, false},
	} {
		v := swapView{candidate: &tallyv1.NodeStatus{Name: "b2", Voter: &tallyv1.VoterStatus{Key: []byte{1}, CoresAvailable: c.candidate, ApplyLoad: 0.2}}}
		for _, used := range c.used {
			status := &tallyv1.NodeStatus{LogTimeMs: c.lagMs, Voter: &tallyv1.VoterStatus{CoresUsed: used, CoresAvailable: c.holder}}
			v.cluster.Voters = append(v.cluster.Voters, Node{Name: "b", State: c.state, Status: status})
		}
		v.holder = v.cluster.Voters[0]
		// With no operator, a second look would panic.
		err := (&looker{view: v, fresh: true}).catchUp(t.Context())
		if !c.refused && err != nil || c.refused && (err == nil || errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), TooFewCores+": voting needs 2.9 cores")) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
