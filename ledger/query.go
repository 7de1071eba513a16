package ledger

import (
	"fmt"

	"tally/internal/base/wire"
	"tally/machine"
)

const queryAccount = 1

// Account is the present state of one account.
type Account struct {
	Number  uint64
	Owner   string
	Issuing bool
	Balance int64
	// Last is the index of the newest entry that touched the account, where its history starts.
	Last uint64
}

// AccountQuery is the query for one account. ParseAccount reads the answer.
func AccountQuery(number uint64) []byte {
	w := append(make(wire.Writer, 0, 10), version, queryAccount)
	w.U64(number)
	return w
}

// ParseAccount decodes the answer to an AccountQuery.
func ParseAccount(answer []byte) (Account, error) {
	r := wire.NewReader(answer)
	r.Version("the ledger's answer", version)
	a := Account{Number: r.U64(), Issuing: r.Bool(), Balance: r.I64(), Last: r.U64(), Owner: r.Text()}
	if err := r.Done(); err != nil {
		return Account{}, fmt.Errorf("not an account: %w", err)
	}
	return a, nil
}

func (a Account) encode() []byte {
	w := append(make(wire.Writer, 0, 30+len(a.Owner)), version)
	w.U64(a.Number)
	w.Bool(a.Issuing)
	w.I64(a.Balance)
	w.U64(a.Last)
	w.Text(a.Owner)
	return w
}

// Query implements machine.Machine. A caller sees only its own accounts, unless it may read everything.
func (l *Ledger) Query(caller machine.Caller, query []byte) ([]byte, error) {
	r := wire.NewReader(query)
	r.Version("the ledger query", version)
	if kind := r.U8(); kind != queryAccount {
		r.Fail("query %d is unknown", kind)
	}
	number := r.U64()
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("%w: %w", machine.ErrBadQuery, err)
	}
	a, open := l.Account(number)
	if !open {
		return nil, fmt.Errorf("%w: account %d is not open", machine.ErrNotFound, number)
	}
	if !caller.ReadsAll && caller.Name != a.Owner {
		return nil, fmt.Errorf("%w: account %d has another owner", machine.ErrDenied, number)
	}
	return a.encode(), nil
}

// Account looks up one account, with no check of who asks.
func (l *Ledger) Account(number uint64) (Account, bool) {
	at, open := l.table.find(number)
	if !open {
		return Account{}, false
	}
	r := l.table.read(at)
	return Account{Number: number, Owner: l.table.name(r.owner()), Issuing: r.issuing(), Balance: r.balance(), Last: r.last()}, true
}

// Accounts is the number of open accounts.
func (l *Ledger) Accounts() int { return l.table.accounts }
