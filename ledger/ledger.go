// Package ledger is the state machine that Tally ships: accounts with integer balances.
//
// Only an account's owner may debit it. Only issuing accounts go negative, and only the issuer
// named in the genesis file opens those, so the balances always sum to zero. A command takes
// effect whole or not at all. Each result links to the previous entry of the accounts that it
// touched, so an account's history needs no index.
package ledger

import (
	"io"
	"math"
	"unicode/utf8"

	"tally/internal/base/wire"
	"tally/machine"
)

const version = 1

// Ledger implements machine.Machine.
type Ledger struct {
	issuer     string
	table      table
	room       []byte // for the next results
	prefetched byte   // keeps the compiler from dropping Prefetch's reads
}

// New returns an empty ledger.
func New(issuer string) *Ledger { return &Ledger{issuer: issuer, table: newTable()} }

// Factory is New as a machine.Factory.
func Factory(issuer string) machine.Machine { return New(issuer) }

// Apply implements machine.Machine.
func (l *Ledger) Apply(index uint64, submitter string, command []byte) []byte {
	// Not ParseCommand: its interface value would cost an allocation for each transfer.
	r := wire.NewReader(command)
	result := Result{Code: Malformed}
	r.Version("the ledger command", version)
	switch r.U8() {
	case opTransfer:
		if t := readTransfer(r); r.Done() == nil {
			result = l.transfer(index, submitter, t)
		}
	case opOpen:
		if o := readOpen(r); r.Done() == nil {
			result = l.open(index, submitter, o)
		}
	}
	return l.encode(result)
}

// encode is Result.Encode with one allocation for many results.
func (l *Ledger) encode(r Result) []byte {
	if len(l.room) == 0 {
		l.room = make([]byte, 256*maxResultSize)
	}
	place := l.room[:0:maxResultSize]
	l.room = l.room[maxResultSize:]
	return r.appendFirst(place)
}

// Snapshot implements machine.Machine.
func (l *Ledger) Snapshot() machine.Snapshot { return l.table.memory.Snapshot() }

// Restore implements machine.Machine.
func (l *Ledger) Restore(snapshot io.Reader) error { return l.table.restore(snapshot) }

func (l *Ledger) transfer(index uint64, submitter string, t Transfer) Result {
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
func (l *Ledger) checkDebit(submitter string, number uint64, amount int64) (slot, Code) {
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

func (l *Ledger) open(index uint64, submitter string, o Open) Result {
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

func (l *Ledger) checkOpen(submitter string, o Open) Code {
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

// Name is what a genesis file calls this state machine.
const Name = "ledger"
