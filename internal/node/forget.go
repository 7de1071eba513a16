package node

import (
	"context"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/verify"
)

func (s stateService) ForgetLearner(ctx context.Context, request *tallyv1.ForgetLearnerRequest) (*tallyv1.ForgetLearnerResponse, error) {
	if err := s.admit(ctx, pki.Admin); err != nil {
		return nil, err
	}
	row := func() verify.Fact { return s.replica.Facts().Get(verify.FactRoster, request.GetName()) }
	if row().Index == 0 {
		return nil, connect.Errorf(connect.CodeNotFound, "the roster has no learner named %.80q; tally status --all lists them", request.GetName())
	}
	index, err := s.amend(ctx, func() []verify.Change { return []verify.Change{row().Set(nil)} })
	return &tallyv1.ForgetLearnerResponse{Index: index}, err
}
