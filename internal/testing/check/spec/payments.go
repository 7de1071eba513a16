package spec

import (
	"cmp"
	"slices"
	"strings"
)

// payment is what two noted payments must share to be alike.
type payment struct {
	from, to            uint64
	amount              int64
	referenced, inBatch bool
	runnerUp            bool // another batch has a newer row
}

type row struct {
	payment
	entry uint64
	batch *batch
	hides bool // it took the place of a row that its own batch's lines would have been equal to
}

// list is blocks of rows.
type list [][]*row

// growth is how many new blocks as many more rows take.
func (s list) growth(rows int) int {
	if len(s) > 0 {
		rows -= blockSize - len(s[len(s)-1])
	}
	return (max(rows, 0) + blockSize - 1) / blockSize
}

// payer is one name's batches and noted payments.
type payer struct {
	batches   map[string]*batch
	closed    []*batch // in the order of their closing
	byHand    list
	newest    map[payment]*row
	forgotten uint64
}

func (l *Ledger) payer() *payer {
	if l.payers[l.submitter] == nil {
		l.payers[l.submitter] = &payer{batches: map[string]*batch{}, newest: map[payment]*row{}}
	}
	return l.payers[l.submitter]
}

// asPaid gives the command whose payments are noted and compared for c.
func (l *Ledger) asPaid(c Command) Command {
	if c.Op == OpOpen && l.version < 5 {
		c.Op = OpNote
	}
	if c.Op != OpPost || l.version < 5 {
		return c
	}
	if h := l.FindHold(c.Account, cmp.Or(c.Name, l.submitter), c.Earlier.Text, latest); h != nil && h.Placer == l.submitter {
		if c.Op, c.Leg = OpTransfer, (Leg{From: h.From, To: h.To, Amount: c.Number}); c.Earlier.Text != "" {
			c.Under = &Reference{Text: c.Earlier.Text}
		}
	}
	return c
}

func (c Command) payments() (payments []payment) {
	legs := map[Op][]Leg{OpTransfer: {c.Leg}, OpHold: {c.Leg}, OpLegs: c.Legs, OpReturn: {{From: c.To, To: c.From, Amount: c.Number}}}
	for i := uint64(0); c.Op == OpOpen && c.Amount > 0 && i < uint64(c.Count); i++ {
		legs[OpOpen] = append(legs[OpOpen], Leg{From: c.From, To: c.Account + i, Amount: c.Amount})
	}
	for _, leg := range legs[c.Op] {
		payments = append(payments, payment{leg.From, leg.To, leg.Amount, c.Under != nil, c.Turn != nil, false})
	}
	return payments
}

func (r *row) countsFor(b *batch) bool { return r != nil && (r.batch != b || r.hides) }

// newestEqual is the entry of the newest payment that is equal to a line of b, or 0. No schedule has lines of an earlier version's files.
func (l *Ledger) newestEqual(b *batch, line Command) (entry uint64) {
	if line.Op == OpOpen {
		return 0
	}
	var referenced uint64
	c := l.asPaid(line)
	payments := c.payments()
	for _, like := range payments {
		for _, like.inBatch = range []bool{false, true} {
			for _, like.referenced = range []bool{false, true} {
				for _, like.runnerUp = range []bool{false, true} {
					switch r := l.payer().newest[like]; {
					case !r.countsFor(b):
					case like.referenced && c.Under != nil:
						referenced = max(referenced, r.entry)
					default:
						entry = max(entry, r.entry)
					}
				}
			}
		}
	}
	if len(payments) == 0 || c.Under == nil || len(c.Under.Text) > 63 || strings.Trim(c.Under.Text, "0123456789") != "" {
		return entry
	}
	other := c
	for text := strings.TrimLeft(c.Under.Text, "0"); len(text) <= 63; text = "0" + text {
		other.Under = &Reference{text, c.Under.Date}
		if known := l.Booking(l.submitter, text, latest); known != nil && text != c.Under.Text && (line.Op != OpPost && known.essence == other.essence() || l.version >= 5 && referenced >= known.Index) {
			if entry = max(entry, known.Index); l.version >= 5 {
				entry = max(entry, referenced)
			}
		} else if known == nil && text != c.Under.Text && l.Spent(l.submitter, text, latest) {
			entry = max(entry, referenced)
		}
	}
	return entry
}

func (l *Ledger) noteByHand(c Command) {
	for _, made := range c.payments() {
		l.meet(l.submitter)
		l.note(&l.payer().byHand, &row{payment: made}, "payments", func(p *payer) []*list { return []*list{&p.byHand} })
	}
}

func (l *Ledger) noteLine(b *batch, c Command, paid bool) {
	payments := c.payments()
	if !paid || len(payments) == 0 {
		payments = []payment{{}} // which nothing is like
	}
	for _, made := range payments {
		r := &row{payment: made, batch: b}
		before := l.note(&b.list, r, "closed_lines", closedLists)
		if l.version >= 5 && before != nil && before.batch != b {
			before.runnerUp = true
			l.payer().newest[before.payment] = before
		} else {
			r.hides = before.countsFor(b) && before.entry >= b.Waived
		}
	}
}

// pool gives a name's lists under one bound, in the order in which they are forgotten.
type pool func(*payer) []*list

func closedLists(p *payer) (lists []*list) {
	for _, b := range p.closed {
		lists = append(lists, &b.list)
	}
	return lists
}

// note returns the row that was the newest of its like, if that is still remembered.
func (l *Ledger) note(to *list, r *row, bound string, lists pool) (before *row) {
	if to.growth(1) > 0 {
		l.makeRoom(bound, lists)
		l.makeRoom(bound, lists)
		*to = append(*to, nil)
	}
	last, before := &(*to)[len(*to)-1], l.payer().newest[r.payment]
	r.entry, *last, l.payer().newest[r.payment] = l.index, append(*last, r), r
	return before
}

func (l *Ledger) makeRoom(bound string, lists pool) {
	var loser *payer
	var oldest *list
	var total, most int
	for _, p := range l.payers {
		own, blocks := slices.DeleteFunc(lists(p), func(s *list) bool { return len(*s) == 0 }), 0
		for _, s := range own {
			blocks += len(*s)
		}
		if total += blocks; blocks > most || blocks == most && most > 0 && (*own[0])[0][0].entry < (*oldest)[0][0].entry {
			loser, oldest, most = p, own[0], blocks
		}
	}
	if uint64(total) < l.blocksUnder(bound) {
		return
	}
	for _, r := range (*oldest)[0] {
		if loser.forgotten = max(loser.forgotten, r.entry); loser.newest[r.payment] == r {
			delete(loser.newest, r.payment)
		}
	}
	*oldest = (*oldest)[1:]
}
