package spec

import "slices"

const blockSize = 64

// Booking is a reference that is remembered.
type Booking struct {
	Reference
	Index    uint64
	essence  string
	returned int64
}

type namespace struct {
	bookings map[string]past[*Booking]
	blocks   [][]*Booking
	floor    past[int64]
}

// memory is the references. No schedule lasts the 90 days after which they are forgotten by age.
type memory struct {
	names map[string]*namespace
	order []*namespace // in which the ledger met the names
	count uint64       // of blocks
}

func (m *memory) meet(name string) *namespace {
	if m.names[name] == nil {
		m.names[name] = &namespace{bookings: map[string]past[*Booking]{}}
		m.order = append(m.order, m.names[name])
	}
	return m.names[name]
}

// Booking is what the name's reference stands for after size entries, or nil.
func (m *memory) Booking(name, text string, size uint64) *Booking {
	if n := m.names[name]; n != nil {
		return n.bookings[text].at(size)
	}
	return nil
}

// Floor is the newest date among the name's references that were forgotten within size entries.
func (m *memory) Floor(name string, size uint64) int64 {
	if n := m.names[name]; n != nil {
		return n.floor.at(size)
	}
	return 0
}

func (l *Ledger) referenced(c Command) Code {
	if c.Under == nil {
		return l.execute(c)
	}
	switch known := l.Booking(l.submitter, c.Under.Text, latest); {
	case known != nil && known.essence == c.essence():
		l.entry = known.Index
		return duplicate
	case known != nil:
		l.entry = known.Index
		return referenceReused
	case c.Under.Date > l.time+dayMs:
		return invalid
	case c.Under.Date <= l.Floor(l.submitter, latest):
		return tooOld
	}
	code := l.execute(c)
	if code == OK {
		l.remember(&Booking{Reference: *c.Under, Index: l.index, essence: c.essence()})
	}
	return code
}

func (l *Ledger) remember(b *Booking) {
	own := l.meet(l.submitter)
	if len(own.blocks) == 0 || len(own.blocks[len(own.blocks)-1]) == blockSize {
		if l.count >= l.mostBlocks() {
			loser := l.largest()
			if len(own.blocks) > 0 && len(own.blocks)+1 >= len(loser.blocks) {
				loser = own
			}
			l.forget(loser)
		}
		own.blocks = append(own.blocks, nil)
		l.count++
	}
	own.blocks[len(own.blocks)-1] = append(own.blocks[len(own.blocks)-1], b)
	own.bookings[b.Text] = own.bookings[b.Text].with(l.index, b)
}

func (l *Ledger) mostBlocks() uint64 { return max(l.bound("references")/blockSize, 1) }

func (m *memory) largest() *namespace {
	return slices.MaxFunc(m.order, func(a, b *namespace) int { return len(a.blocks) - len(b.blocks) }) // the first of several
}

func (l *Ledger) forget(n *namespace) {
	floor := n.floor.at(latest)
	for _, b := range n.blocks[0] {
		n.bookings[b.Text], floor = n.bookings[b.Text].with(l.index, nil), max(floor, b.Date)
	}
	n.blocks, n.floor = n.blocks[1:], n.floor.with(l.index, floor)
	l.count--
}

func (l *Ledger) forgetExcess() {
	for forgotten := 0; forgotten < 64 && l.count > l.mostBlocks(); forgotten++ {
		l.forget(l.largest())
	}
}
