package replica

import "testing"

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
		if got := snapshotEvery(c.size, c.limit); got != c.want {
			t.Errorf("%+v: due after %d", c, got)
		}
	}
}
