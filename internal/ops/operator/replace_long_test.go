package operator

import (
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/storage/archive"
)

func TestOneCheckOfALongArchiveLetsNoDiskGo(t *testing.T) {
	pruned := Node{Status: &tallyv1.NodeStatus{Storage: &tallyv1.StorageStatus{FirstIndex: archive.PackSize}}}
	for size, want := range map[uint64]int64{2 * archive.GroupSize: 0, 100*archive.GroupSize - 1: 500} {
		v := swapView{cluster: Cluster{VerifiedIndex: size}, holder: pruned, staying: []Node{pruned, pruned}}
		if keep, seconds := v.diskNeeded(); keep != (want > 0) || seconds != want {
			t.Errorf("with %d entries: %v, for %d s", size, keep, seconds)
		}
	}
}
