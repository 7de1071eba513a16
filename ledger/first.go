package ledger

import (
	"math"
	"unicode/utf8"

	"tally/internal/base/wire"
)

// firstBook is the ledger under rules 1. Every node replays old logs with it, so it must never change.
type firstBook struct {
	issuer string
	table  table
}

func (l *firstBook) apply(index uint64, submitter string, command []byte) Result {
	// Not ParseCommand: its interface value would cost an allocation for each transfer.
	r := wire.NewReader(command)
	r.Version("the ledger command", firstEncoding)
	switch r.U8() {
	case opTransfer:
		if t := readTransfer(r); r.Done() == nil {
			return l.transfer(index, submitter, t)
		}
	case opOpen:
		if o := readOpen(r); r.Done() == nil {
			return l.open(index, submitter, o)
		}
	}
	return Result{Code: Malformed}
}

func (l *firstBook) account(number uint64) (Account, bool) {
	at, open := l.table.find(number)
	if !open {
		return Account{}, false
	}
	r := l.table.read(at)
	return Account{Number: number, Owner: l.table.name(r.owner()), Issuing: r.issuing(), Balance: r.balance(), Last: r.last()}, true
}

func (l *firstBook) transfer(index uint64, submitter string, t Transfer) Result {
	if t.Amount <= 0 || t.From == t.To {
		return Result{Code: Invalid}
	}
	to, open := l.table.find(t.To)
	if !open {
		return Result{Code: NoAccount}
	}
	from, code := l.checkDebit(submitter, t.From, t.Amount)
	if code != OK {
		return Result{Code: code}
	}
	if l.table.read(to).balance() > math.MaxInt64-t.Amount {
		return Result{Code: Overflow}
	}
	return Result{Debited: l.table.post(from, -t.Amount, index), Credited: l.table.post(to, t.Amount, index)}
}

// checkDebit finds the account, and says whether the submitter may take a positive amount from it.
func (l *firstBook) checkDebit(submitter string, number uint64, amount int64) (slot, Code) {
	at, open := l.table.find(number)
	if !open {
		return 0, NoAccount
	}
	r := l.table.read(at)
	switch owner, known := l.table.owners[submitter]; {
	case !known || owner != r.owner():
		return 0, Denied
	case !r.issuing() && r.balance() < amount:
		return 0, Overdraft
	case r.balance() < math.MinInt64+amount:
		return 0, Overflow
	}
	return at, OK
}

func (l *firstBook) open(index uint64, submitter string, o Open) Result {
	if o.Owner == "" {
		o.Owner = submitter
	}
	if code := l.checkOpen(submitter, o); code != OK {
		return Result{Code: code}
	}
	var result Result
	if o.Amount != 0 {
		if o.Amount > math.MaxInt64/int64(o.Count) {
			return Result{Code: Overflow}
		}
		total := o.Amount * int64(o.Count)
		from, code := l.checkDebit(submitter, o.From, total)
		if code != OK {
			return Result{Code: code}
		}
		result.Debited = l.table.post(from, -total, index)
	}
	l.table.open(o, index)
	return result
}

func (l *firstBook) checkOpen(submitter string, o Open) Code {
	last := o.Account + uint64(o.Count) - 1
	switch {
	case o.Count > MaxOpen || last < o.Account || o.Amount < 0,
		o.Owner == "" || len(o.Owner) > MaxOwner || !utf8.ValidString(o.Owner):
		return Invalid
	case submitter != l.issuer && (o.Issuing || o.Count > 1 || o.Owner != submitter):
		return Denied
	case l.table.index.overlaps(o.Account, last):
		return Exists
	case !l.table.hasRoom(o):
		return Full
	}
	return OK
}
