package verify

import "crypto/sha256"

var emptyRoot Hash = sha256.Sum256(nil)

// Parent is the node above level[2i]. A last node without a sibling moves up as it is, which gives RFC 6962's tree.
func Parent(level []Hash, i int) Hash {
	if 2*i+1 == len(level) {
		return level[2*i]
	}
	return NodeHash(level[2*i], level[2*i+1])
}

func halve(level []Hash) []Hash {
	above := level[:(len(level)+1)/2]
	for i := range above {
		above[i] = Parent(level, i)
	}
	return above
}

// Fold returns the root of a small tree whose leaf hashes are all at hand. It overwrites them.
func Fold(leaves []Hash) Hash {
	if len(leaves) == 0 {
		return emptyRoot
	}
	for len(leaves) > 1 {
		leaves = halve(leaves)
	}
	return leaves[0]
}

// AppendPath appends the inclusion proof of leaf i in such a tree. It overwrites the leaves.
func AppendPath(path, leaves []Hash, i int) []Hash {
	for ; len(leaves) > 1; leaves, i = halve(leaves), i/2 {
		if i^1 < len(leaves) {
			path = append(path, leaves[i^1])
		}
	}
	return path
}
