package api

import (
	"context"
	"crypto/x509"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
)

// CheckBranch implements LedgerService. It serves the clients that cannot judge a key by the log's list themselves.
func (s *Server) CheckBranch(ctx context.Context, request *tallyv1.CheckBranchRequest) (*tallyv1.CheckBranchResponse, error) {
	r, err := s.begin(ctx, pki.OfOwner, freshness(&tallyv1.Freshness{Barrier: true}))
	if err != nil {
		return nil, err
	}
	return &tallyv1.CheckBranchResponse{Valid: r.isOwnKey(pki.IdentityFrom(ctx), request.GetCertificate())}, nil
}

// isOwnKey looks at the owner first, so that a caller learns nothing of other owners' keys.
func (r reading) isOwnKey(caller pki.Identity, der []byte) bool {
	certificate, err := x509.ParseCertificate(der)
	if err != nil || r.Credentials == nil {
		return false
	}
	if claimed, err := pki.IdentityOf(certificate); err != nil || !claimed.SameOwner(caller) {
		return false
	}
	if _, err := r.Credentials.Verify(certificate); err != nil {
		return false
	}
	standing, _, err := r.checkCaller(certificate, r.newest.Time)
	return err == nil && standing.MayConnect()
}
