package dev

import (
	"context"
	"fmt"
	"time"

	"tally/client"
	"tally/ledger"
)

// The demonstration's accounts. The admin owns all three.
const (
	Mint  = 1 // an issuing account
	Payer = 2
	Payee = 3
)

// Transfer is one transfer that was saved, and then read back from a learner.
type Transfer struct {
	From    uint64  `json:"from"`
	To      uint64  `json:"to"`
	Amount  int64   `json:"amount"`
	Index   uint64  `json:"index"`
	Result  string  `json:"result"`
	SavedMS float64 `json:"saved_ms"`
	Memo    string  `json:"memo"`    // as read back
	Balance int64   `json:"balance"` // of To, as read back
}

// Demonstrate opens the accounts unless they are open, makes a few transfers, and reads each one back.
func Demonstrate(ctx context.Context, c *client.Client) ([]Transfer, error) {
	for _, open := range []ledger.Open{{Account: Mint, Issuing: true}, {Account: Payer}, {Account: Payee}} {
		if _, err := c.Submit(ctx, client.LedgerCommand(open, "")); err != nil {
			return nil, err
		}
	}
	transfers := []Transfer{
		{From: Mint, To: Payer, Amount: 1000, Memo: "deposit"},
		{From: Payer, To: Payee, Amount: 250, Memo: "rent"},
		{From: Payer, To: Payee, Amount: 40, Memo: "groceries"},
	}
	for i := range transfers {
		if err := transfers[i].run(ctx, c); err != nil {
			return nil, fmt.Errorf("transfer %q: %w", transfers[i].Memo, err)
		}
	}
	return transfers, nil
}

func (t *Transfer) run(ctx context.Context, c *client.Client) error {
	start := time.Now()
	receipt, err := c.Submit(ctx, client.LedgerCommand(ledger.Transfer{From: t.From, To: t.To, Amount: t.Amount}, t.Memo))
	if err != nil {
		return err
	}
	t.Index, t.SavedMS = receipt.Index, float64(time.Since(start).Microseconds())/1000
	result, err := ledger.ParseResult(receipt.Result)
	if err != nil {
		return err
	}
	record, err := c.Entry(ctx, receipt.Index, receipt.Fresh())
	if err != nil {
		return err
	}
	balance, err := c.Balance(ctx, t.To, receipt.Fresh())
	t.Result, t.Memo, t.Balance = result.Code.String(), string(record.Entry.Attachment), balance.Balance
	return err
}
