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
