package relay

import "cmp"

// Rank is a node's claim to a place near the top.
type Rank struct {
	Slots  uint8  // how many nodes of its own class it is meant to feed
	Weight uint32 // itself and all below it
}

// rank counts the slots that the node has shed too. Otherwise a node would rise above it
// merely because its own uplink had never been tried.
func (n *Node) rank() Rank {
	return Rank{Slots: uint8(min(maxSlots, n.cfg.Slots[n.cfg.Class])), Weight: n.weight()}
}

// outranks says whether a node should take a holder's slot. Those that feed more go up, and among
// equals the heavy subtrees do. That keeps the graph shallow, and small machines at its edge.
func (r Rank) outranks(holder Rank) bool {
	return r.Slots > holder.Slots || r.Slots == holder.Slots && r.Weight > 2*holder.Weight
}

func byRank(a, b *child) int {
	return cmp.Or(cmp.Compare(a.Slots, b.Slots), cmp.Compare(a.Weight+a.expected, b.Weight+b.expected))
}
