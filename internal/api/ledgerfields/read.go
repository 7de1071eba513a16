// Package ledgerfields turns the ledger's commands into named fields and back. The API, bulk files
// and the command's JSON output share those fields, so a command is read by one set of rules everywhere.
package ledgerfields

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
)

// Read gives the command that the fields describe. It refuses a missing account or amount, and
// whatever the ledger would refuse in any state. The id and the memo are left to the caller.
func Read(m *tallyv1.LedgerCommand) (ledger.Command, error) {
	var r reader
	c := r.kind(m)
	if reference := m.GetReference(); reference != nil {
		c = ledger.Referenced{Reference: ledger.Reference{Text: reference.GetText(), Date: r.date("date", reference.GetDate())}, Command: c, After: m.GetAfter()}
	} else if m.GetAfter() != 0 {
		r.fail(errors.New(`"after" names the refusal of a reference, and needs "reference"`))
	}
	if approval := m.GetApprove(); approval != nil {
		referenced, is := c.(ledger.Referenced)
		if c = (ledger.Approve{Entry: need(&r, "entry", approval.Entry), Submitter: approval.GetSubmitter(), Command: referenced}); !is {
			r.fail(errors.New(`"approve" needs the "reference" of the command that waits`))
		}
	}
	if r.err == nil {
		r.err = ledger.Check(c)
	}
	if line := m.GetLine(); line != nil {
		c = ledger.FileLine{
			File: r.digest(line.GetFile()), Round: line.GetRound(), After: line.GetAfter(), Number: line.GetNumber(),
			Contents: r.digest(line.GetContents()), Command: c,
		}
		r.fail(ledger.Check(c))
	}
	if line := m.GetRunLine(); line != nil {
		c = ledger.RunLine{Run: line.GetRun(), Turn: line.GetTurn(), Place: line.GetPlace(), Command: c}
		r.fail(ledger.Check(c))
	}
	if r.err != nil {
		return nil, r.err
	}
	return c, nil
}

// Encode gives the bytes to submit for the fields. A command that is given as bytes, with nothing around it, keeps them.
func Encode(m *tallyv1.LedgerCommand) ([]byte, error) {
	c, err := Read(m)
	switch raw := m.GetCommand(); {
	case err != nil:
		return nil, err
	case raw != nil && m.GetReference() == nil && m.GetLine() == nil && m.GetRunLine() == nil && m.GetApprove() == nil:
		return raw, nil
	}
	return c.Encode(), nil
}

// reader keeps the first fault, so that a command's fields can be read in one expression.
type reader struct{ err error }

func (r *reader) fail(err error) { r.err = cmp.Or(r.err, err) }

func need[T any](r *reader, field string, value *T) (none T) {
	if value == nil {
		r.fail(fmt.Errorf("%q is missing or null", field))
		return none
	}
	return *value
}

func (r *reader) kind(m *tallyv1.LedgerCommand) ledger.Command {
	switch k := m.GetKind().(type) {
	case *tallyv1.LedgerCommand_Open:
		return r.open(k.Open)
	case *tallyv1.LedgerCommand_Transfer:
		return r.transfer(k.Transfer)
	case *tallyv1.LedgerCommand_Legs:
		return r.legs(k.Legs.GetTransfers())
	case *tallyv1.LedgerCommand_Hold:
		h := k.Hold
		return ledger.Hold{From: need(r, "from", h.From), To: need(r, "to", h.To), Amount: need(r, "amount", h.Amount), Payee: h.GetPayee(), Timeout: r.timeout(h.GetTimeout()), Asset: h.GetAsset()}
	case *tallyv1.LedgerCommand_Post:
		return ledger.Post{Hold: r.hold(k.Post.Hold, k.Post.GetHoldReference(), k.Post.GetPlacer()), Amount: need(r, "amount", k.Post.Amount), Asset: k.Post.GetAsset()}
	case *tallyv1.LedgerCommand_Void:
		return ledger.Void{Hold: r.hold(k.Void.Hold, k.Void.GetHoldReference(), k.Void.GetPlacer())}
	case *tallyv1.LedgerCommand_Mandate:
		return ledger.Mandate{Account: need(r, "account", k.Mandate.Account), Name: k.Mandate.GetName(), Limit: need(r, "limit", k.Mandate.Limit), Asset: k.Mandate.GetAsset()}
	case *tallyv1.LedgerCommand_Return:
		return ledger.Return{Payment: r.payment(k.Return), Amount: need(r, "amount", k.Return.Amount), Asset: k.Return.GetAsset()}
	case *tallyv1.LedgerCommand_Limit:
		return ledger.Limit{Account: need(r, "account", k.Limit.Account), Credit: need(r, "credit", k.Limit.Credit), Asset: k.Limit.GetAsset()}
	case *tallyv1.LedgerCommand_Freeze:
		return ledger.Freeze{Account: need(r, "account", k.Freeze.Account), Frozen: true}
	case *tallyv1.LedgerCommand_Unfreeze:
		return ledger.Freeze{Account: need(r, "account", k.Unfreeze.Account)}
	case *tallyv1.LedgerCommand_Close:
		return ledger.Close{Account: need(r, "account", k.Close.Account)}
	case *tallyv1.LedgerCommand_Reserve:
		return r.reserve(k.Reserve, false)
	case *tallyv1.LedgerCommand_Release:
		return r.reserve(k.Release, true)
	case *tallyv1.LedgerCommand_BeginFile:
		b := k.BeginFile
		return ledger.BeginFile{File: r.digest(b.GetFile()), Round: b.GetRound(), Lines: b.GetLines(), Overlap: ledger.OverlapChoice(min(b.GetOverlap(), 255))}
	case *tallyv1.LedgerCommand_BeginRun:
		b := k.BeginRun
		return ledger.BeginRun{
			Batch: b.GetBatch(), Run: b.GetRun(), Paid: r.digest(b.GetPaid()), File: r.digest(b.GetFile()), Lines: b.GetLines(),
			Waived: b.GetWaived(), Compared: b.GetCompared(), Asked: b.GetAsked(),
		}
	case *tallyv1.LedgerCommand_CloseBatch:
		return ledger.CloseBatch{Batch: k.CloseBatch.GetBatch()}
	case *tallyv1.LedgerCommand_Define:
		return ledger.Define{Asset: k.Define.GetAsset(), Decimals: uint8(min(need(r, "decimals", k.Define.Decimals), 255))}
	case *tallyv1.LedgerCommand_Spend:
		return ledger.Spend{Owner: k.Spend.GetOwner(), Texts: k.Spend.GetTexts(), Last: k.Spend.GetLast()}
	case *tallyv1.LedgerCommand_Approver:
		return r.approver(k.Approver)
	case *tallyv1.LedgerCommand_Prepare:
		p := k.Prepare
		return ledger.Prepare{Cycle: r.cycle(p.GetAsset(), p.Since, p.Until), Legs: r.legs(p.GetTransfers())}
	case *tallyv1.LedgerCommand_Settle:
		s := k.Settle
		return ledger.Settle{Cycle: r.cycle(s.GetAsset(), s.Since, s.Until), Prepared: need(r, "prepared", s.Prepared)}
	case *tallyv1.LedgerCommand_Reject:
		return ledger.Reject{Entry: need(r, "entry", k.Reject.Entry)}
	case *tallyv1.LedgerCommand_Opaque:
		return ledger.Note(k.Opaque)
	case *tallyv1.LedgerCommand_Command:
		c, err := ledger.ParseCommand(k.Command)
		r.fail(err)
		return c
	}
	r.fail(errors.New(`it needs exactly one command, such as "open" or "transfer"`))
	return nil
}

func (r *reader) open(m *tallyv1.OpenCommand) ledger.Open {
	o := ledger.Open{Account: need(r, "account", m.Account), Count: max(m.GetCount(), 1), Owner: m.GetOwner(), Issuing: m.GetIssuing(), Asset: m.GetAsset(), ToBeInvited: m.GetToBeInvited()}
	if m.GetAmount() != 0 || m.Amount == nil && m.From != nil {
		o.Amount, o.From = need(r, "amount", m.Amount), need(r, "from", m.From)
	}
	return o
}

func (r *reader) approver(m *tallyv1.ApproverCommand) ledger.Approver {
	a := ledger.Approver{Account: need(r, "account", m.Account), Name: m.GetName()}
	if a.Name != "" || m.Threshold != nil || m.GetTimeout() != "" {
		a.Threshold, a.Timeout = need(r, "threshold", m.Threshold), r.timeout(m.GetTimeout())
	}
	return a
}

func (r *reader) cycle(asset string, since, until *uint64) ledger.Cycle {
	return ledger.Cycle{Asset: asset, Since: need(r, "since", since), Until: need(r, "until", until)}
}

func (r *reader) transfer(m *tallyv1.TransferCommand) ledger.Transfer {
	return ledger.Transfer{From: need(r, "from", m.From), To: need(r, "to", m.To), Amount: need(r, "amount", m.Amount), Payee: m.GetPayee(), Asset: m.GetAsset()}
}

func (r *reader) legs(transfers []*tallyv1.TransferCommand) ledger.Legs {
	legs := make(ledger.Legs, len(transfers))
	for i, t := range transfers {
		legs[i] = r.transfer(t)
		if r.err != nil {
			r.err = fmt.Errorf("leg %d: %w", i+1, r.err)
			break
		}
	}
	return legs
}

func (r *reader) hold(index *uint64, reference, placer string) ledger.HoldID {
	if index == nil && reference != "" {
		return ledger.HoldID{Reference: reference, Placer: placer}
	}
	return ledger.HoldID{Index: need(r, "hold", index), Reference: reference, Placer: placer}
}

func (r *reader) payment(m *tallyv1.ReturnCommand) ledger.Payment {
	return ledger.Payment{
		Submitter: m.GetSubmitter(), Reference: ledger.Reference{Text: m.GetPaymentReference(), Date: r.date("payment_date", m.GetPaymentDate())},
		From: need(r, "from", m.From), To: need(r, "to", m.To), Amount: need(r, "paid", m.Paid),
	}
}

func (r *reader) reserve(m *tallyv1.RangeCommand, release bool) ledger.Reserve {
	return ledger.Reserve{First: need(r, "first", m.First), Last: need(r, "last", m.Last), Owner: m.GetOwner(), Release: release}
}

func (r *reader) timeout(text string) time.Duration {
	timeout, err := time.ParseDuration(text)
	if err != nil {
		r.fail(fmt.Errorf(`"timeout" must be a length of time, such as 90s or 72h, not %.40q`, text))
	}
	return timeout
}

func (r *reader) digest(b []byte) (d ledger.Digest) {
	if len(b) != 0 && len(b) != len(d) {
		r.fail(fmt.Errorf("a digest has %d bytes, not %d", len(d), len(b)))
	}
	copy(d[:], b)
	return d
}

// date gives the zero time, which is that of an undated reference, for no text.
func (r *reader) date(field, text string) time.Time {
	if text == "" {
		return time.Time{}
	}
	date, err := ParseDate(text)
	if err != nil {
		r.fail(fmt.Errorf("%q: %w", field, err))
	}
	return date
}

// ParseDate reads a day, which stands for its first moment in UTC, or an RFC 3339 time.
func ParseDate(text string) (time.Time, error) {
	layout := time.RFC3339
	if len(text) == len(time.DateOnly) {
		layout = time.DateOnly
	}
	date, err := time.Parse(layout, text)
	if err != nil {
		return date, fmt.Errorf("give a date such as 2027-01-05 or 2027-01-05T09:30:00Z, not %.40q", text)
	}
	if date.IsZero() { // Some programs write this for a date that is missing.
		return date, fmt.Errorf("the date must be after 1970, or left out, not %.40q", text)
	}
	return date.UTC(), nil
}

// FormatDate writes a date as ParseDate reads it, and the zero time as nothing.
func FormatDate(date time.Time) string {
	if date.IsZero() {
		return ""
	}
	if date.UnixMilli()%(24*time.Hour).Milliseconds() == 0 {
		return date.UTC().Format(time.DateOnly)
	}
	return date.UTC().Format("2006-01-02T15:04:05.999Z")
}
