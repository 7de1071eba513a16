package api

import (
	"context"
	"errors"
	"strings"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/storage/store"
	"tally/ledger"
	"tally/verify"
)

// addPostings decodes the entries of a tail for a caller that has no ledger package.
func (r reading) addPostings(ctx context.Context, entries []*tallyv1.Entry, records []store.Record) error {
	var lined []*tallyv1.Posting // An earlier account holds the unnamed asset.
	var numbers []uint64
	for i, record := range records {
		var command ledger.Command
		if record.Entry.Kind == verify.KindCommand {
			command, _ = ledger.ParseCommand(record.Entry.Command) // What is no command has no postings.
		}
		outcome := verify.ParseOutcome(record.Result)
		entries[i].Reference = strings.ToValidUTF8(ledger.ReferenceOf(command), "\uFFFD")
		for _, p := range ledger.Postings(command, outcome) {
			m := &tallyv1.Posting{Account: new(p.Account), More: p.More, Leg: p.Leg, Amount: new(p.Amount), Counterparty: p.Counterparty}
			if entries[i].Postings = append(entries[i].Postings, m); p.Lined {
				m.Balance, m.Held = new(p.Balance), new(p.Held)
				lined, numbers = append(lined, m), append(numbers, p.Account)
			}
		}
	}
	assets, err := r.assetsOf(ctx, numbers)
	for i, asset := range assets {
		lined[i].Asset = asset
	}
	return err
}

// assetsOf reads the newest agreed state. Only an unproved tail can name an account that is newer.
func (r reading) assetsOf(ctx context.Context, numbers []uint64) (assets []string, _ error) {
	if len(numbers) == 0 {
		return nil, nil
	}
	state, err := r.awaitProved(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer state.Release()
	rows := ledger.Rows(state.CheckedRows())
	places, err := r.followed.Of(r.Replica).Locate(numbers)
	for i := 0; i < len(places) && err == nil; i++ {
		var found ledger.Location
		if places[i].Open && places[i].Row < state.Len(ledger.AccountsTable) {
			if found.Account, err = rows.Account(places[i].Row); err == nil && found.Account.Number != numbers[i] {
				err = errNoRowOf(numbers[i])
			}
		} else {
			found, err = r.locate(&numbers[i])
		}
		assets, err = append(assets, found.Account.Asset), errors.Join(err, gate.Spend(ctx, 0))
	}
	return assets, err
}
