package client

import (
	"context"

	"tally/ledger"
)

// Asset reads an asset's decimal places. As with [Reader.Query], two voters must agree.
// The error is [ErrInvalid] before version 6 of the ledger.
func (r *Reader) Asset(ctx context.Context, code string, fresh Freshness) (ledger.Asset, Verified, error) {
	return askLedger(ctx, r, ledger.AssetQuery(code), fresh, ledger.ParseAsset)
}

// AssetOf is [Reader.Asset] for what an account holds, whoever owns it. The error is [ErrNotFound] if it is not open.
func (r *Reader) AssetOf(ctx context.Context, account uint64, fresh Freshness) (ledger.Asset, Verified, error) {
	return askLedger(ctx, r, ledger.AssetOfQuery(account), fresh, ledger.ParseAsset)
}
