package operator

import (
	"testing"
	"time"

	"tally/internal/testing/kit"
	"tally/verify"
)

func TestTheOutageBeforeALogThatStoppedAgainAtOnceIsNotHeldAgainstWitnesses(t *testing.T) {
	const stopped, resumed = 1_000_000, 2_000_000
	folder, cluster := Folder(t.TempDir()), verify.ClusterID{1}
	testkit.Must(t, folder.saveOutage(cluster, stopped, time.UnixMilli(resumed)))
	for tip, want := range map[int64]int64{resumed + 100: stopped, resumed + 6000: resumed + 6000, resumed - 6000: resumed - 6000, stopped: stopped} {
		if got, err := folder.witnessTip(cluster, tip); err != nil || got != want {
			t.Errorf("for a log that ends at %d, witnesses must come near %d, not %d: %v", tip, got, want, err)
		}
	}
	if got, _ := folder.witnessTip(verify.ClusterID{2}, resumed); got != resumed {
		t.Errorf("another cluster's outage gives %d", got)
	}
}
