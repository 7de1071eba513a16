package successor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tally/internal/storage/store"
	"tally/verify"
)

// checkFits refuses the end of a log, with its changes of membership, that a history or one of its certificates contradicts.
func checkFits(h *verify.History, known verify.Certificate, handovers []verify.Handover, end verify.Certificate) error {
	if _, found := verify.Contradiction(known, end); found {
		return fmt.Errorf("the certificates of %d and %d entries cannot be of one log", end.Size, known.Size)
	}
	joint, err := h.Advance(handovers...)
	if err != nil {
		return err
	}
	return joint.CheckSignatures(end)
}

// Prefix is a log's root at a size, with the consistency proof from there to the survivor's certificate.
type Prefix struct {
	Size  uint64        `json:"size"`
	Root  verify.Hash   `json:"root"`
	Proof []verify.Hash `json:"proof"`
}

// Leaves are the hashes of a log's last entries. They prove every prefix that ends among them, so survivors that
// stopped close together need no Prefix.
type Leaves struct {
	First  uint64        `json:"first"`
	Peaks  []verify.Hash `json:"peaks"`  // of the tree at First
	Hashes []byte        `json:"hashes"` // end to end
}

// rootAt gives the root at a size, if that lies among the leaves.
func (l *Leaves) rootAt(size uint64) (_ verify.Hash, found bool) {
	const width = len(verify.Hash{})
	if l == nil || size < l.First || size-l.First > uint64(len(l.Hashes)/width) {
		return verify.Hash{}, false
	}
	frontier, err := verify.NewFrontier(l.First, l.Peaks)
	if err != nil {
		return verify.Hash{}, false
	}
	for leaf := range slices.Chunk(l.Hashes[:int(size-l.First)*width], width) {
		frontier.Push(verify.Hash(leaf))
	}
	return frontier.Root(), true
}

// lastLeaves gives those that follow any damage.
func (n *stopped) lastLeaves() *Leaves {
	size := n.store.Size()
	l := &Leaves{First: max(n.store.First(), size-min(size, recentEntries))}
	for index := l.First; index < size; index++ {
		if leaf, err := n.store.Leaf(index); err == nil {
			l.Hashes = append(l.Hashes, leaf[:]...)
		} else {
			l.First, l.Hashes = index+1, nil
		}
	}
	trees, err := n.store.Anchor(l.First)
	if err != nil {
		return nil
	}
	l.Peaks = trees.Entries.Peaks()
	return l
}

// provePrefixes reads the archive for sizes that the node has pruned.
func (n *stopped) provePrefixes(sizes []uint64) (prefixes []Prefix, _ error) {
	for _, size := range sizes {
		p, err := Prefix{Size: size}, error(nil)
		if size < n.store.First() {
			err = n.useArchive()
		}
		if err == nil {
			p.Root, err = n.store.Root(store.EntryTree, 0, size)
		}
		if err == nil {
			p.Proof, err = n.store.ProveConsistency(store.EntryTree, size, n.store.Size())
		}
		if err != nil {
			return nil, fmt.Errorf("nothing here proves what the log was at %d entries, so found must do without the file that ends there: %w", size, err)
		}
		prefixes = append(prefixes, p)
	}
	return prefixes, nil
}

// end is the survivor's last certified tail. A voter's journal may have a later one than its log.
func (c candidate) end() verify.Tail {
	if h := c.stretch; h != nil && h.last.Size > c.Size() && h.continues(c.Size(), c.Certificate.Root) {
		return h.last
	}
	return c.Certificate.Tail
}

// extends reports whether c's log begins with a shorter one, and whether its file proves that either way.
func (c candidate) extends(short verify.Tail) (extends, proved bool) {
	if short.Size == 0 || short.Size == c.Size() {
		return short.Size == 0 || short.Root == c.Certificate.Root, true
	}
	if h := c.stretch; h != nil && h.First <= short.Size && short.Size <= h.last.Size && h.continues(c.Size(), c.Certificate.Root) {
		return h.continues(short.Size, short.Root), true
	}
	if root, found := c.Leaves.rootAt(short.Size); found {
		if last, _ := c.Leaves.rootAt(c.Size()); last == c.Certificate.Root {
			return root == short.Root, true
		}
	}
	for _, p := range c.Prefixes {
		if p.Size == short.Size && verify.CheckConsistency(p.Size, p.Root, p.Proof, c.Size(), c.Certificate.Root) == nil {
			return p.Root == short.Root, true
		}
	}
	return false, false
}

// contradicts reports whether the certificates of two logs are enough to show two histories.
func (c candidate) contradicts(other candidate) bool {
	return checkFits(c.trust.History(), *c.Certificate, other.trust.History().Handovers(), *other.Certificate) != nil
}

// checkOneHistory demands a proof that each survivor's log is a prefix of the longest. So found never chooses between two histories.
func checkOneHistory(all []candidate) error {
	all = slices.SortedStableFunc(slices.Values(all), func(a, b candidate) int { return cmp.Compare(b.end().Size, a.end().Size) })
	var unproved, flags []string
	for i, short := range all {
		joined := i == 0
		for _, long := range all[:i] { // Each of these is proved in its turn, so any one of them will do.
			extends, proved := long.extends(short.end())
			if proved && !extends || long.contradicts(short) || short.contradicts(long) {
				return fmt.Errorf("%w: %s has %d and %s has %d, of two histories; leave out the files of the one to give up",
					ErrWouldDrop, long.Name, long.end().Size, short.Name, short.end().Size)
			}
			joined = joined || proved
		}
		if !joined {
			unproved, flags = append(unproved, short.Name), append(flags, fmt.Sprint("--prove ", short.end().Size))
		}
	}
	if len(unproved) > 0 {
		return fmt.Errorf("%w, if the log has forked: no file proves that the log of %s continues that of %s. Fence %[2]s again, adding %[4]s",
			ErrWouldDrop, all[0].Name, strings.Join(unproved, " and of "), strings.Join(slices.Compact(flags), " "))
	}
	return nil
}
