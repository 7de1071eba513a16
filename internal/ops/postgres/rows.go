package postgres

import (
	"bytes"
	"cmp"
	"iter"
	"math/big"
	"reflect"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"tally/client"
	"tally/internal/api/deeds"
	"tally/ledger"
	"tally/verify"
)

// table is new rows for one of those in schema.sql.
type table struct {
	name    string
	columns []string
	rows    iter.Seq[[]any]
}

func (s stretch) tables() []table {
	return []table{
		{"accounts", []string{"account", "owner", "asset", "issuing", "opened"}, s.accountRows},
		{"entries", []string{"entry", "time", "id", "submitter", "approves", "requester", "kind", "outcome", "reference", "summary", "memo", "attachment", "debited", "credited", "amount", "name", "expires"}, s.entryRows},
		{"postings", []string{"entry", "time", "amount", "balance", "held", "leg", "account", "counterparty", "asset"}, s.postingRows},
		{"approvers", []string{"entry", "account", "approver", "threshold"}, s.approverRows},
	}
}

func (s stretch) accountRows(yield func([]any) bool) {
	for e := range s.entries {
		plain, _ := ledger.Unwrap(e.Command)
		open, opens := plain.(ledger.Open)
		if !opens || len(e.Postings) == 0 {
			continue
		}
		for _, p := range e.Postings {
			for n := uint64(0); p.Account == open.Account && n <= uint64(p.More); n++ {
				if !yield([]any{number(p.Account + n), text(cmp.Or(open.Owner, ledger.SenderOf(e.Entry))), p.Asset, open.Issuing, int64(e.Index)}) {
					return
				}
			}
		}
	}
}

func (s stretch) approverRows(yield func([]any) bool) {
	for e := range s.entries {
		plain, _ := ledger.Unwrap(e.Command)
		if c, sets := plain.(ledger.Approver); sets && len(e.Postings) > 0 && !yield([]any{int64(e.Index), number(c.Account), text(c.Name), c.Threshold}) {
			return
		}
	}
}

func (s stretch) entryRows(yield func([]any) bool) {
	for e := range s.entries {
		var id, memo, attachment any
		if !e.Hidden && e.Entry.Kind.FromClient() {
			id = pgtype.UUID{Bytes: e.Entry.ID, Valid: true}
		}
		switch raw := e.Entry.Attachment; {
		case len(raw) == 0:
		case utf8.Valid(raw) && bytes.IndexByte(raw, 0) < 0:
			memo = raw
		default:
			attachment = raw
		}
		var approves, requester any
		kind, outcome, summary := describe(e)
		if approval, is := e.Command.(ledger.Approve); is {
			if approves = number(approval.Entry); outcome == ledger.OK.String() { // Anybody can put any name in one that is refused.
				requester = text(approval.Submitter)
			}
		}
		if deed := deeds.Of(e.Entry, e.Result); deed.Summary != "" {
			requester, summary = text(deed.Asker), deed.Summary
		}
		asked := askedIn(e)
		if !yield([]any{int64(e.Index), timeOrNull(e.Time), id, text(e.Entry.Submitter), approves, requester, kind, text(outcome), text(ledger.ReferenceOf(e.Command)), text(summary), memo, attachment,
			asked.debited, asked.credited, asked.amount, asked.name, asked.expires}) {
			return
		}
	}
}

// asked is what a command asks for, whatever came of it. A field that it lacks is nil.
type asked struct{ debited, credited, amount, name, expires any }

func askedIn(e *client.PostedEntry) (a asked) {
	plain, _ := ledger.Unwrap(e.Command)
	switch c := plain.(type) {
	case ledger.Transfer:
		return asked{debited: number(c.From), credited: number(c.To), amount: c.Amount}
	case ledger.Return:
		return asked{debited: number(c.Payment.To), credited: number(c.Payment.From), amount: c.Amount, name: text(c.Payment.Submitter)}
	case ledger.Hold:
		if a = (asked{debited: number(c.From), credited: number(c.To), amount: c.Amount}); len(e.Postings) > 0 {
			a.expires = timeOrNull(e.Time.Add(c.Timeout))
		}
	case ledger.Post:
		return asked{amount: c.Amount, name: text(cmp.Or(c.Hold.Placer, ledger.SenderOf(e.Entry)))}
	case ledger.Void:
		return asked{name: text(cmp.Or(c.Hold.Placer, ledger.SenderOf(e.Entry)))}
	case ledger.Mandate:
		return asked{debited: number(c.Account), amount: c.Limit, name: text(c.Name)}
	}
	return a
}

// describe leaves the summary of the voters' own entries to package deeds.
func describe(e *client.PostedEntry) (kind, outcome, summary string) {
	if kind = e.Entry.Kind.String(); e.Hidden {
		return "hidden", "", ""
	} else if e.Entry.Kind != verify.KindCommand {
		return kind, "", ""
	}
	result, err := ledger.ResultOf(e.Entry.Command, e.Result)
	if outcome = result.Code.String(); err != nil {
		outcome = "unknown"
	}
	command := e.Command
	if command == nil {
		return kind, outcome, ""
	} else if result.Code == ledger.Duplicate {
		command = ledger.WithoutPayees(command)
	}
	plain, _ := ledger.Unwrap(command)
	return strings.ToLower(reflect.TypeOf(plain).Name()), outcome, ledger.Describe(command)
}

func (s stretch) postingRows(yield func([]any) bool) {
	for e := range s.entries {
		index, at := any(int64(e.Index)), timeOrNull(e.Time)
		if at == nil {
			at = pgtype.Timestamptz{InfinityModifier: pgtype.NegativeInfinity, Valid: true}
		}
		for _, p := range e.Postings {
			var other any
			if p.Counterparty != nil {
				other = number(*p.Counterparty)
			}
			for n := range uint64(p.More) + 1 {
				if !yield([]any{index, at, p.Amount, p.Balance, p.Held, int32(p.Leg), number(p.Account + n), other, p.Asset}) {
					return
				}
			}
		}
	}
}

func number(account uint64) any {
	return pgtype.Numeric{Int: new(big.Int).SetUint64(account), Valid: true}
}

func timeOrNull(t time.Time) any {
	if t.IsZero() {
		return nil
	}
	return pgtype.Timestamptz{Time: t, Valid: true}
}

// text is null if it is empty. A refused command may have any bytes in it, and those that PostgreSQL's text cannot hold are replaced.
func text(s string) any {
	if s == "" {
		return nil
	}
	return strings.ReplaceAll(strings.ToValidUTF8(s, "\uFFFD"), "\x00", "\uFFFD")
}
