package manysha

import "crypto/sha256"

// nodePrefix starts a node of RFC 6962.
const nodePrefix = 1

// nodes wait until there is one for every lane. The assembly adds their prefix and padding, which for any other message of that size costs half as much as hashing it.
type nodes struct {
	children [lanes][2][sha256.Size]byte
	state    [8][lanes]uint32
	results  [lanes]*[sha256.Size]byte
	unused   [sha256.Size]byte // the result of an empty lane
	count    uint
	_        [24]byte // What follows starts a line of the cache.
}

// AddNode is Add for a node of RFC 6962, whose children it reads at once.
func (h *Hasher) AddNode(sum, left, right *[sha256.Size]byte) {
	n := &h.nodes
	i := n.count % lanes
	n.children[i][0], n.children[i][1], n.results[i], n.count = *left, *right, sum, i+1
	if i == lanes-1 {
		n.flush()
	}
}

func (n *nodes) flush() {
	const blocks = 2
	if haveLanes && n.count*(blocks+1) > blocksInStep*blocks {
		for i := n.count; i < lanes; i++ {
			n.results[i] = &n.unused
		}
		hashNodes(&n.children, &n.state, &n.results)
	} else {
		for i := range n.count {
			var room [1 + 2*sha256.Size]byte
			*n.results[i] = sha256.Sum256(append(append(append(room[:0], nodePrefix), n.children[i][0][:]...), n.children[i][1][:]...))
		}
	}
	n.count = 0
}
