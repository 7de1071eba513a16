// Package rules holds a replica's decisions as pure state machines, with no I/O, clock or
// goroutine, so that the simulator drives the same code as the server: when a node may expose
// its log ([Gate], R12), and when a state hash counts ([Agreement]).
package rules

import (
	"tally/internal/base/wire"
	"tally/verify"
)

// BootID is random, and names one run of a process.
type BootID [16]byte

// Nonce is random, and shows that the tail which holds it was certified after it was chosen.
type Nonce [16]byte

// Mark is the longest prefix that a node may have exposed.
type Mark struct {
	Boot    BootID
	Cluster verify.ClusterID
	Size    uint64
	Root    verify.Hash
}

// Append appends the mark's encoding.
func (m Mark) Append(dst []byte) []byte {
	w := wire.Writer(append(dst, 1))
	w.Raw(m.Boot[:])
	w.Raw(m.Cluster[:])
	w.U64(m.Size)
	w.Raw(m.Root[:])
	return w
}

// ParseMark decodes what Append wrote. Anything else is no mark, and gives nil.
func ParseMark(raw []byte) *Mark {
	var m Mark
	r := wire.NewReader(raw)
	r.Version("a mark", 1)
	r.Fill(m.Boot[:])
	r.Fill(m.Cluster[:])
	m.Size = r.U64()
	r.Fill(m.Root[:])
	if r.Done() != nil {
		return nil
	}
	return &m
}

// Gate is R12: it keeps reads out until the verified prefix covers all that the node ever exposed.
//
// The caller makes a gate from what it finds at its start, syncs the new boot id to the data
// folder, and then calls Advance with each prefix, before it exposes that prefix.
type Gate struct {
	boot       BootID
	floor      Mark // exposed before, for certain
	continuous bool // this host has exposed nothing past the floor
	passed     bool // nothing past the present prefix has been exposed, by any host
	open       bool
}

// NewGate takes the mark that was found, if any, the boot id last synced to the data folder,
// and this run's. A mark of another boot says too little, but what it names was still exposed.
func NewGate(found *Mark, synced, boot BootID) Gate {
	g := Gate{boot: boot}
	if found != nil {
		g.floor, g.continuous = *found, found.Boot == synced && synced != BootID{}
	}
	return g
}

// Floor is the prefix that the log must contain. Its Size is zero if none is known.
func (g *Gate) Floor() Mark { return g.floor }

// Continuous reports whether the floor is all that this host has exposed from this data folder.
func (g *Gate) Continuous() bool { return g.continuous }

// NeedsBarrier reports whether the gate waits for a nonce that was chosen after the start. Every start does,
// whatever its mark says, since another host may have served under this node's name meanwhile.
func (g *Gate) NeedsBarrier() bool { return !g.passed }

// PassBarrier says that the prefix given to the next Advance holds such a nonce.
func (g *Gate) PassBarrier() { g.passed = true }

// Open reports whether the prefix last given to Advance may be exposed.
func (g *Gate) Open() bool { return g.open }

// Advance returns the mark to write, if any, before a verified prefix is exposed.
func (g *Gate) Advance(cluster verify.ClusterID, size uint64, root verify.Hash) (Mark, bool) {
	g.open = g.passed && size >= g.floor.Size
	if g.open {
		return Mark{g.boot, cluster, size, root}, true
	}
	// The floor is carried over to this boot, so that a successor can still be checked against it after another crash.
	carried := g.floor
	carried.Boot = g.boot
	return carried, g.continuous
}
