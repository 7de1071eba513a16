package feed

import (
	"time"

	"tally/internal/base/wire"
)

// These follow tagTree.
const (
	treeJoin uint8 = iota
	treeWelcome
	treeRedirect
)

const (
	nonceBytes = 16
	// maxTreeNonces is the most that the second release sends at once.
	maxTreeNonces = 256 << 10
	// maxTreeAddress is the longest address that the second release reads in a redirect.
	maxTreeAddress = 300
)

// join asks for a slot.
type join struct {
	Address string
	Thin    bool
}

// report is any later message about the tree. It only shows that the child is alive.
type report struct{}

// welcome gives a slot at the top of the tree.
type welcome struct {
	ID      uint64
	Address string
	Size    uint64
	Time    int64
}

// redirect refuses a slot, and names those who may have one.
type redirect []string

// nonces are barrier nonces on their way to the log.
type nonces []byte

// census lists learners. From a child, it starts with that child. In answer to a survey it has only addresses.
type census []TreeLearner

func readTree(r *wire.Reader) any {
	defer r.Rest() // The rest is for choosing between learners, which a voter now leaves to them.
	if r.U8() != treeJoin {
		return report{}
	}
	r.U64()
	m := join{Address: r.Text(), Thin: r.Bool()}
	if len(m.Address) > maxTreeAddress {
		r.Fail("an address of %d bytes is over the limit of %d", len(m.Address), maxTreeAddress)
	}
	return m
}

func readNonces(r *wire.Reader) nonces {
	if r.Len() == 0 || r.Len()%nonceBytes != 0 || r.Len() > maxTreeNonces {
		r.Fail("%d bytes are no batch of nonces", r.Len())
	}
	return r.Rest()
}

func (m census) encode(w *wire.Writer) {
	w.U8(tagCensus)
	w.U32(uint32(len(m)))
	for _, l := range m {
		w.Text(l.Name)
		w.Text(l.Address)
		w.Text(l.Parent)
		w.Bool(l.Thin)
		w.U64(l.Size)
		w.U32(uint32(l.Lag.Milliseconds()))
	}
}

func readCensus(r *wire.Reader) census {
	const shortestLearner = 3*4 + 1 + 8 + 4
	m := make(census, r.Count(shortestLearner))
	for i := range m {
		m[i] = TreeLearner{Name: r.Text(), Address: r.Text(), Parent: r.Text(), Thin: r.Bool(), Size: r.U64(), Lag: time.Duration(r.U32()) * time.Millisecond}
	}
	return m
}

func (m welcome) encode(w *wire.Writer) {
	w.Raw([]byte{tagTree, treeWelcome, 1}) // The path has this voter alone.
	w.U64(m.ID)
	w.Text(m.Address)
	w.Bool(true)  // It ends at a voter,
	w.Bool(false) // is on time,
	w.Text("")    // and blames no relay.
	for range 2 { // No subtree of either class is light enough to be displaced.
		w.U32(1 << 24)
	}
	w.U64(m.Size)
	w.I64(m.Time)
	w.U8(0) // It names no other children.
}

func (m redirect) encode(w *wire.Writer) {
	const noSlot = 0
	w.Raw([]byte{tagTree, treeRedirect, noSlot, uint8(len(m))})
	for _, address := range m {
		w.Text(address)
	}
}
