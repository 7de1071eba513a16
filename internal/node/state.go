package node

import (
	"context"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/replica"
	"tally/internal/state"
	"tally/verify"
)

func (n *node) stateStatus() *tallyv1.StateStatus {
	facts, status := n.replica.Facts(), n.replica.Status()
	s := &tallyv1.StateStatus{
		Rules: facts.Rules(), MachineVersion: facts.MachineVersion(), NewestRules: verify.Rules, NewestMachineVersion: n.replica.MachineVersion(),
		Bounds: n.replica.Bounds(), StateHashIndex: status.StateHash, SnapshotIndex: status.Snapshot,
		SnapshotFetchedBytes: uint64(status.Fetched), IdsProgress: status.Borrowed,
	}
	for _, t := range status.Times {
		s.MachineTimes = append(s.MachineTimes, &tallyv1.MachineTime{Work: t.Work, Count: uint64(t.Count), Seconds: t.Total.Seconds()})
	}
	return s
}

// stateService implements StateService.
type stateService struct{ *node }

func (s stateService) register(rpc *connect.Server) {
	tallyv1connect.RegisterStateServiceHandler(rpc, s)
}

func (s stateService) admit(ctx context.Context, roles pki.Roles) error {
	if err := pki.IdentityFrom(ctx).Require(roles); err != nil {
		return connect.NewError(connect.CodePermissionDenied, err.Error())
	}
	if roles == pki.Admin && s.voter == nil {
		return connect.NewError(connect.CodeFailedPrecondition, "this node is a learner; ask a voter")
	}
	if roles == pki.Admin {
		return s.api.Vouch(ctx)
	}
	return nil
}

// amend logs the changes that the facts call for. If another change came first, it reads them again.
func (s stateService) amend(ctx context.Context, changes func() []verify.Change) (uint64, error) {
	for {
		wanted := changes()
		if len(wanted) == 0 {
			return s.replica.Facts().Changed(verify.FactRules) - 1, nil
		}
		index, err := s.voter.Amend(ctx, pki.IdentityFrom(ctx).Name, wanted...)
		if !errors.Is(err, state.ErrConflict) {
			return index, refusal(ctx, err)
		}
	}
}

func (s stateService) Upgrade(ctx context.Context, request *tallyv1.UpgradeRequest) (*tallyv1.UpgradeResponse, error) {
	if err := s.admit(ctx, pki.Admin); err != nil {
		return nil, err
	}
	if version := s.replica.MachineVersion(); request.GetRules() != verify.Rules || request.GetMachineVersion() != version {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "this voter's build has rules %d and state machine version %d", verify.Rules, version)
	}
	if err := s.checkNotariesForUpgrade(); err != nil {
		return nil, refusal(ctx, err)
	}
	s.Logger.Info("asked to finish an upgrade", "by", pki.IdentityFrom(ctx).Name, "rules", request.GetRules(), "machine_version", request.GetMachineVersion())
	if err := s.checkHoldsForUpgrade(ctx); err != nil {
		return nil, err
	}
	index, err := s.amend(ctx, s.replica.Upgrade)
	return &tallyv1.UpgradeResponse{Index: index}, err
}

func (s stateService) SetBounds(ctx context.Context, request *tallyv1.SetBoundsRequest) (*tallyv1.SetBoundsResponse, error) {
	if err := s.admit(ctx, pki.Admin); err != nil {
		return nil, err
	}
	known, names := s.replica.Bounds(), slices.Sorted(maps.Keys(request.GetBounds()))
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { _, ok := known[name]; return !ok }) {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "the state machine's bounds are %q", slices.Sorted(maps.Keys(known)))
	}
	if !s.replica.Facts().Switched() { // It may only lag behind the switch.
		if _, err := s.replica.Fresh(ctx, replica.Freshness{Barrier: true}); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err.Error())
		}
	}
	index, err := s.amend(ctx, func() (changes []verify.Change) {
		for _, name := range names {
			changes = append(changes, s.replica.Facts().Get(verify.FactBounds, name).Set(verify.Number(request.GetBounds()[name])))
		}
		return changes
	})
	return &tallyv1.SetBoundsResponse{Index: index}, err
}

func (s stateService) ExportState(ctx context.Context, request *tallyv1.ExportStateRequest, stream tallyv1connect.StateServiceExportStateServerStream) error {
	if err := s.admit(ctx, pki.Node); err != nil {
		return err
	}
	caller := pki.IdentityFrom(ctx)
	if s.Settings.Thin && caller.Roles.Has(pki.Voter) {
		return connect.NewError(connect.CodeFailedPrecondition, "this learner is thin, and a voter needs every attachment")
	}
	s.Logger.Info("asked for this node's state", "by", caller.Name)
	if err := stream.SendHeaders(); err != nil {
		return err
	}
	return refusal(ctx, s.replica.ExportState(ctx, request.GetFrom(), func(p replica.Piece) error {
		m := &tallyv1.ExportStateResponse{Manifest: p.Manifest, Part: p.Part}
		if p.Outcomes != nil {
			m.First, m.Entries, m.Outcomes, m.Certificate, m.Order = p.Span.First, p.Span.Entries, p.Outcomes, p.Span.Certificate.Append(nil), p.Span.Order
		}
		return stream.Send(m)
	}))
}
