package feed

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tally/internal/base/wire"
)

const (
	censusInterval = time.Second
	// maxCensusBytes lists about ten thousand learners. Status counts any beyond that.
	maxCensusBytes = 1 << 20
	learnerBytes   = 3*4 + 1 + 8 + 4 // a Learner's encoding, without its texts
)

// Learner is what a learner says of itself. It is for display: nothing checks it.
type Learner struct {
	Name    string
	Address string
	Parent  string // the name of the node that feeds it
	Thin    bool
	Size    uint64        // its verified index
	Lag     time.Duration // its clock minus its log time, plus any time that its report is overdue
}

// Status is a node's place in the relay graph.
type Status struct {
	Parent        string // a name; empty on a voter, and on a learner with no source
	ParentAddress string
	Rooted        bool // the chain of parents ends at a voter
	Depth         int  // hops from a voter
	Children      int
	Below         int           // the learners that get the log through this node
	Lag           time.Duration // this node's clock minus its log time
	Learners      []Learner     // those below, as of about a second ago for each hop
}

// Status describes the node now.
func (n *Node) Status() Status {
	lag := n.self().Lag
	n.mu.Lock()
	defer n.mu.Unlock()
	g := n.graph.Status()
	s := Status{Rooted: g.Rooted, Depth: len(g.Path), Children: g.Children, Below: g.Weight - 1, Lag: lag, Learners: n.below()}
	if n.parent != nil {
		s.Parent, s.ParentAddress = n.parent.name, n.parent.address
	}
	// A learner that has just moved is listed twice for a moment.
	slices.SortFunc(s.Learners, func(a, b Learner) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address), cmp.Compare(b.Size, a.Size))
	})
	s.Learners = slices.CompactFunc(s.Learners, func(a, b Learner) bool { return a.Name == b.Name && a.Address == b.Address })
	return s
}

func (n *Node) learnersBelow() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.graph.Status().Weight - 1
}

func (n *Node) self() Learner {
	head := n.cfg.Log.Head()
	lag := time.Since(n.started)
	if head.Certificate.Time > 0 {
		lag = max(0, time.Since(time.UnixMilli(head.Certificate.Time)))
	}
	return Learner{Name: n.cfg.Name, Address: n.cfg.Address, Thin: n.cfg.Thin, Size: head.Size, Lag: lag}
}

func (n *Node) below() (list []Learner) {
	for _, l := range n.links {
		overdue := max(0, time.Since(l.censusAt)-2*censusInterval)
		for _, learner := range l.census {
			learner.Lag += overdue
			list = append(list, learner)
		}
	}
	return list
}

func (n *Node) sendCensus() {
	self := n.self()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.parent == nil || len(n.parent.queue) > linkQueue/8 {
		return
	}
	list, size := append(census{self}, n.below()...), 0
	for i, l := range list {
		if size += learnerBytes + len(l.Name) + len(l.Address) + len(l.Parent); size > maxCensusBytes {
			list = list[:i]
			break
		}
	}
	n.parent.send(list)
}

func (n *Node) takeCensus(l *link, list census) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(list) > 0 {
		list[0].Name, list[0].Address, list[0].Parent = l.name, l.advertised, n.cfg.Name
	}
	l.census, l.censusAt = list, time.Now()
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
		w.U32(uint32(min(l.Lag.Milliseconds(), math.MaxUint32)))
	}
}

func readCensus(r *wire.Reader) census {
	m := make(census, r.Count(learnerBytes))
	for i := range m {
		m[i] = Learner{
			Name: r.Text(), Address: r.Text(), Parent: r.Text(), Thin: r.Bool(), Size: r.U64(),
			Lag: time.Duration(r.U32()) * time.Millisecond,
		}
	}
	return m
}
