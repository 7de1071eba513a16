package admin

import (
	"context"

	"tally/internal/api/gen/tallyv1"
)

// Testify implements the admin service.
func (s *Service) Testify(ctx context.Context, request *tallyv1.TestifyRequest) (*tallyv1.TestifyResponse, error) {
	if err := require(ctx, Watchers); err != nil {
		return nil, err
	}
	return s.Witness(ctx, request)
}

// Examine implements the admin service.
func (s *Service) Examine(ctx context.Context, request *tallyv1.ExamineRequest) (*tallyv1.ExamineResponse, error) {
	if err := s.requireAdminAndVoter(ctx); err != nil {
		return nil, err
	}
	return s.Voter.Examine(ctx, request)
}

// Resume implements the admin service.
func (s *Service) Resume(ctx context.Context, request *tallyv1.ResumeRequest) (*tallyv1.ResumeResponse, error) {
	if err := s.requireAdminAndVoter(ctx); err != nil {
		return nil, err
	}
	return &tallyv1.ResumeResponse{}, s.Voter.Resume(ctx, request)
}
