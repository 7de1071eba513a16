package admin

import (
	"context"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/verify"
)

// Testify implements the admin service.
func (s *Service) Testify(ctx context.Context, request *tallyv1.TestifyRequest) (*tallyv1.TestifyResponse, error) {
	if err := require(ctx, Watchers|pki.Voter|pki.Learner); err != nil {
		return nil, err
	}
	return s.Witness(ctx, request)
}

// Depose implements the admin service.
func (s *Service) Depose(ctx context.Context, request *tallyv1.DeposeRequest) (*tallyv1.DeposeResponse, error) {
	if err := s.requireOnVoter(ctx, pki.Admin|pki.Learner); err != nil {
		return nil, err
	}
	return s.Voter.AcceptReport(ctx, request), nil
}

// ListCallers implements the admin service.
func (s *Service) ListCallers(ctx context.Context, _ *tallyv1.ListCallersRequest) (*tallyv1.ListCallersResponse, error) {
	if err := s.requireAdminAndVoter(ctx); err != nil {
		return nil, err
	}
	return s.Voter.ListCallers(), nil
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

// CertificateReport shows a certificate, if there is one, with the handovers after an epoch.
func CertificateReport(certificate verify.Certificate, history *verify.History, knownEpoch uint64) *tallyv1.TestifyResponse {
	response := &tallyv1.TestifyResponse{}
	if certificate == (verify.Certificate{}) {
		return response
	}
	response.Certificate = certificate.Append(nil)
	for _, handover := range history.Handovers() {
		if uint64(handover.Membership.Epoch) > knownEpoch {
			response.Handovers = append(response.Handovers, handover.Append(nil))
		}
	}
	return response
}

// CheckCertificateReport verifies a certificate that Testify gave, starting from the memberships that the caller knows.
func CheckCertificateReport(response *tallyv1.TestifyResponse, history *verify.History) (verify.Certificate, *verify.History, error) {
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
