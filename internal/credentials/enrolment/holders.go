package enrolment

import (
	"context"
	"slices"
	"strings"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/verify"
)

// ListHolders implements CredentialService.
func (s *Service) ListHolders(ctx context.Context, m *tallyv1.ListHoldersRequest) (*tallyv1.ListHoldersResponse, error) {
	response := new(tallyv1.ListHoldersResponse)
	if m.GetOnlyUnlisted() && pki.IdentityFrom(ctx).Roles.Has(pki.Admin) {
		response.Unlisted = s.unlistedCallers()
		return response, nil
	}
	return response, s.asAdmin(ctx, func(ctx context.Context, _ string) error {
		if err := s.current(ctx); err != nil {
			return err
		}
		if m.GetOnlyRevocations() {
			return s.keepRevocations(response)
		}
		facts, logged := s.Replica.Facts(), s.credentials.Logged()
		for row := range facts.Of(verify.FactHolder) {
			holder, _ := enrol.ParseHolder(row)
			response.Holders = append(response.Holders, describe(row.Key, holder, logged.Revoked, facts.Listing()))
		}
		_, err := s.issuer()
		response.Generation, response.Issuing, response.Listing = uint32(logged.Generation()), err == nil, facts.Listing()
		return nil
	})
}

// keepRevocations does not rely on the log, whose last entries a voter may hold in memory alone if it has not signed them.
func (s *Service) keepRevocations(response *tallyv1.ListHoldersResponse) error {
	facts := s.Replica.Facts()
	for row := range facts.Of(verify.FactTrust) {
		if strings.HasPrefix(row.Key, enrol.RevokedPrefix) {
			response.RevocationsIndex = max(response.RevocationsIndex, row.Index)
		}
	}
	s.learn(facts)
	return pki.KeepRevocations(s.credentials)
}

func describe(name string, holder enrol.Holder, revoked pki.Revocations, listing bool) *tallyv1.Holder {
	m := &tallyv1.Holder{Name: name, Roles: holder.Roles, Address: holder.Address, State: "folder"}
	// The start is the folder's, unless it is that of an invitation or of a listed key.
	if !listing && !holder.IsInvited() && !slices.ContainsFunc(holder.Keys, func(key enrol.Key) bool { return key.Start >= holder.Start }) {
		m.StartMs = holder.Start * 1000
	}
	for _, noted := range holder.Noted {
		if !listing && revoked[noted.Serial] == 0 && !holder.HasSerial(noted.Serial) {
			m.Noted = append(m.Noted, &tallyv1.HolderKey{Serial: noted.Serial, Root: uint32(noted.Root)})
		}
	}
	for i, key := range holder.Keys {
		if key.IsRevoked(name, revoked) || i+1 < len(holder.Keys) && holder.Keys[i+1].Serial == key.Serial { // Its renewal stands for it.
			continue
		}
		m.ExpiresMs, m.Generation, m.Serial = key.End*1000, uint32(key.Generation), key.Serial
		if key.Generation > 0 {
			m.State = "enrolled"
		}
		if key.Origin != nil { // That is what the folder has a record of.
			key.Fingerprint = key.Origin
		}
		m.Keys = append(m.Keys, &tallyv1.HolderKey{
			Serial: key.Serial, Fingerprint: key.Fingerprint, ExpiresMs: m.GetExpiresMs(), Generation: m.GetGeneration(),
			Root: uint32(key.Root), Published: key.Published, Invited: i == 0 && key.Root == 0 && len(holder.Token) > 0,
		})
	}
	ended := "expired"
	switch {
	case len(m.GetKeys()) > 0:
	case holder.IsInvited() && holder.CheckInviter(name, revoked) == nil:
		m.State, ended, m.ExpiresMs = "invited", "lapsed", holder.TokenExpires*1000
	case listing || len(holder.Token) > 0:
		m.State = "revoked"
	}
	if m.GetExpiresMs() != 0 && time.Now().UnixMilli() > m.GetExpiresMs() {
		m.State = ended
	}
	return m
}
