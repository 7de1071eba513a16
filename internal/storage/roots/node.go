// Package roots keeps the Merkle roots of the packs that a node has pruned.
//
// The proof of an archived entry leads through the roots of other packs. The archive has those in its packs' heads and apart from them.
// The nodes keep them too, so that a lost pack hides no other even if the archive has lost all its copies.
//
// Nothing here is trusted. A [Filler] stores only what hashes to the node's own trees, and every reader proves what it
// gets against those again. The ranges of ids are the exception: no tree commits to them, and they only guide searches.
package roots

import (
	"context"
	"errors"
	"fmt"
	"math"

	"tally/internal/base/wire"
	"tally/verify"
)

// PackLevel is the height of a pack in the log's trees. Heights in this package count from there.
const PackLevel = 12

// ErrUnknown means that a source lacks a subtree.
var ErrUnknown = errors.New("its roots are not known")

// Node describes a complete subtree of one or more packs.
type Node struct {
	Hashes [2]verify.Hash // in the tree of entries, and in that of results
	IDs    Span
}

// NodeSize is the length of a Node's encoding.
const NodeSize = 2*len(verify.Hash{}) + 2*8

// Append encodes the node.
func (n Node) Append(w wire.Writer) wire.Writer {
	w.Raw(n.Hashes[0][:])
	w.Raw(n.Hashes[1][:])
	w.I64(n.IDs.Oldest)
	w.I64(n.IDs.Newest)
	return w
}

// ReadNode decodes what Append wrote.
func ReadNode(r *wire.Reader) (n Node) {
	r.Fill(n.Hashes[0][:])
	r.Fill(n.Hashes[1][:])
	n.IDs = Span{r.I64(), r.I64()}
	return n
}

// Parent joins two siblings.
func Parent(left, right Node) Node {
	n := Node{IDs: left.IDs.Join(right.IDs)}
	for tree := range n.Hashes {
		n.Hashes[tree] = verify.NodeHash(left.Hashes[tree], right.Hashes[tree])
	}
	return n
}

// fold joins all the subtrees of one height under a node.
func fold(nodes []Node) Node {
	if half := len(nodes) / 2; half > 0 {
		return Parent(fold(nodes[:half]), fold(nodes[half:]))
	}
	return nodes[0]
}

// Span is the range of timestamps among the ids that clients chose.
type Span struct{ Oldest, Newest int64 }

// The spans of entries that have no such id, and of entries that nobody has seen.
var (
	NoIDs  = Span{math.MaxInt64, math.MinInt64}
	AnyIDs = Span{math.MinInt64, math.MaxInt64}
)

// Holds reports whether a timestamp lies in the span.
func (s Span) Holds(time int64) bool { return s.Oldest <= time && time <= s.Newest }

// Join covers both spans.
func (s Span) Join(t Span) Span { return Span{min(s.Oldest, t.Oldest), max(s.Newest, t.Newest)} }

// Subtree names the packs from N<<Height up to (N+1)<<Height.
type Subtree struct {
	Height int
	N      uint64
}

// First is the subtree's first pack.
func (s Subtree) First() uint64 { return s.N << s.Height }

// End is the pack after its last.
func (s Subtree) End() uint64 { return (s.N + 1) << s.Height }

// Below is the leftmost subtree some levels down.
func (s Subtree) Below(levels int) Subtree { return Subtree{s.Height - levels, s.N << levels} }

// After is a later subtree of the same height.
func (s Subtree) After(steps int) Subtree { return Subtree{s.Height, s.N + uint64(steps)} }

// Valid reports that every index of the subtree's entries fits a size.
func (s Subtree) Valid() bool {
	const heights = 63 - PackLevel
	return s.Height >= 0 && s.Height < heights && s.N < 1<<(heights-s.Height)
}

func (s Subtree) String() string {
	return fmt.Sprintf("the entries from index %d up to %d", s.First()<<PackLevel, s.End()<<PackLevel)
}

// MaxRun is the most subtrees that one call asks a Source for.
const MaxRun = 1 << tierHeight

// Source claims what count subtrees of one height are, from a first one on. It gives all of them, or an error.
type Source func(ctx context.Context, first Subtree, count int) ([]Node, error)

// Each makes a run of subtrees one by one.
func Each(first Subtree, count int, node func(Subtree) (Node, error)) ([]Node, error) {
	nodes := make([]Node, count)
	for i := range nodes {
		var err error
		if nodes[i], err = node(first.After(i)); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}
