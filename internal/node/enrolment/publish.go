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
			err = s.change(ctx, asker, func(facts *state.Facts) ([]verify.Change, error) {
				return publishedCAs(facts, stated, m, s.Replica.View().Time)
			})
		}
		for names := range slices.Chunk(m.GetNames(), notesPerEntry) {
			if err == nil {
				err = s.change(ctx, asker, func(facts *state.Facts) ([]verify.Change, error) { return notedRenewals(facts, names), nil })
			}
		}
		s.learn(s.Replica.Facts())
		response.Revoked = s.credentials.Logged().Revoked
		return err
	})
}

func publishedCAs(facts *state.Facts, stated pki.Trust, m *tallyv1.PublishRequest, logTime int64) ([]verify.Change, error) {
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
	row := facts.Get(verify.FactTrust, enrol.AuthoritiesKey)
	authorities := enrol.Authorities{Trust: next, Signatures: m.GetSignatures(), Retired: enrol.RetiredAt(row)}
	if slices.ContainsFunc(logged.Authorities, next.Retired) {
		authorities.Retired = logTime
	}
	value, err := json.Marshal(authorities)
	return []verify.Change{row.Set(value)}, err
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
			maps.Copy(revoked, holder.Early(time.Now()))
		}
	}
	for _, named := range m.GetNames() {
		name, start := named.GetName(), time.UnixMilli(named.GetStartMs())
		holder, listed := enrol.ParseHolder(facts.Get(verify.FactHolder, name))
		_, freed := rows[name]
		switch {
		case len(named.GetRoles()) == 0 && !listed:
			revoked = revoked.MarkUsed(name)
		case len(named.GetRoles()) == 0, revoked.CoversName(name, start), len(named.GetKeys()) > 0 && revoked[named.GetKeys()[0].GetSerial()] != 0:
		case start.After(time.Now()) && len(named.GetKeys()) > 0 && facts.Rules() >= verify.ThirdRules:
			// A revocation of the name that reached this far would keep it from any credential until then.
			if freed || !listed || holder.IsReserved() {
				holder = enrol.Holder{Roles: named.GetRoles(), Address: holder.Address, Start: revoked.StartFor(name, time.Now()).Unix()}
			}
			if note(&holder, named.GetKeys()[0], true) {
				rows[name] = holder.Encode()
			}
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

// notesPerEntry keeps the renewal of every holder at once under the limit on an entry.
const notesPerEntry = 500

// notedRenewals records the folder's renewals, so that no other copy of it retires their root unawares.
func notedRenewals(facts *state.Facts, names []*tallyv1.Holder) (changes []verify.Change) {
	for _, named := range names {
		row := facts.Get(verify.FactHolder, named.GetName())
		holder, listed := enrol.ParseHolder(row)
		if listed && len(named.GetNoted()) > 0 && note(&holder, named.GetNoted()[0], false) {
			changes = append(changes, row.Set(holder.Encode()))
		}
	}
	return changes
}

// note reports whether a certificate is news to a row. A row keeps the last few, and every early one.
func note(holder *enrol.Holder, key *tallyv1.HolderKey, early bool) bool {
	if slices.ContainsFunc(holder.Noted, func(noted enrol.Noted) bool { return noted.Serial == key.GetSerial() }) {
		return false
	}
	if len(holder.Noted) >= maxKeys {
		if oldest := slices.IndexFunc(holder.Noted, func(noted enrol.Noted) bool { return !noted.Early }); oldest >= 0 {
			holder.Noted = slices.Delete(holder.Noted, oldest, oldest+1)
		}
	}
	holder.Noted = append(holder.Noted, enrol.Noted{Serial: key.GetSerial(), Root: int(key.GetRoot()), Early: early})
	return true
}
