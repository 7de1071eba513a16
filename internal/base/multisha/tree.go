package multisha

import "crypto/sha256"

// AddNode adds the RFC 6962 node above two hashes.
func AddNode[H ~[sha256.Size]byte](b *Batch, into *H, left, right H) {
	node := b.Next((*[sha256.Size]byte)((*into)[:]), 1+2*sha256.Size)
	node[0], *(*[sha256.Size]byte)(node[1:]), *(*[sha256.Size]byte)(node[1+sha256.Size:]) = 1, left, right
}

// AddParent adds the node above level[2i]. A last node without a sibling moves up as it is, and at once.
func AddParent[H ~[sha256.Size]byte](b *Batch, into *H, level []H, i int) {
	if 2*i+1 == len(level) {
		*into = level[2*i]
	} else {
		AddNode(b, into, level[2*i], level[2*i+1])
	}
}

// Fold replaces the leaf hashes of each tree with its root alone. An empty one stays empty.
func Fold[H ~[sha256.Size]byte](trees [][]H) {
	b := Borrow()
	defer b.Finish()
	for more := true; more; b.Flush() {
		more = false
		for n, level := range trees {
			above := level[:(len(level)+1)/2]
			for i := range above {
				AddParent(b, &above[i], level, i)
			}
			trees[n], more = above, more || len(above) > 1
		}
	}
}
