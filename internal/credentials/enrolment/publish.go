package enrolment

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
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
		stated, keys, err := openStatements(s.credentials.Trust(), m)
		if err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err.Error())
		}
		if own := pki.CertificateFrom(ctx); own != nil && pki.Revocations(m.GetRevoked()).Covers(own) {
			return connect.Errorf(connect.CodeFailedPrecondition, "the folder revokes %s, who cannot revoke itself; have another admin publish it, whom you can issue with --role admin", asker)
		}
		s.Logger.Info("asked to log the operator's CAs, keys and revocations", "by", asker)
		refused := map[string]bool{}
		steps := []func(*draft) error{
			func(d *draft) error { d.publishNames(m); return nil },
			func(d *draft) error { return d.publishCAs(stated, m.GetSignatures()) },
		}
		for claims := range slices.Chunk(keys.Claims, rowsPerEntry) {
			steps = append(steps, func(d *draft) error {
				for _, claim := range claims {
					refused[claim.Name] = !d.publishKey(claim, keys.First)
				}
				return nil
			})
		}
		if keys.First && !keys.More {
			steps = append(steps, (*draft).beginListing)
		}
		for _, step := range steps {
			if err := s.change(ctx, asker, step); err != nil {
				return err
			}
		}
		s.learn(s.Replica.Facts())
		maps.DeleteFunc(refused, func(_ string, was bool) bool { return !was })
		response.Revoked, response.Listing, response.Refused = s.credentials.Logged().Revoked, s.Replica.Facts().Listing(), slices.Sorted(maps.Keys(refused))
		return nil
	})
}

// openStatements returns what the root has signed. The command of an earlier release sends no keys, and an admin without the folder sends neither.
func openStatements(trust pki.Trust, m *tallyv1.PublishRequest) (stated pki.Trust, keys enrol.Keys, err error) {
	if len(m.GetAuthorities()) == 0 && len(m.GetNames()) == 0 {
		return stated, keys, nil
	}
	stated, err = trust.Open(pki.Statement{Trust: m.GetAuthorities(), Signatures: m.GetSignatures()})
	if err != nil || len(m.GetKeys()) == 0 {
		return stated, keys, err
	}
	if err = trust.CheckRoot(enrol.KeysPurpose, m.GetKeys(), m.GetKeySignatures()); err == nil {
		err = json.Unmarshal(m.GetKeys(), &keys)
	}
	return stated, keys, err
}

func (d *draft) publishCAs(stated pki.Trust, signatures [][]byte) error {
	logged, err := trustIn(d.facts)
	if err != nil || stated.IsEmpty() {
		return err
	}
	if err := stated.CheckCurrent(logged); err != nil {
		return connect.NewError(connect.CodeAborted, err.Error())
	}
	logged.Revoked = nil
	next := logged.Then(stated)
	if next.Digest() == logged.Digest() {
		return nil
	}
	row := d.facts.Get(verify.FactTrust, enrol.AuthoritiesKey)
	authorities := enrol.Authorities{Trust: next, Signatures: signatures, Retired: enrol.RetiredAt(row)}
	if slices.ContainsFunc(logged.Authorities, next.Retired) {
		authorities.Retired = d.now
	}
	value, err := json.Marshal(authorities)
	d.others, d.exclusive = append(d.others, row.Set(value)), true
	return err
}

// latestRevocation leaves every name a next tenure, whatever an admin sends.
var latestRevocation = time.Date(9000, time.January, 1, 0, 0, 0, 0, time.UTC)

// publishNames logs the folder's revocations, and keeps its names from others where no key of theirs does.
func (d *draft) publishNames(m *tallyv1.PublishRequest) {
	d.revoke(pki.Revocations(m.GetRevoked()).Until(latestRevocation))
	for _, named := range m.GetNames() {
		name, start := named.GetName(), time.UnixMilli(named.GetStartMs())
		switch holder, taken := d.holder(name); {
		case len(named.GetRoles()) == 0:
			d.markUsed(name)
		case d.facts.Listing(), d.revoked.CoversName(name, pki.Tenure(0).OrDated(start)):
		case !taken || holder.IsReserved() || d.revoked.CoversName(name, holder.NewestTenure()):
			d.set(name, enrol.Holder{Roles: named.GetRoles(), Address: holder.Address, Start: start.Unix()})
		case start.Unix() > holder.Start: // Earlier releases revoke a name up to this, whichever clock was ahead.
			holder.Start = start.Unix()
			d.set(name, holder)
		}
	}
}

// publishKey lists one of the root's keys. If another holder has its name, it revokes the key and returns false.
func (d *draft) publishKey(claim enrol.Claim, first bool) (welcome bool) {
	claim.Published = true
	holder, _ := d.holder(claim.Name)
	if holder.Confirm(claim.Key) {
		d.set(claim.Name, holder)
	}
	switch place := holder.Find(claim.Key); {
	case !d.facts.Listing():
		if first && holder.HasSerial(claim.Serial) { // The claims come oldest first.
			d.set(claim.Name, holder.WithLast(claim.Serial))
		} else if first && claim.End != 0 && !claim.IsRevoked(claim.Name, d.revoked) {
			d.set(claim.Name, holder.Without(claim.Name, d.revoked).With(claim, d.now))
		}
	case place >= 0:
		holder.Keys[place].Published = true
		d.set(claim.Name, holder)
	case claim.Tenure == 0 && (len(holder.Keys) == 0 || slices.ContainsFunc(holder.Keys, func(key enrol.Key) bool { return key.Start == claim.Start })): // Its renewal will count.
	case claim.End*1000 < d.now || holder.HasSerial(claim.Serial):
	case d.apply(claim) == enrol.Unlisted:
		d.revoke(pki.Revocations{claim.Serial: d.now / 1000})
		return false
	}
	return true
}

func (d *draft) beginListing() error {
	if d.facts.Rules() < verify.FifthRules {
		return state.ErrNotSwitched
	}
	if !d.facts.Listing() {
		d.others, d.revokes = append(d.others, state.BeginListing()), true // Earlier releases left revoked keys in their rows.
	}
	return nil
}
