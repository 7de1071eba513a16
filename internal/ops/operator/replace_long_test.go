package operator

import (
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/storage/archive"
)

func TestOneCheckOfALongArchiveLetsNoDiskGo(t *testing.T) {
	pruned := Node{Status: &tallyv1.NodeStatus{Storage: &tallyv1.StorageStatus{FirstIndex: archive.PackSize}}}
	for _, size := range []uint64{2 * archive.GroupSize, 100*archive.GroupSize - 1} {
		v := swapView{cluster: Cluster{VerifiedIndex: size}, holder: pruned, staying: []Node{pruned, pruned}}
		if keep, _ := v.diskNeeded(); !keep {
			t.Errorf("with %d entries the disk is let go", size)
		}
		v.holder = Node{}
		if keep, _ := v.diskNeeded(); keep {
			t.Errorf("with %d entries the disk is kept, though the newcomer holds all", size)
		}
	}
}

func TestAGiveUpKeepsTheDiskEvenIfTheNewcomerHoldsAll(t *testing.T) {
	aware := Node{Status: &tallyv1.NodeStatus{Storage: &tallyv1.StorageStatus{GivenUpTo: archive.PackSize}}}
	v := swapView{cluster: Cluster{Voters: []Node{{}, {}, aware}}, staying: []Node{{}, aware}}
	if keep, givenUp := v.diskNeeded(); !keep || !givenUp {
		t.Errorf("the disk is kept: %v, and for a give-up: %v", keep, givenUp)
	}
}
