package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"tally/internal/base/wire"
	"tally/verify"
)

// Approver names a second owner, without whom no single command takes more than Threshold from an account. It needs version 6.
//
// An account's owner sets it. On an issuing account only the issuer may, and it is then the rule of the whole asset:
// of all its issuing accounts, also later ones, and of its credit limits. A change to a rule waits for that rule's approver.
type Approver struct {
	Account uint64
	// Name is the approver. Empty ends the rule, and the other fields must then be zero.
	Name      string
	Threshold int64
	// Timeout is how long a command waits, in whole milliseconds.
	Timeout time.Duration
}

// Approve books a command that is [Waiting], as if its submitter sent it now. It repeats the whole command,
// so the approver signs for exactly what is booked, and the one entry proves both names.
type Approve struct {
	// Entry is where the command began to wait, and Submitter the owner that sent it.
	Entry     uint64
	Submitter string
	// Command names no refusal.
	Command Referenced
}

// Reject ends the wait of the command in an entry, as a refusal of its reference. Its approver and its submitter may.
type Reject struct{ Entry uint64 }

// ApprovalOf gives the command that approves an entry's.
func ApprovalOf(index uint64, e verify.Entry) (Approve, error) {
	c, _ := ParseCommand(e.Command)
	if _, approves := c.(Approve); !approves && e.Kind == verify.KindCommand {
		if plain, reference := Unwrap(c); reference.Text != "" {
			return Approve{index, verify.Owner(e.Submitter), Referenced{Reference: reference, Command: plain}}, nil
		}
	}
	return Approve{}, fmt.Errorf("entry %d has no command that could wait for an approver", index)
}

// SenderOf is the owner in whose name an entry's command is booked. That is its submitter's, unless it approves another's.
func SenderOf(e verify.Entry) string {
	if e.Kind == verify.KindCommand && NeedsRules2(e.Command) && len(e.Command) > 1 && e.Command[1] == opApprove {
		if c, err := ParseCommand(e.Command); err == nil {
			return c.(Approve).Submitter
		}
	}
	return verify.Owner(e.Submitter)
}

// Encode implements Command.
func (a Approver) Encode() []byte { return encode(a) }

// Change implements Command.
func (a Approver) Change(account uint64) (int64, bool) { return 0, account == a.Account }

func (a Approver) write(w *wire.Writer) {
	w.U8(opApprover)
	w.U64(a.Account)
	w.Text(a.Name)
	w.I64(a.Threshold)
	w.I64(a.Timeout.Milliseconds())
}

func (a Approver) check() error {
	if a.Name != "" {
		return cmp.Or(checkName("approver", a.Name), checkNotNegative("threshold", a.Threshold), checkTimeout("an approver", a.Timeout))
	}
	if a.Threshold != 0 || a.Timeout != 0 {
		return errors.New("a threshold and a timeout need the approver's name; to remove the approver, leave all three out")
	}
	return nil
}

// Encode implements Command.
func (a Approve) Encode() []byte { return encode(a) }

// Change implements Command.
func (a Approve) Change(account uint64) (int64, bool) { return a.Command.Change(account) }

func (a Approve) write(w *wire.Writer) {
	w.U8(opApprove)
	w.U64(a.Entry)
	w.Text(a.Submitter)
	a.Command.Reference.write(w)
	a.Command.Command.write(w)
}

func (a Approve) check() error {
	if a.Command.After != 0 {
		return errors.New("an approval names no refusal")
	}
	return cmp.Or(checkName("submitter", a.Submitter), a.Command.check())
}

// Encode implements Command.
func (r Reject) Encode() []byte { return encode(r) }

// Change implements Command.
func (Reject) Change(uint64) (int64, bool) { return 0, false }

func (r Reject) write(w *wire.Writer) {
	w.U8(opReject)
	w.U64(r.Entry)
}

func (Reject) check() error { return nil }
