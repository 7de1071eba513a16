// Package admin is what a node offers its operators: the admin service, Prometheus metrics, and liveness and
// readiness. All of it derives from one description of the node, so the views cannot disagree.
package admin

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/health"
	"tally/internal/net/pki"
)

// Watchers are the roles that may read status and metrics.
const Watchers = pki.Admin | pki.Reader | pki.Monitor

// Service serves one node.
type Service struct {
	// Status describes the node. It must not wait for the disk or for other nodes.
	Status func() *tallyv1.NodeStatus
	// NotReady says why the node should get no traffic, or returns "".
	NotReady func() string
	// Stuck says which of the node's own work has stood still for too long, or returns "". It waits for nothing.
	Stuck func() string
	// Witness shows the node's newest certificate.
	Witness func(context.Context, *tallyv1.TestifyRequest) (*tallyv1.TestifyResponse, error)
	// Voter is nil on a learner or notary.
	Voter Voter
}

// Voter carries out an admin's requests. Its errors are of type [*connect.Error].
type Voter interface {
	Swap(context.Context, *tallyv1.SwapRequest) (index uint64, err error)
	PrepareSwap(context.Context, *tallyv1.SwapRequest) error
	Move(context.Context) error
	AppointNotary(context.Context, *tallyv1.AppointNotaryRequest) error
	FindNotary(voter string) (appointment []byte)
	Depose(context.Context, *tallyv1.DeposeRequest) *tallyv1.DeposeResponse
	ListCallers() *tallyv1.ListCallersResponse
	Examine(context.Context, *tallyv1.ExamineRequest) (*tallyv1.ExamineResponse, error)
	Resume(context.Context, *tallyv1.ResumeRequest) error
}

// Register adds the admin and health services to rpc, and /metrics, /livez and /readyz to mux.
func (s *Service) Register(rpc *connect.Server, mux *http.ServeMux) {
	tallyv1connect.RegisterAdminServiceHandler(rpc, s)
	mux.Handle("GET /metrics", Restrict(Watchers, metricsHandler(s.Status)))
	registerProbes(health.Service{NotReady: s.NotReady, Stuck: s.Stuck}, rpc, mux)
}

// maxProbe is far more than a probe's request takes, in bytes.
const maxProbe = 1 << 10

// Starting answers the probes of a node that is not open yet. stuck is as in [Service].
func Starting(stuck func() string) *http.ServeMux {
	mux, rpc := http.NewServeMux(), connect.NewServer()
	notReady := func() string { return "it is starting, and has yet to open its log and replay it" }
	registerProbes(health.Service{NotReady: notReady, Stuck: stuck, Starting: true}, rpc, mux)
	calls := http.NewServeMux()
	connecthttp.Mount(calls, rpc, connecthttp.WithReadMaxBytes(maxProbe))
	mux.Handle("/grpc.health.v1.Health/Check", calls) // A watch begun here would never see the node become ready.
	return mux
}

func registerProbes(s health.Service, rpc *connect.Server, mux *http.ServeMux) {
	s.Register(rpc)
	mux.Handle("GET /livez", probe("alive", s.Stuck))
	mux.Handle("GET /readyz", probe("ready", s.Stuck, s.NotReady))
}

// probe answers with the first reason that a check gives, or else with the verdict.
func probe(verdict string, checks ...func() string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for _, check := range checks {
			if reason := check(); reason != "" {
				http.Error(w, reason, http.StatusServiceUnavailable)
				return
			}
		}
		fmt.Fprintln(w, verdict)
	})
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
