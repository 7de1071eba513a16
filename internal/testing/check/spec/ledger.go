package spec

import (
	"math"
	"slices"
	"sort"

	"tally/internal/testing/check/record"
)

// Open encodes a command that opens accounts.
func Open(first uint64, count uint32, issuing bool, from uint64, amount int64, owner string) []byte {
	b := append(be.AppendUint32(be.AppendUint64([]byte{1, 1}, first), count), 0)
	if issuing {
		b[len(b)-1] = 1
	}
	return appendBytes(be.AppendUint64(be.AppendUint64(b, from), uint64(amount)), []byte(owner))
}

// Transfer encodes a transfer.
func Transfer(from, to uint64, amount int64) []byte {
	return be.AppendUint64(be.AppendUint64(be.AppendUint64([]byte{1, 2}, from), to), uint64(amount))
}

const (
	malformed byte = 1 + iota
	invalid
	denied
	noAccount
	exists
	overdraft
	overflow
)

// refusals is every result that could refuse a command, since the docs give no order among them.
type refusals [][]byte

func (r *refusals) when(applies bool, code byte) {
	if applies {
		*r = append(*r, []byte{1, code})
	}
}

// Ledger is a naive ledger that remembers every state of every account.
type Ledger struct {
	issuer string
	states map[uint64][]record.Account
}

// NewLedger returns an empty ledger.
func NewLedger(issuer string) *Ledger { return &Ledger{issuer, map[uint64][]record.Account{}} }

// History is the account's states in the log's first size entries, oldest first.
func (l *Ledger) History(number, size uint64) []record.Account {
	states := l.states[number]
	return states[:sort.Search(len(states), func(i int) bool { return states[i].Last >= size })]
}

// Account is the account after size entries, or nil if it is not open then.
func (l *Ledger) Account(number, size uint64) *record.Account {
	if states := l.History(number, size); len(states) > 0 {
		return &states[len(states)-1]
	}
	return nil
}

// Apply takes the next entry, and returns the results that the docs allow for it.
func (l *Ledger) Apply(e record.Entry) [][]byte {
	if e.Kind == record.KindFacts {
		return [][]byte{{0}, {1}} // It took effect, or another change came first.
	}
	if e.Kind != record.KindCommand {
		return [][]byte{nil}
	}
	c := cursor{rest: e.Command}
	switch string(c.take(2)) {
	case "\x01\x01":
		return l.open(e, &c)
	case "\x01\x02":
		return l.transfer(e, &c)
	}
	return refusals{{1, malformed}}
}

func (l *Ledger) transfer(e record.Entry, c *cursor) [][]byte {
	from, to, amount := c.u64(), c.u64(), int64(c.u64())
	if !c.whole() {
		return refusals{{1, malformed}}
	}
	refused := l.debitRefusals(e, from, amount)
	credited := l.Account(to, e.Index)
	refused.when(amount <= 0 || from == to, invalid)
	refused.when(credited == nil, noAccount)
	refused.when(credited != nil && amount > 0 && credited.Balance > math.MaxInt64-amount, overflow)
	if refused != nil {
		return refused
	}
	return accepted(l.book(from, -amount, e.Index), l.book(to, amount, e.Index))
}

func (l *Ledger) open(e record.Entry, c *cursor) [][]byte {
	first, count, issuing, from, amount, owner := c.u64(), uint64(c.u32()), c.u8(), c.u64(), int64(c.u64()), string(c.bytes())
	if !c.whole() || count == 0 || issuing > 1 {
		return refusals{{1, malformed}}
	}
	if count > 100_000 || first+count-1 < first || amount < 0 {
		return refusals{{1, invalid}}
	}
	if owner == "" {
		owner = e.Submitter
	}
	var refused refusals
	if amount != 0 {
		refused = l.debitRefusals(e, from, amount*int64(count))
	}
	refused.when(amount > math.MaxInt64/int64(count), overflow)
	refused.when(e.Submitter != l.issuer && (issuing == 1 || count > 1 || owner != e.Submitter), denied)
	for i := range count {
		refused.when(l.states[first+i] != nil, exists)
	}
	if refused != nil {
		return refused
	}
	var previous uint64
	if amount != 0 {
		previous = l.book(from, -amount*int64(count), e.Index)
	}
	for i := range count {
		l.states[first+i] = []record.Account{{Number: first + i, Owner: owner, Issuing: issuing == 1, Balance: amount, Last: e.Index}}
	}
	return accepted(previous, 0)
}

func (l *Ledger) debitRefusals(e record.Entry, number uint64, amount int64) (refused refusals) {
	account := l.Account(number, e.Index)
	if account == nil {
		return refusals{{1, noAccount}}
	}
	refused.when(account.Owner != e.Submitter, denied)
	refused.when(!account.Issuing && account.Balance < amount, overdraft)
	refused.when(amount > 0 && account.Balance < math.MinInt64+amount, overflow)
	return refused
}

// book changes a balance, and returns the index of the account's previous entry.
func (l *Ledger) book(number uint64, change int64, index uint64) uint64 {
	account := *l.Account(number, index)
	previous := account.Last
	account.Balance, account.Last = account.Balance+change, index
	l.states[number] = append(l.states[number], account)
	return previous
}

func accepted(debited, credited uint64) [][]byte {
	return [][]byte{slices.Concat([]byte{1, 0}, be.AppendUint64(nil, debited), be.AppendUint64(nil, credited))}
}
