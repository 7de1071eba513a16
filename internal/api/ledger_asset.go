package api

import (
	"context"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
)

// GetAsset implements LedgerService.
func (s *Server) GetAsset(ctx context.Context, request *tallyv1.GetAssetRequest) (*tallyv1.GetAssetResponse, error) {
	r, err := s.begin(ctx, readsOwn, freshness(request.GetFreshness()))
	if err != nil {
		return nil, err
	}
	var query []byte
	switch of := request.GetOf().(type) {
	case *tallyv1.GetAssetRequest_Asset:
		query = ledger.AssetQuery(of.Asset)
	case *tallyv1.GetAssetRequest_Account:
		query = ledger.AssetOfQuery(of.Account)
	default:
		return nil, connect.NewError(connect.CodeInvalidArgument, `give either "asset" or "account"`)
	}
	same := s.Replica.SameState()
	raw, found, err := r.query(query)
	if err == nil {
		err = r.confirmView(ctx, same)
	}
	if err != nil {
		return nil, err
	}
	response := &tallyv1.GetAssetResponse{Verified: r.verified(), Found: found}
	if !found {
		return response, nil
	}
	asset, err := ledger.ParseAsset(raw)
	response.Asset, response.Used = asset.Code, asset.Used
	if asset.Defined {
		response.Decimals = new(uint32(asset.Decimals))
	}
	return response, failure(err)
}
