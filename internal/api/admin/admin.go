// Package admin is what a node offers its operators: the admin service, Prometheus metrics, and liveness and
// readiness. All of it derives from one description of the node, so the views cannot disagree.
package admin

import (
	"context"
	"net/http"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
)

// Watchers are the roles that may read status and metrics.
const Watchers = pki.Admin | pki.Reader | pki.Monitor

// Service serves one node.
type Service struct {
	// Status describes the node. It must not wait for the disk or for other nodes.
	Status func() *tallyv1.NodeStatus
	Probes
	// Witness shows the node's newest certificate.
	Witness func(context.Context, *tallyv1.TestifyRequest) (*tallyv1.TestifyResponse, error)
	// Voter is nil on a learner or notary.
	Voter Voter
	// Notary is nil on a voter or learner.
	Notary Notary
}

// Notary takes an admin's word. Its errors are of type [*connect.Error].
type Notary interface {
	Excuse(context.Context) error
	Warn(context.Context, *tallyv1.WarnNotaryRequest) error
}

// Voter carries out an admin's requests. Its errors are of type [*connect.Error].
type Voter interface {
	Swap(context.Context, *tallyv1.SwapRequest) (index uint64, err error)
	PrepareSwap(context.Context, *tallyv1.SwapRequest) error
	Move(context.Context) error
	AppointNotary(context.Context, *tallyv1.AppointNotaryRequest) error
	FindNotary(voter string) (appointment []byte)
	AnswerNotary(context.Context, *tallyv1.AnswerNotaryRequest) *tallyv1.AnswerNotaryResponse
	AcceptReport(context.Context, *tallyv1.DeposeRequest) *tallyv1.DeposeResponse
	ListCallers() *tallyv1.ListCallersResponse
	Examine(context.Context, *tallyv1.ExamineRequest) (*tallyv1.ExamineResponse, error)
	Resume(context.Context, *tallyv1.ResumeRequest) error
}

// Register adds the admin and health services to rpc, and /metrics, /profile, /livez and /readyz to mux.
func (s *Service) Register(rpc *connect.Server, mux *http.ServeMux) {
	tallyv1connect.RegisterAdminServiceHandler(rpc, s)
	mux.Handle("GET /metrics", Restrict(Watchers, metricsHandler(s.Status)))
	mux.Handle("GET /profile/{kind}", Restrict(pki.Admin, http.HandlerFunc(serveProfile)))
	s.register(rpc, mux, false)
}

// Restrict serves only callers that hold one of the roles.
func Restrict(roles pki.Roles, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := pki.IdentityFrom(r.Context()).Require(roles); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func require(ctx context.Context, roles pki.Roles) error {
	if err := pki.IdentityFrom(ctx).Require(roles); err != nil {
		return connect.NewError(connect.CodePermissionDenied, err.Error())
	}
	return nil
}

// GetStatus implements the admin service.
func (s *Service) GetStatus(ctx context.Context, _ *tallyv1.GetStatusRequest) (*tallyv1.GetStatusResponse, error) {
	if err := require(ctx, Watchers); err != nil {
		return nil, err
	}
	return &tallyv1.GetStatusResponse{Node: s.Status()}, nil
}

func (s *Service) requireAdminAndVoter(ctx context.Context) error {
	return s.requireOnVoter(ctx, pki.Admin)
}

func (s *Service) requireOnVoter(ctx context.Context, roles pki.Roles) error {
	err := require(ctx, roles)
	if err == nil && s.Voter == nil {
		return connect.NewError(connect.CodeFailedPrecondition, "this node is no voter; ask a voter")
	}
	return err
}

// Swap implements the admin service.
func (s *Service) Swap(ctx context.Context, request *tallyv1.SwapRequest) (*tallyv1.SwapResponse, error) {
	if err := s.requireAdminAndVoter(ctx); err != nil {
		return nil, err
	}
	index, err := s.Voter.Swap(ctx, request)
	return &tallyv1.SwapResponse{Index: index}, err
}

// PrepareSwap implements the admin service.
func (s *Service) PrepareSwap(ctx context.Context, request *tallyv1.PrepareSwapRequest) (*tallyv1.PrepareSwapResponse, error) {
	if err := s.requireAdminAndVoter(ctx); err != nil {
		return nil, err
	}
	return &tallyv1.PrepareSwapResponse{}, s.Voter.PrepareSwap(ctx, request.GetSwap())
}

// Move implements the admin service.
func (s *Service) Move(ctx context.Context, _ *tallyv1.MoveRequest) (*tallyv1.MoveResponse, error) {
	if err := s.requireAdminAndVoter(ctx); err != nil {
		return nil, err
	}
	return &tallyv1.MoveResponse{}, s.Voter.Move(ctx)
}

// AppointNotary implements the admin service.
func (s *Service) AppointNotary(ctx context.Context, request *tallyv1.AppointNotaryRequest) (*tallyv1.AppointNotaryResponse, error) {
	if err := s.requireAdminAndVoter(ctx); err != nil {
		return nil, err
	}
	return &tallyv1.AppointNotaryResponse{}, s.Voter.AppointNotary(ctx, request)
}

// FindNotary implements the admin service.
func (s *Service) FindNotary(ctx context.Context, _ *tallyv1.FindNotaryRequest) (*tallyv1.FindNotaryResponse, error) {
	if err := s.requireOnVoter(ctx, pki.Voter); err != nil {
		return nil, err
	}
	return &tallyv1.FindNotaryResponse{Appointment: s.Voter.FindNotary(pki.IdentityFrom(ctx).Name)}, nil
}

// AnswerNotary implements the admin service.
func (s *Service) AnswerNotary(ctx context.Context, request *tallyv1.AnswerNotaryRequest) (*tallyv1.AnswerNotaryResponse, error) {
	if err := s.requireOnVoter(ctx, pki.Notary); err != nil {
		return nil, err
	}
	return s.Voter.AnswerNotary(ctx, request), nil
}

func (s *Service) requireAdminAndNotary(ctx context.Context) error {
	err := require(ctx, pki.Admin)
	if err == nil && s.Notary == nil {
		return connect.NewError(connect.CodeFailedPrecondition, "this node is no notary")
	}
	return err
}

// ExcuseNotary implements the admin service.
func (s *Service) ExcuseNotary(ctx context.Context, _ *tallyv1.ExcuseNotaryRequest) (*tallyv1.ExcuseNotaryResponse, error) {
	if err := s.requireAdminAndNotary(ctx); err != nil {
		return nil, err
	}
	return &tallyv1.ExcuseNotaryResponse{}, s.Notary.Excuse(ctx)
}

// WarnNotary implements the admin service.
func (s *Service) WarnNotary(ctx context.Context, request *tallyv1.WarnNotaryRequest) (*tallyv1.WarnNotaryResponse, error) {
	if err := s.requireAdminAndNotary(ctx); err != nil {
		return nil, err
	}
	return &tallyv1.WarnNotaryResponse{}, s.Notary.Warn(ctx, request)
}
