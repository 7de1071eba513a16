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
	testkit.Must(t, folder.saveOutage(cluster, stopped, stopped, time.UnixMilli(resumed)))
	for tip, want := range map[int64]int64{resumed + 100: stopped, resumed + 6000: resumed + 6000, resumed - 6000: resumed - 6000, stopped: stopped} {
		if got, err := folder.witnessTip(cluster, tip); err != nil || got != want {
			t.Errorf("for a log that ends at %d, witnesses must come near %d, not %d: %v", tip, got, want, err)
		}
	}
	if got, _ := folder.witnessTip(verify.ClusterID{2}, resumed); got != resumed {
		t.Errorf("another cluster's outage gives %d", got)
	}
}

func TestAPermitThatEndsNothingLeavesWitnessesMeasuredAsBefore(t *testing.T) {
	const stopped, resumed, again = 1_000_000, 2_000_000, 2_000_100
	folder, cluster := Folder(t.TempDir()), verify.ClusterID{1}
	testkit.Must(t, folder.saveOutage(cluster, stopped, stopped, time.UnixMilli(resumed)))
	for _, now := range []int64{3_000_000, 4_000_000, 5_000_000} {
		tip, err := folder.witnessTip(cluster, again)
		if err != nil || tip != stopped {
			t.Fatalf("at %d, witnesses must come near %d: %v", now, tip, err)
		}
		testkit.Must(t, folder.saveOutage(cluster, tip, again, time.UnixMilli(now)))
	}
	if got, _ := folder.witnessTip(cluster, again+6000); got != again+6000 {
		t.Errorf("a log that went on gives %d", got)
	}
}
