package ledger

import (
	"fmt"

	"tally/internal/base/wire"
)

// version is the first byte of every command, result, query and answer.
const version = 1

// Limits of the ledger. They are part of its rules, so they are the same on every node.
const (
	// MaxOpen is the most accounts that one command opens.
	MaxOpen = 100_000
	// MaxOwner is the longest owner's name, in bytes.
	MaxOwner = 255
)

const (
	opOpen     = 1
	opTransfer = 2

	transferSize = 2 + 3*8
)

// Command is an Open or a Transfer. A memo is not part of it: that is the entry's attachment.
type Command interface {
	// Encode gives the bytes to submit.
	Encode() []byte
	// Change is what the command, if the ledger accepted it, added to an account's balance,
	// and whether it touched that account at all.
	Change(account uint64) (amount int64, touched bool)
}

// Open opens the accounts numbered Account to Account+Count-1, all or none.
//
// Any submitter may open one ordinary account for itself. Only the issuer may open issuing
// accounts, several accounts at once, or accounts for another owner.
type Open struct {
	Account uint64
	// Count is the number of accounts. Zero is encoded as one.
	Count uint32
	// Owner is the only submitter who may debit the accounts. Empty means the submitter.
	Owner string
	// Issuing accounts may go negative.
	Issuing bool
	// Amount, unless it is zero, moves from the submitter's account From into each new account.
	Amount int64
	From   uint64
}

// Transfer moves a positive amount between two different accounts. The submitter must own From.
type Transfer struct {
	From, To uint64
	Amount   int64
}

// Encode implements Command.
func (o Open) Encode() []byte {
	w := wire.Writer{version, opOpen}
	w.U64(o.Account)
	w.U32(max(o.Count, 1))
	w.Bool(o.Issuing)
	w.U64(o.From)
	w.I64(o.Amount)
	w.Text(o.Owner)
	return w
}

// Encode implements Command.
func (t Transfer) Encode() []byte {
	w := append(make(wire.Writer, 0, transferSize), version, opTransfer)
	w.U64(t.From)
	w.U64(t.To)
	w.I64(t.Amount)
	return w
}

// Change implements Command.
func (o Open) Change(account uint64) (int64, bool) {
	count := max(o.Count, 1)
	switch {
	case account >= o.Account && account-o.Account < uint64(count):
		return o.Amount, true
	case o.Amount != 0 && account == o.From:
		return -o.Amount * int64(count), true
	}
	return 0, false
}

// Change implements Command.
func (t Transfer) Change(account uint64) (int64, bool) {
	switch account {
	case t.From:
		return -t.Amount, true
	case t.To:
		return t.Amount, true
	}
	return 0, false
}

// ParseCommand decodes a command, as an Open or a Transfer.
func ParseCommand(b []byte) (Command, error) {
	r := wire.NewReader(b)
	var c Command
	switch op := readOp(r); op {
	case opOpen:
		c = readOpen(r)
	case opTransfer:
		c = readTransfer(r)
	default:
		r.Fail("operation %d is unknown", op)
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("not a ledger command: %w", err)
	}
	return c, nil
}

func readOp(r *wire.Reader) uint8 {
	r.Version("the ledger command", version)
	return r.U8()
}

func readOpen(r *wire.Reader) Open {
	o := Open{Account: r.U64(), Count: r.U32(), Issuing: r.Bool(), From: r.U64(), Amount: r.I64(), Owner: r.Text()}
	if o.Count == 0 {
		r.Fail("it opens no account")
	}
	return o
}

func readTransfer(r *wire.Reader) Transfer {
	return Transfer{From: r.U64(), To: r.U64(), Amount: r.I64()}
}
