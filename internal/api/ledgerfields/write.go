package ledgerfields

import (
	"encoding/json"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
)

// JSON is a command's fields, as a line of a bulk file has them.
func JSON(c ledger.Command) json.RawMessage {
	text, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(Write(c)) // only invalid UTF-8 fails, and Write leaves none
	return text
}

// Write gives a command's fields. Anyone can log any bytes as a name, so those that are not UTF-8 are replaced.
func Write(c ledger.Command) *tallyv1.LedgerCommand {
	m := new(tallyv1.LedgerCommand)
	switch c := c.(type) {
	case ledger.FileLine:
		m = Write(c.Command)
		m.Line = &tallyv1.FileLine{File: c.File[:], Round: c.Round, After: c.After, Number: c.Number}
		if c.Contents != (ledger.Digest{}) {
			m.Line.Contents = c.Contents[:]
		}
	case ledger.RunLine:
		m = Write(c.Command)
		m.RunLine = &tallyv1.RunLine{Run: c.Run, Turn: c.Turn, Place: c.Place}
	case ledger.BeginRun:
		m.Kind = &tallyv1.LedgerCommand_BeginRun{BeginRun: &tallyv1.BeginRunCommand{
			Batch: text(c.Batch), Run: c.Run, Paid: c.Paid[:], File: c.File[:], Lines: c.Lines,
			Waived: c.Waived, Compared: c.Compared, Asked: c.Asked,
		}}
	case ledger.CloseBatch:
		m.Kind = &tallyv1.LedgerCommand_CloseBatch{CloseBatch: &tallyv1.CloseBatchCommand{Batch: text(c.Batch)}}
	case ledger.Referenced:
		m = Write(c.Command)
		m.Reference, m.After = &tallyv1.Reference{Text: text(c.Reference.Text), Date: FormatDate(c.Reference.Date)}, c.After
	case ledger.Open:
		open := &tallyv1.OpenCommand{Account: &c.Account, Count: c.Count, Owner: text(c.Owner), Issuing: c.Issuing, Asset: text(c.Asset), ToBeInvited: c.ToBeInvited}
		if c.Amount != 0 {
			open.Amount, open.From = &c.Amount, &c.From
		}
		m.Kind = &tallyv1.LedgerCommand_Open{Open: open}
	case ledger.Transfer:
		m.Kind = &tallyv1.LedgerCommand_Transfer{Transfer: transfer(c)}
	case ledger.Legs:
		m.Kind = &tallyv1.LedgerCommand_Legs{Legs: &tallyv1.LegsCommand{Transfers: transfers(c)}}
	case ledger.Prepare:
		m.Kind = &tallyv1.LedgerCommand_Prepare{Prepare: &tallyv1.PrepareCommand{Asset: text(c.Asset), Since: &c.Since, Until: &c.Until, Transfers: transfers(c.Legs)}}
	case ledger.Settle:
		m.Kind = &tallyv1.LedgerCommand_Settle{Settle: &tallyv1.SettleCommand{Asset: text(c.Asset), Since: &c.Since, Until: &c.Until, Prepared: &c.Prepared}}
	case ledger.Hold:
		m.Kind = &tallyv1.LedgerCommand_Hold{Hold: &tallyv1.HoldCommand{From: &c.From, To: &c.To, Amount: &c.Amount, Payee: text(c.Payee), Timeout: c.Timeout.String(), Asset: text(c.Asset)}}
	case ledger.Post:
		m.Kind = &tallyv1.LedgerCommand_Post{Post: &tallyv1.PostCommand{Hold: holdIndex(c.Hold), HoldReference: text(c.Hold.Reference), Placer: text(c.Hold.Placer), Amount: &c.Amount, Asset: text(c.Asset)}}
	case ledger.Void:
		m.Kind = &tallyv1.LedgerCommand_Void{Void: &tallyv1.VoidCommand{Hold: holdIndex(c.Hold), HoldReference: text(c.Hold.Reference), Placer: text(c.Hold.Placer)}}
	case ledger.Mandate:
		m.Kind = &tallyv1.LedgerCommand_Mandate{Mandate: &tallyv1.MandateCommand{Account: &c.Account, Name: text(c.Name), Limit: &c.Limit, Asset: text(c.Asset)}}
	case ledger.Return:
		p := c.Payment
		m.Kind = &tallyv1.LedgerCommand_Return{Return: &tallyv1.ReturnCommand{
			Submitter: text(p.Submitter), PaymentReference: text(p.Reference.Text), PaymentDate: FormatDate(p.Reference.Date),
			From: &p.From, To: &p.To, Paid: &p.Amount, Amount: &c.Amount, Asset: text(c.Asset),
		}}
	case ledger.Limit:
		m.Kind = &tallyv1.LedgerCommand_Limit{Limit: &tallyv1.LimitCommand{Account: &c.Account, Credit: &c.Credit, Asset: text(c.Asset)}}
	case ledger.Freeze:
		account := &tallyv1.AccountCommand{Account: &c.Account}
		m.Kind = &tallyv1.LedgerCommand_Unfreeze{Unfreeze: account}
		if c.Frozen {
			m.Kind = &tallyv1.LedgerCommand_Freeze{Freeze: account}
		}
	case ledger.Close:
		m.Kind = &tallyv1.LedgerCommand_Close{Close: &tallyv1.AccountCommand{Account: &c.Account}}
	case ledger.Reserve:
		numbers := &tallyv1.RangeCommand{First: &c.First, Last: &c.Last, Owner: text(c.Owner)}
		m.Kind = &tallyv1.LedgerCommand_Reserve{Reserve: numbers}
		if c.Release {
			m.Kind = &tallyv1.LedgerCommand_Release{Release: numbers}
		}
	case ledger.Define:
		m.Kind = &tallyv1.LedgerCommand_Define{Define: &tallyv1.DefineCommand{Asset: text(c.Asset), Decimals: new(uint32(c.Decimals))}}
	case ledger.Spend:
		spend := &tallyv1.SpendCommand{Owner: text(c.Owner), Last: c.Last}
		for _, spent := range c.Texts {
			spend.Texts = append(spend.Texts, text(spent))
		}
		m.Kind = &tallyv1.LedgerCommand_Spend{Spend: spend}
	case ledger.Approver:
		approver := &tallyv1.ApproverCommand{Account: &c.Account, Name: text(c.Name)}
		if c != (ledger.Approver{Account: c.Account}) {
			approver.Threshold, approver.Timeout = &c.Threshold, c.Timeout.String()
		}
		m.Kind = &tallyv1.LedgerCommand_Approver{Approver: approver}
	case ledger.Approve:
		m = Write(c.Command)
		m.Approve = &tallyv1.Approval{Entry: &c.Entry, Submitter: text(c.Submitter)}
	case ledger.Reject:
		m.Kind = &tallyv1.LedgerCommand_Reject{Reject: &tallyv1.RejectCommand{Entry: &c.Entry}}
	case ledger.Note:
		m.Kind = &tallyv1.LedgerCommand_Opaque{Opaque: text(string(c))}
	case ledger.BeginFile:
		m.Kind = &tallyv1.LedgerCommand_BeginFile{BeginFile: &tallyv1.BeginFileCommand{File: c.File[:], Round: c.Round, Lines: c.Lines, Overlap: uint32(c.Overlap)}}
	}
	return m
}

func text(s string) string { return strings.ToValidUTF8(s, "\ufffd") }

func transfer(t ledger.Transfer) *tallyv1.TransferCommand {
	return &tallyv1.TransferCommand{From: &t.From, To: &t.To, Amount: &t.Amount, Payee: text(t.Payee), Asset: text(t.Asset)}
}

func transfers(legs ledger.Legs) (all []*tallyv1.TransferCommand) {
	for _, leg := range legs {
		all = append(all, transfer(leg))
	}
	return all
}

func holdIndex(h ledger.HoldID) *uint64 {
	if h.Reference != "" {
		return nil
	}
	return &h.Index
}
