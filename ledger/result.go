package ledger

import (
	"fmt"

	"tally/internal/base/wire"
)

// Code says whether the ledger accepted a command, or why not. A refused command changes nothing.
type Code uint8

// The codes. Their numbers are stored in results.
const (
	OK Code = iota
	// Malformed: the bytes are not a ledger command.
	Malformed
	// Invalid: a bad amount, count or owner's name, or a transfer from an account to itself.
	Invalid
	// Denied: the submitter does not own the debited account, or is not the issuer.
	Denied
	// NoAccount: an account is not open.
	NoAccount
	// Exists: an account is open already.
	Exists
	// Overdraft: the debited account holds too little, and is not an issuing account.
	Overdraft
	// Overflow: a balance would not fit in 64 bits.
	Overflow
	// Full: the ledger holds MaxRecords.
	Full

	codeCount
)

var codeNames = [codeCount]string{"ok", "malformed", "invalid", "denied", "no_account", "exists", "overdraft", "overflow", "full"}

func (c Code) String() string {
	if c >= codeCount {
		return fmt.Sprintf("code_%d", uint8(c))
	}
	return codeNames[c]
}

// Result is the ledger's answer to a command. It holds no balance, since the submitter may read it.
type Result struct {
	Code Code
	// Debited and Credited are the back-links: the index of the entry that touched each account
	// before this one. They are zero for an account that the command did not touch, or opened.
	Debited, Credited uint64
}

// Encode gives the stored form. A refusal has no links.
func (r Result) Encode() []byte { return r.append(make([]byte, 0, maxResultSize)) }

const maxResultSize = 2 + 2*8

func (r Result) append(w wire.Writer) []byte {
	if w = append(w, version, byte(r.Code)); r.Code == OK {
		w.U64(r.Debited)
		w.U64(r.Credited)
	}
	return w
}

// ParseResult decodes a result.
func ParseResult(b []byte) (Result, error) {
	r := wire.NewReader(b)
	r.Version("the ledger result", version)
	result := Result{Code: Code(r.Below(uint8(codeCount)))}
	if result.Code == OK {
		result.Debited, result.Credited = r.U64(), r.U64()
	}
	if err := r.Done(); err != nil {
		return Result{}, fmt.Errorf("not a ledger result: %w", err)
	}
	return result, nil
}

// Step is one entry of an account's history.
type Step struct {
	Command Command
	// Change is what the entry added to the balance.
	Change int64
	// Opened is set on the account's first entry. Any other has the index of the one before in Previous.
	Opened   bool
	Previous uint64
}

// Follow reads one entry of an account's history from its command and result. A history starts
// at Account.Last and follows Previous until Opened. It fails if the entry did not touch the account.
func Follow(account uint64, command, result []byte) (Step, error) {
	c, err := ParseCommand(command)
	if err != nil {
		return Step{}, err
	}
	r, err := ParseResult(result)
	if err != nil {
		return Step{}, err
	}
	change, touched := c.Change(account)
	if !touched || r.Code != OK {
		return Step{}, fmt.Errorf("the entry is not in the history of account %d", account)
	}
	step := Step{Command: c, Change: change}
	_, opens := c.(Open)
	switch {
	case change < 0:
		step.Previous = r.Debited
	case opens:
		step.Opened = true
	default:
		step.Previous = r.Credited
	}
	return step, nil
}
