package operator

import (
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
)

func TestACandidateThatTrailsIsSeatedOnlyIfItDoesNotDrawLevel(t *testing.T) {
	t.Parallel()
	const never = 100
	for _, c := range []struct{ lagMs, gainMs, seatedAt int64 }{{10, 0, 0}, {300, 0, 4}, {300, 10, 25}, {300, 50, 5}, {600, 0, never}} {
		var a approach
		look := int64(0)
		for ; look < never; look++ {
			v := swapView{
				cluster:   Cluster{Voters: []Node{{Status: &tallyv1.NodeStatus{LogTimeMs: 1000 + c.lagMs - look*c.gainMs}}}},
				candidate: &tallyv1.NodeStatus{LogTimeMs: 1000, Voter: &tallyv1.VoterStatus{Key: []byte{1}}},
			}
			if v.caughtUp(0) == nil && a.over(v.lag(), time.UnixMilli(50*look)) {
				break
			}
		}
		if look != c.seatedAt {
			t.Errorf("%+v: it is seated at look %d", c, look)
		}
	}
}

func TestACandidateThatOnlyJustKeepsUpTakesNoBetterVotersSeat(t *testing.T) {
	t.Parallel()
	loaded := func(load float64) *tallyv1.NodeStatus {
		return &tallyv1.NodeStatus{Voter: &tallyv1.VoterStatus{ApplyLoad: load}}
	}
	for name, c := range map[string]struct {
		candidate, holder float64
		state             string
		seated            bool
	}{
		"it only just keeps up": {0.9, 0.2, Voting, false},
		"it has room":           {0.4, 0.1, Voting, true},
		"the holder is as slow": {0.9, 0.8, Voting, true},
		"the holder is down":    {0.9, 0, Unreachable, true},
	} {
		holder := Node{State: c.state, Status: loaded(c.holder)}
		v := swapView{cluster: Cluster{Voters: []Node{holder, {Status: loaded(0.1)}}}, holder: holder, candidate: loaded(c.candidate)}
		if err := v.hasRoom(); (err == nil) != c.seated {
			t.Errorf("%s: %v", name, err)
		}
	}
}
