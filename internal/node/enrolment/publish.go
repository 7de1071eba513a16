package enrolment

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/enrol"
	"tally/internal/net/pki"
	"tally/internal/state"
	"tally/verify"
)

// Publish implements CredentialService. The revocations and names are logged first, so that no fault in the CAs holds them up.
func (s *Service) Publish(ctx context.Context, m *tallyv1.PublishRequest) (*tallyv1.PublishResponse, error) {
	response := new(tallyv1.PublishResponse)
	return response, s.asAdmin(ctx, func(ctx context.Context, asker string) error {
		if err := s.current(ctx); err != nil {
			return err
		}
		stated, err := s.credentials.Trust().Open(pki.Statement{Trust: m.GetAuthorities(), Signatures: m.GetSignatures()})
		if err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err.Error())
		}
		if own := pki.CertificateFrom(ctx); own != nil && pki.Revocations(m.GetRevoked()).Covers(own) {
			return connect.Errorf(connect.CodeFailedPrecondition, "the folder revokes %s, who cannot revoke itself; have another admin publish it, whom you can issue with --role admin", asker)
		}
		s.Logger.Info("asked to log the operator's CAs and revocations", "by", asker)
		err = s.change(ctx, asker, func(facts *state.Facts) ([]verify.Change, error) { return publishedHolders(facts, m) })
		if err == nil {
			err = s.change(ctx, asker, func(facts *state.Facts) ([]verify.Change, error) { return publishedCAs(facts, stated, m) })
		}
		s.learn(s.Replica.Facts())
		response.Revoked = s.credentials.Logged().Revoked
		return err
	})
}

func publishedCAs(facts *state.Facts, stated pki.Trust, m *tallyv1.PublishRequest) ([]verify.Change, error) {
	logged, err := trustIn(facts)
	if err != nil {
		return nil, err
	}
	if err := stated.CheckCurrent(logged); err != nil {
		return nil, connect.NewError(connect.CodeAborted, err.Error())
	}
	logged.Revoked = nil
	next := logged.Then(stated)
	if next.Digest() == logged.Digest() {
		return nil, nil
	}
	value, err := json.Marshal(enrol.Authorities{Trust: next, Signatures: m.GetSignatures()})
	return []verify.Change{facts.Get(verify.FactTrust, enrol.AuthoritiesKey).Set(value)}, err
}

func publishedHolders(facts *state.Facts, m *tallyv1.PublishRequest) ([]verify.Change, error) {
	logged, err := trustIn(facts)
	if err != nil {
		return nil, err
	}
	revoked := logged.Revoked.With(m.GetRevoked())
	// A name that the operator has revoked is free again, unless the folder has issued it anew.
	rows := map[string][]byte{}
	for row := range facts.Of(verify.FactHolder) {
		if holder, _ := enrol.ParseHolder(row); !holder.IsReserved() && revoked.CoversName(row.Key, holder.NewestStart()) {
			rows[row.Key] = nil
		}
	}
	for _, named := range m.GetNames() {
		name, start := named.GetName(), time.UnixMilli(named.GetStartMs())
		holder, listed := enrol.ParseHolder(facts.Get(verify.FactHolder, name))
		_, freed := rows[name]
		switch {
		case len(named.GetRoles()) == 0 && !listed:
			revoked = revoked.MarkUsed(name)
		case len(named.GetRoles()) == 0, revoked.CoversName(name, start):
		case freed || !listed || holder.IsReserved():
			rows[name] = enrol.Holder{Roles: named.GetRoles(), Address: holder.Address, Start: start.Unix()}.Encode()
		case start.Unix() > holder.Start: // a revocation of the name must reach this far, whichever clock was ahead
			holder.Start = start.Unix()
			rows[name] = holder.Encode()
		}
	}
	changes := addRevocations(facts, revoked)
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		changes = append(changes, facts.Get(verify.FactHolder, name).Set(rows[name]))
	}
	for row := range facts.Of(verify.FactRoster) {
		holder, changed := rows[row.Key]
		if !changed {
			holder = facts.Get(verify.FactHolder, row.Key).Value
		}
		if len(holder) == 0 && revoked.NameWasRevoked(row.Key) {
			changes = append(changes, offTheRoster(facts, row.Key)...)
		}
	}
	return changes, nil
}
