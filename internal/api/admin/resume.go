package admin

import (
	"context"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/pki"
	"tally/verify"
)

// Testify implements the admin service.
func (s *Service) Testify(ctx context.Context, request *tallyv1.TestifyRequest) (*tallyv1.TestifyResponse, error) {
	if err := require(ctx, Watchers|pki.Voter); err != nil {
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

// CheckTestimony verifies a certificate that Testify gave, starting from the memberships that the caller knows.
func CheckTestimony(response *tallyv1.TestifyResponse, history *verify.History) (verify.Certificate, *verify.History, error) {
	certificate, err := verify.ParseCertificate(response.GetCertificate())
	if err != nil {
		return certificate, nil, err
	}
	for _, raw := range response.GetHandovers() {
		handover, err := verify.ParseHandover(raw)
		if err != nil {
			return certificate, nil, err
		}
		if history, err = history.Advance(handover); err != nil {
			return certificate, nil, err
		}
	}
	return certificate, history, history.CheckSignatures(certificate)
}
