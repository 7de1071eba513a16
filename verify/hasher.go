package verify

import "crypto/sha256"

// Hasher takes the SHA-256 of many messages, perhaps side by side. Nodes have one for the bulk of their hashing.
// Whatever is not given one uses the standard library, and that is every check of a proof.
type Hasher interface {
	// Room is an empty buffer, in which the very next message may be built.
	Room() []byte
	// Add sets a sum, at any time up to the end of the next Flush. Until then the message must not change.
	Add(sum *[sha256.Size]byte, message []byte)
	// AddNode is Add for the NodeHash of two subtrees, which it reads at once.
	AddNode(sum, left, right *[sha256.Size]byte)
	Flush()
}

// oneByOne is the standard library as a Hasher.
type oneByOne [256]byte

func (h *oneByOne) Room() []byte { return h[:0] }

func (*oneByOne) Add(sum *[sha256.Size]byte, message []byte) { *sum = sha256.Sum256(message) }

func (*oneByOne) AddNode(sum, left, right *[sha256.Size]byte) { *sum = NodeHash(*left, *right) }

func (*oneByOne) Flush() {}

func add(h Hasher, sum *Hash, message []byte) { h.Add((*[sha256.Size]byte)(sum), message) }

// AddNode has h set a sum to the NodeHash of two subtrees, which it reads at once.
func AddNode(h Hasher, sum, left, right *Hash) {
	h.AddNode((*[sha256.Size]byte)(sum), (*[sha256.Size]byte)(left), (*[sha256.Size]byte)(right))
}

// AddParent has h set a sum to a Parent, whose children it reads at once.
func AddParent(h Hasher, sum *Hash, level []Hash, i int) {
	if 2*i+1 == len(level) {
		*sum = level[2*i]
	} else {
		AddNode(h, sum, &level[2*i], &level[2*i+1])
	}
}

// AddRowLeaf has h set a sum to the RowLeaf of a row, which it reads at once.
func AddRowLeaf(h Hasher, sum *Hash, salt Salt, row []byte) {
	add(h, sum, appendRowLeaf(h.Room(), salt, row))
}

// FoldEach is Fold for many trees, none of them empty. Each is left as its root alone.
func FoldEach(h Hasher, trees [][]Hash) {
	for more := true; more; h.Flush() {
		more = false
		for t, level := range trees {
			trees[t] = level[:(len(level)+1)/2]
			for i := range trees[t] {
				AddParent(h, &level[i], level, i)
			}
			more = more || len(trees[t]) > 1
		}
	}
}
