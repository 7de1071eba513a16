package convert

import (
	"context"

	"tally/ledger"
)

// NamelessHolds lists the holds that have no reference. Version 6 could neither post nor void them.
func NamelessHolds(ctx context.Context, o Options) (holds []ledger.HoldState, _ error) {
	for after := uint64(0); ; after = holds[len(holds)-1].Entry {
		answer, err := o.ask(ctx, ledger.NamelessHoldsQuery(after))
		if err != nil {
			return nil, err
		}
		page, err := ledger.ParseHolds(answer.Data)
		if holds = append(holds, page...); err != nil || len(page) < ledger.MaxListed {
			return holds, err
		}
	}
}
