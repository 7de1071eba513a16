package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tally/machine"
)

// The tables whose rows can be proved. docs/ledger.md gives their layout.
const (
	AccountsTable = "accounts"
	TermsTable    = "terms"
	ExtrasTable   = "extras"
	GapsTable     = "gaps"
)

// row is one row of a table. Its fields are reached by their offsets, and a slot in a row counts from 1, so that zero means none.
type row []byte

func (r row) u32(at int) uint32        { return binary.BigEndian.Uint32(r[at:]) }
func (r row) u64(at int) uint64        { return binary.BigEndian.Uint64(r[at:]) }
func (r row) i64(at int) int64         { return int64(r.u64(at)) }
func (r row) slot(at int) slot         { return slot(r.u32(at) - 1) }
func (r row) setU32(at int, v uint32)  { binary.BigEndian.PutUint32(r[at:], v) }
func (r row) setU64(at int, v uint64)  { binary.BigEndian.PutUint64(r[at:], v) }
func (r row) setI64(at int, v int64)   { r.setU64(at, uint64(v)) }
func (r row) setSlot(at int, s slot)   { r.setU32(at, uint32(s)+1) }
func (r row) text(at, most int) string { return string(r[at+1:][:min(int(r[at]), most)]) }

func (r row) setText(at int, text string) {
	r[at] = byte(len(text))
	copy(r[at+1:], text)
}

// noSlot is what a row's slot reads as when it has none.
const noSlot = ^slot(0)

// A provable row starts with its key and the index of its last change, which choose its salt.
const (
	keyAt     = 0
	changedAt = 8

	accountWidth     = 32
	accountBalanceAt = 16
	accountTermsAt   = 24
	accountExtrasAt  = 28

	termsWidth     = 128
	termsIssuingAt = 16
	termsAssetAt   = 17
	termsOwnerAt   = 32

	extrasWidth    = 64
	extrasHeldAt   = 16
	extrasCreditAt = 24
	extrasStatusAt = 32
	extrasRuleAt   = 33

	gapWidth  = 32
	gapLastAt = 16
	gapUsedAt = 24 // always 1, since a row of zeros is free
)

// terms never change, and accounts that have the same share one row.
type terms struct {
	owner, asset string
	issuing      bool
}

func readTerms(r row) terms {
	return terms{owner: r.text(termsOwnerAt, MaxName), asset: r.text(termsAssetAt, MaxAsset), issuing: r[termsIssuingAt] != 0}
}

// extras are zero for most accounts, which then have no such row.
type extras struct {
	held, credit int64
	status       byte
	hasRule      bool // it has, or has had, an approver of its own
}

const (
	statusActive = iota
	statusFrozen
	statusClosed
)

func readExtras(r row) extras {
	return extras{held: r.i64(extrasHeldAt), credit: r.i64(extrasCreditAt), status: r[extrasStatusAt], hasRule: r[extrasRuleAt] != 0}
}

// Account is the state of one account.
type Account struct {
	Number  uint64
	Owner   string
	Issuing bool
	Balance int64
	// Last is the index of the newest entry that touched the account, where its history starts.
	Last  uint64
	Asset string
	// Held is the part of the balance that holds have reserved, and Credit how far the rest may go negative.
	Held, Credit   int64
	Frozen, Closed bool
}

func viewAccount(r row, t terms, e extras) Account {
	return Account{
		Number: r.u64(keyAt), Owner: t.owner, Issuing: t.issuing, Balance: r.i64(accountBalanceAt), Last: r.u64(changedAt),
		Asset: t.asset, Held: e.held, Credit: e.credit, Frozen: e.status == statusFrozen, Closed: e.status == statusClosed,
	}
}

// Rows gives the rows of one state, such as those that a node has proved.
type Rows func(table string, at machine.Slot) ([]byte, error)

func (rows Rows) read(table string, at slot, width int) (row, error) {
	r, err := rows(table, at)
	if err == nil && (len(r) != width || machine.IsFree(r)) {
		err = fmt.Errorf("row %d of the table %s is free or has the wrong width", at, table)
	}
	return r, err
}

// Account reads the account in a slot, with the rows that it points to.
func (rows Rows) Account(at machine.Slot) (Account, error) {
	account, err := rows.read(AccountsTable, at, accountWidth)
	if err != nil {
		return Account{}, err
	}
	shared, termsErr := rows.read(TermsTable, account.slot(accountTermsAt), termsWidth)
	own := make(row, extrasWidth)
	if at := account.slot(accountExtrasAt); at != noSlot {
		own, err = rows.read(ExtrasTable, at, extrasWidth)
	}
	if err = errors.Join(termsErr, err); err != nil {
		return Account{}, err
	}
	return viewAccount(account, readTerms(shared), readExtras(own)), nil
}

// GapHas says whether a row of [GapsTable] shows that no account has a number.
func GapHas(gap []byte, number uint64) bool {
	r := row(gap)
	return len(r) == gapWidth && r[gapUsedAt] == 1 && r.u64(keyAt) <= number && number <= r.u64(gapLastAt)
}
