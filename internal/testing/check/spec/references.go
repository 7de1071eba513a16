package spec

import (
	"cmp"
	"slices"
)

const blockSize = 64

// Booking is a reference that is remembered.
type Booking struct {
	Reference
	Index    uint64
	essence  string
	returned int64
	newest   int64 // of its date and its booking time
}

type namespace struct {
	bookings map[string]past[*Booking]
	blocks   [2][][]*Booking // the second are those that were dated ahead
	floor    past[int64]
	unspent  bool                  // it has forgotten texts that are not spent. No schedule lifts the bound on those.
	lost     past[bool]            // unspent, from version 6 on
	refused  map[string]refusal    // No schedule has so many that one is dropped.
	spent    map[string]past[bool] // No schedule reaches the bound on these.
}

// refusal has the time before which ids are displaced or, from version 6 on, its entry.
type refusal struct {
	before int64
	entry  uint64
}

func (n *namespace) size() int { return len(n.blocks[0]) + len(n.blocks[1]) }

func newest(block []*Booking) (time int64) {
	for _, b := range block {
		time = max(time, b.newest)
	}
	return time
}

// memory is the references. No schedule lasts the 90 days after which they are forgotten by age.
type memory struct {
	names map[string]*namespace
	order []*namespace // in which the ledger met the names
	count uint64       // of blocks

	textsKeptFrom uint64
}

func (m *memory) meet(name string) *namespace {
	if m.names[name] == nil {
		m.names[name] = &namespace{bookings: map[string]past[*Booking]{}, spent: map[string]past[bool]{}, refused: map[string]refusal{}}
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

// Spent reports whether the name's reference was forgotten and its text kept, within size entries.
func (m *memory) Spent(name, text string, size uint64) bool {
	return m.names[name] != nil && m.names[name].spent[text].at(size)
}

func (l *Ledger) referenced(c Command) Code {
	if c.Under == nil {
		return l.execute(c)
	}
	return l.once(c)
}

func (l *Ledger) keepRefusal(c Command, code Code) {
	hadItsTurn := c.Turn == nil || l.done != 0
	switch {
	case l.version < 5 || c.Under == nil || c.Under.Text == "" || c.Approves != nil || slices.Contains([]Code{Duplicate, referenceReused, outOfTurn, Waiting}, code):
	case code == OK && l.version >= 6:
		delete(l.meet(l.submitter).refused, c.Under.Text)
	case code == OK, code == displaced && (l.version < 6 || !hadItsTurn), code == denied && l.version >= 7 && !hadItsTurn:
	case l.version >= 6:
		l.endWait(l.waitUnder(l.submitter, c.Under.Text))
		l.meet(l.submitter).refused[c.Under.Text] = refusal{entry: l.index}
	default:
		refused := l.meet(l.submitter).refused
		refused[c.Under.Text] = refusal{before: max(refused[c.Under.Text].before, l.idTime+1, min(l.time, l.idTime+60_000))}
	}
}

func (l *Ledger) isDisplaced(c Command) bool {
	var last refusal
	if n := l.names[l.submitter]; n != nil {
		last = n.refused[c.Under.Text]
	}
	switch {
	case last.before != 0:
		return l.idTime < last.before
	case c.Turn != nil:
		return last.entry > l.payer().running(c.Turn.Run).ran
	}
	return c.After != last.entry
}

// HasLostTexts reports whether version 6 takes all the name's unknown references for too old, after size entries.
func (l *Ledger) HasLostTexts(name string, size uint64) bool {
	return l.names[name] != nil && l.names[name].lost.at(size)
}

func (l *Ledger) spendTexts(c Command) Code {
	if l.submitter != l.issuer {
		return denied
	}
	if n := l.names[c.Name]; l.HasLostTexts(c.Name, latest) {
		for _, text := range c.Texts {
			n.spent[text] = n.spent[text].with(l.index, true)
		}
		n.unspent, n.lost = !c.Flag, n.lost.with(l.index, !c.Flag)
	}
	return OK
}

func (l *Ledger) once(c Command) Code {
	if w := l.waitUnder(l.submitter, c.Under.Text); w != nil {
		l.entry = w.entry
		return cmp.Or(when(w.essence == c.essence(), Waiting), referenceReused)
	}
	forgotten := c.Under.Date != NoDate && c.Under.Date <= l.Floor(l.submitter, latest)
	switch known := l.Booking(l.submitter, c.Under.Text, latest); {
	case known != nil && known.essence == c.essence():
		l.entry = known.Index
		return Duplicate
	case known != nil && (l.version < 3 || !forgotten):
		l.entry = known.Index
		return referenceReused
	case c.Under.Date > l.time+dayMs:
		return invalid
	case forgotten, l.Spent(l.submitter, c.Under.Text, latest), l.HasLostTexts(l.submitter, latest),
		c.Under.Date == NoDate && c.Turn == nil && l.names[l.submitter] != nil && l.names[l.submitter].unspent:
		return tooOld
	case l.isDisplaced(c):
		return displaced
	}
	if code := l.bookUnder(c); code != needsApproval {
		return code
	}
	return l.beginWait(c)
}

func (l *Ledger) bookUnder(c Command) Code {
	code := l.execute(c)
	if code == OK {
		l.remember(&Booking{Reference: *c.Under, Index: l.index, essence: c.essence(), newest: max(c.Under.Date, l.time)})
	}
	return code
}

func (l *Ledger) remember(b *Booking) {
	own := l.meet(l.submitter)
	own.bookings[b.Text] = own.bookings[b.Text].with(l.index, b)
	if b.Date == NoDate { // It is never forgotten, and no schedule reaches the bound on those.
		return
	}
	blocks := &own.blocks[0]
	if l.version >= 3 && b.Date > l.time+60_000 {
		blocks = &own.blocks[1]
	}
	if len(*blocks) == 0 || len((*blocks)[len(*blocks)-1]) == blockSize {
		if l.count >= l.mostBlocks() {
			loser := l.largest()
			if own.size() > 0 && own.size()+1 >= loser.size() {
				loser = own
			}
			l.forget(loser)
		}
		*blocks = append(*blocks, nil)
		l.count++
	}
	last := &(*blocks)[len(*blocks)-1]
	*last = append(*last, b)
}

// mostBlocks knows nothing of runs, searches or disks, since none of those may show in a result. Version 6 forgets nothing
// unless the bound dated is 0, and no schedule has runs then.
func (l *Ledger) mostBlocks() uint64 {
	if l.version >= 6 && l.keepsTexts() {
		return latest
	}
	return l.blocksUnder("references")
}

func (f *facts) keepsTexts() bool {
	dated, set := f.bounds["dated"]
	return f.version >= 5 && (!set || dated != 0)
}

// TextsKeptFrom is the entry from which on no text that is booked may be booked again, under any date.
func (l *Ledger) TextsKeptFrom() uint64 { return l.textsKeptFrom }

func (m *memory) largest() *namespace {
	return slices.MaxFunc(m.order, func(a, b *namespace) int { return a.size() - b.size() }) // the first of several
}

func (l *Ledger) forget(n *namespace) {
	blocks := &n.blocks[0]
	if ahead := n.blocks[1]; len(*blocks) == 0 || len(ahead) > 0 && newest(ahead[0]) < newest((*blocks)[0]) {
		blocks = &n.blocks[1]
	}
	floor := n.floor.at(latest)
	for _, b := range (*blocks)[0] {
		floor, n.spent[b.Text] = max(floor, b.Date), n.spent[b.Text].with(l.index, l.keepsTexts())
		if h := l.Hold(b.Index, latest); h != nil && l.version >= 3 {
			h.outlasts = b
		} else {
			n.bookings[b.Text] = n.bookings[b.Text].with(l.index, nil)
		}
	}
	*blocks, n.floor = (*blocks)[1:], n.floor.with(l.index, floor)
	l.count--
}

func (l *Ledger) forgetExcess() {
	for forgotten := 0; forgotten < 64 && l.count > l.mostBlocks(); forgotten++ {
		l.forget(l.largest())
	}
}

func (l *Ledger) beginSpending() {
	for name, n := range l.names {
		if n.unspent = n.floor.at(latest) != 0; n.unspent {
			l.submitter = name
			l.payer().forgotten = l.index
		}
	}
}
