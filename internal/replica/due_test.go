package replica

import (
	"math"
	"testing"

	"tally/verify"
)

func TestSnapshotsAreSpacedByTheirSizeWhateverIsRetained(t *testing.T) {
	const MiB = 1 << 20
	for _, c := range []struct{ size, limit, want int64 }{
		{1 * MiB, 0, 256 * MiB},
		{1 * MiB, 2 * MiB, 2 * MiB},
		{32 * MiB, 128 * MiB, 128 * MiB},
		{32 * MiB, 1024 * MiB, 256 * MiB},
		{3200 * MiB, 0, 9600 * MiB},
		{3200 * MiB, 768 * MiB, 9600 * MiB},
	} {
		if got := snapshotEvery(c.size, c.limit, 1<<40); got != c.want {
			t.Errorf("%+v: due after %d", c, got)
		}
	}
}

func TestADiskThatRunsShortGetsItsSnapshotWhileOneStillFits(t *testing.T) {
	const size, limit = 3200 << 20, 768 << 20
	if got := snapshotEvery(size, limit, 2*size); got != limit {
		t.Errorf("with retention, due after %d", got)
	}
	if got := snapshotEvery(size, 0, 2*size); got != logPerSnapshot*size {
		t.Errorf("with no retention, where a snapshot frees nothing, due after %d", got)
	}
}

func TestWorkAtTheEndOfTimeIsDueAtNoSeat(t *testing.T) {
	const now = 1_800_000_000_000
	for seat := range verify.Seats {
		if isDue(math.MaxInt64, now, seat) || !isDue(now-verify.Seats*timeStep, now, seat) {
			t.Errorf("seat %d is wrong about what is due", seat)
		}
	}
}
