package state

import (
	"tally/internal/base/hugepage"
	"tally/verify"
)

// slabNodes is even, so that two siblings are always in one slab.
const slabNodes = 1 << 18

// level is the nodes at one height of a tree. It is in slabs, since to grow one array would take a second copy of it.
type level struct {
	slabs [][]verify.Hash
	width int
}

func (l level) at(place int) *verify.Hash { return &l.slabs[place/slabNodes][place%slabNodes] }

// addParent has sums hash the node at a place of the level above.
func (l level) addParent(sums verify.Hasher, node *verify.Hash, place int) {
	verify.AddParent(sums, node, l.slabs[place/(slabNodes/2)], place%(slabNodes/2))
}

// grown has the same nodes, and zeros up to a width. Readers may go on using l.
func (l level) grown(width int) level {
	if width == l.width {
		return l
	}
	slabs := make([][]verify.Hash, (width+slabNodes-1)/slabNodes)
	for i := max(0, copy(slabs, l.slabs)-1); i < len(slabs); i++ {
		nodes := min(slabNodes, width-i*slabNodes)
		if nodes > cap(slabs[i]) { // A large one has huge pages, since it is read at random.
			slabs[i] = append(hugepage.Make[verify.Hash](min(slabNodes, 2*nodes))[:0], slabs[i]...)
		}
		slabs[i] = slabs[i][:nodes]
	}
	return level{slabs, width}
}
