package state

import (
	"crypto/cipher"
	"math/bits"

	"tally/machine"
	"tally/verify"
)

// The lowest two levels of a sparse tree are packed into one piece of memory, the twig. With a node
// for each row, misses in the cache and the garbage collector took seven times as long as the hashes.
const (
	twigHeight = 2
	twigSlots  = verify.Branches * verify.Branches
	hashSize   = len(verify.Hash{})
)

// node is part of a sparse tree. It never changes, so versions share all that lies off their changed paths, and readers need no lock.
type node struct {
	sum      verify.Hash
	children [verify.Branches]*node // above twigHeight
	twig
}

// twig is the rows under a node of twigHeight.
type twig struct {
	slots uint64 // a bit for each row, and so a byte for each node of height 1
	// data has a hash for each of those nodes, and then each row's leaf hash followed by the row.
	data []byte
}

// sprig is a row on its way into a tree.
type sprig struct {
	slot machine.Slot
	row  []byte
}

// salter has the room for a salt, which would otherwise be allocated for each row.
type salter struct {
	cipher.Block
	salt verify.Salt
}

// with returns the tree that also has some rows, which are in the order of their slots. n may be nil.
func (n *node) with(rows []sprig, height int, salts *salter) *node {
	next := new(node)
	if n != nil {
		*next = *n
	}
	if height == twigHeight {
		next.twig = next.twig.with(rows, salts)
	}
	for height > twigHeight && len(rows) > 0 {
		branch, under := verify.Branch(uint64(rows[0].slot), height), 1
		for under < len(rows) && verify.Branch(uint64(rows[under].slot), height) == branch {
			under++
		}
		next.children[branch], rows = next.children[branch].with(rows[:under], height-1, salts), rows[under:]
	}
	var room [verify.Branches]verify.Hash
	next.sum = verify.SparseHash(next.branches(room[:0]))
	return next
}

// branches gives a node's bits, and appends its children's hashes.
func (n *node) branches(sums []verify.Hash) (branches uint8, _ []verify.Hash) {
	if n.slots != 0 {
		for i := range bits.OnesCount8(n.groups()) {
			sums = append(sums, verify.Hash(n.data[i*hashSize:]))
		}
		return n.groups(), sums
	}
	for branch, child := range &n.children {
		if child != nil {
			branches, sums = branches|1<<branch, append(sums, child.sum)
		}
	}
	return branches, sums
}

// groups has a bit for each node of height 1.
func (t twig) groups() (groups uint8) {
	for g := range verify.Branches {
		if t.group(g) != 0 {
			groups |= 1 << g
		}
	}
	return groups
}

func (t twig) group(g int) uint8 { return uint8(t.slots >> (g * verify.Branches)) }

// leaves is the data after the groups' hashes, and how much of it each row takes.
func (t twig) leaves() (data []byte, stride int) {
	data = t.data[bits.OnesCount8(t.groups())*hashSize:]
	return data, len(data) / max(1, bits.OnesCount64(t.slots))
}

// before counts the rows ahead of a place.
func (t twig) before(place int) int { return bits.OnesCount64(t.slots & (1<<place - 1)) }

// leafSums appends those of a group's rows.
func (t twig) leafSums(g int, sums []verify.Hash) []verify.Hash {
	data, stride := t.leaves()
	for i := range bits.OnesCount8(t.group(g)) {
		sums = append(sums, verify.Hash(data[(t.before(g*verify.Branches)+i)*stride:]))
	}
	return sums
}

func (t twig) with(rows []sprig, salts *salter) twig {
	var written twig
	for _, r := range rows {
		written.slots |= 1 << (r.slot % twigSlots)
	}
	next, stride := twig{slots: t.slots | written.slots}, hashSize+len(rows[0].row)
	groups, oldGroups := next.groups(), t.groups()
	head := bits.OnesCount8(groups) * hashSize
	next.data = make([]byte, head, head+bits.OnesCount64(next.slots)*stride)
	old, taken := t.data[bits.OnesCount8(oldGroups)*hashSize:], 0
	for _, r := range rows {
		place := int(r.slot % twigSlots)
		salts.Encrypt(salts.salt[:], r.row)
		sum := verify.RowLeaf(salts.salt, r.row)
		next.data = append(append(append(next.data, old[taken*stride:t.before(place)*stride]...), sum[:]...), r.row...)
		taken = t.before(place + 1)
	}
	next.data = append(next.data, old[taken*stride:]...)
	for g, at := 0, 0; g < verify.Branches; g++ {
		if written.group(g) != 0 {
			var room [verify.Branches]verify.Hash
			sum := verify.SparseHash(next.group(g), next.leafSums(g, room[:0]))
			at += copy(next.data[at:], sum[:])
		} else if t.group(g) != 0 {
			at += copy(next.data[at:], t.data[bits.OnesCount8(oldGroups&(1<<g-1))*hashSize:][:hashSize])
		}
	}
	return next
}

// follow returns a slot's row, if the tree has it. It appends the slot's path to any that it is given. n may be nil.
func (n *node) follow(slot machine.Slot, path *[]byte) []byte {
	var room [verify.Branches]verify.Hash
	for height := verify.SparseHeight; n != nil; height-- {
		branch := verify.Branch(uint64(slot), height)
		if path != nil {
			branches, sums := n.branches(room[:0])
			*path = verify.AppendSparseStep(*path, branches, sums, branch)
		}
		if height > twigHeight {
			n = n.children[branch]
			continue
		}
		if path != nil && n.group(branch) != 0 {
			*path = verify.AppendSparseStep(*path, n.group(branch), n.leafSums(branch, room[:0]), verify.Branch(uint64(slot), 1))
		}
		if place := int(slot % twigSlots); n.slots>>place&1 != 0 {
			data, stride := n.leaves()
			return data[n.before(place)*stride:][hashSize:stride:stride]
		}
		break
	}
	return nil
}
