package enrolment

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/base/atomicfile"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/state"
	"tally/verify"
)

func denied(format string, args ...any) error {
	return connect.Errorf(connect.CodePermissionDenied, format, args...)
}

func (s *Service) issuerPath(generation int) string {
	return filepath.Join(s.Dir, fmt.Sprintf("issuer-%d.pem", generation))
}

// EraseIssuers deletes the issuing keys in the data folder of a voter that is retired.
func EraseIssuers(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if issuing, _ := filepath.Match("issuer-*.pem", entry.Name()); issuing {
			err = errors.Join(err, os.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

// makeIssuer returns this voter's issuing CA of a generation, which it makes unless it has it.
func (s *Service) makeIssuer(generation int) (pki.Issuer, error) {
	s.issuerFiles.Lock()
	defer s.issuerFiles.Unlock()
	if issuer, err := s.readIssuer(generation); err == nil {
		return issuer, nil
	}
	data, err := s.credentials.Trust().NewIssuer(s.credentials.Identity().Name, generation)
	if err != nil {
		return pki.Issuer{}, err
	}
	if err := atomicfile.Write(s.issuerPath(generation), data, 0o600); err != nil {
		return pki.Issuer{}, err
	}
	return pki.ParseIssuer(data)
}

func (s *Service) readIssuer(generation int) (pki.Issuer, error) {
	data, err := os.ReadFile(s.issuerPath(generation))
	if err != nil {
		return pki.Issuer{}, err
	}
	return pki.ParseIssuer(data)
}

// issuer returns the CA with which this voter issues now. That must be provable, or a client that meets
// one of its certificates could not learn of it.
func (s *Service) issuer() (pki.Issuer, error) {
	trust := s.credentials.Trust()
	if s.Amend == nil || trust.Generation() == 0 {
		return pki.Issuer{}, errors.New("this node issues no certificates")
	}
	issuer, err := s.readIssuer(trust.Generation())
	if err != nil || !trust.Issues(issuer.Certificate) {
		return issuer, errors.New("this voter holds no current issuing CA; if none does, run: tally credentials delegate")
	}
	proof, err := s.Replica.ProveFact(verify.FactTrust, enrol.AuthoritiesKey)
	if proved, _ := enrol.ParseTrust([]verify.Fact{proof.Fact}); err != nil || !proved.Issues(issuer.Certificate) {
		return issuer, errors.New("this voter's issuing CA is logged, and not yet proved; ask again in a moment")
	}
	// An older key would only serve a thief.
	for generation := range trust.Generation() {
		_ = os.Remove(s.issuerPath(generation))
	}
	return issuer, nil
}

// change logs what decide makes of a draft, and lets it decide again if the facts have changed meanwhile.
func (s *Service) change(ctx context.Context, asker string, decide func(*draft) error) error {
	for {
		view, now, err := s.Replica.AwaitNow(ctx)
		if err != nil {
			return err
		}
		s.learn(view.Facts)
		d, err := newDraft(view.Facts, now)
		if err == nil {
			err = decide(d)
		}
		if err != nil {
			return err
		}
		changes := d.changes()
		if len(changes) == 0 {
			return nil
		}
		if _, err = s.Amend(ctx, asker, changes...); !errors.Is(err, state.ErrConflict) {
			return err
		}
	}
}

func requestOf(name string, holder enrol.Holder) (pki.Request, error) {
	roles, err := pki.ParseRoles(holder.Roles...)
	return pki.Request{Identity: pki.Identity{Name: name, Roles: roles}, Hosts: holder.Hosts, Tenure: holder.Tenure}, err
}

func parseKey(pkix []byte) (*ecdsa.PublicKey, error) {
	parsed, _ := x509.ParsePKIXPublicKey(pkix)
	if key, ok := parsed.(*ecdsa.PublicKey); ok && key.Curve == elliptic.P256() {
		return key, nil
	}
	return nil, denied("the key must be of P-256")
}

// join spends a token. The key that spent it may ask again, in case the answer was lost.
func (s *Service) join(ctx context.Context, j enrol.Joining) (certificate []byte, address string, _ error) {
	issuer, err := s.issuer()
	if err != nil {
		return nil, "", err
	}
	key, err := parseKey(j.Key)
	if err != nil {
		return nil, "", err
	}
	err = s.change(ctx, j.Name, func(d *draft) error {
		holder, _ := d.holder(j.Name)
		if len(holder.Token) != ed25519.PublicKeySize || !ed25519.Verify(holder.Token, j.Signed(s.Keeper.Genesis.ID()), j.Signature) {
			return denied("the token is unknown, or was replaced or revoked; ask for a new one")
		}
		made, err := s.firstCertificate(issuer, j.Name, holder, key)
		if err != nil {
			return err
		}
		if certificate, address = made.Raw, holder.Address; holder.IsInvited() {
			holder.Keys, holder.Inviter = []enrol.Key{enrol.KeyOf(made)}, nil
			d.set(j.Name, holder)
		}
		return nil
	})
	if err == nil {
		s.Logger.Info("enrolled a holder", "name", j.Name)
	}
	return certificate, address, err
}

func (s *Service) firstCertificate(issuer pki.Issuer, name string, holder enrol.Holder, key *ecdsa.PublicKey) (*x509.Certificate, error) {
	request, err := requestOf(name, holder)
	if err != nil {
		return nil, err
	}
	now, revoked := time.Now(), s.credentials.Trust().Revoked
	if len(holder.Keys) > 0 {
		listed := holder.Keys[0]
		serial, _ := new(big.Int).SetString(listed.Serial, 16)
		made, err := issuer.Certify(request, key, serial, time.Unix(listed.Start, 0), time.Unix(listed.End, 0))
		if err == nil && holder.Find(enrol.KeyOf(made)) < 0 {
			return nil, denied("the token has been used already, with another key; if that was not you, have %s revoked", name)
		}
		return made, err
	}
	if err := holder.CheckInviter(name, revoked); err != nil {
		return nil, denied("%v; ask for a new one", err)
	}
	if now.Unix() > holder.TokenExpires {
		return nil, denied("the token expired on %s; ask for a new one", time.Unix(holder.TokenExpires, 0).UTC().Format(time.RFC3339))
	}
	// With the invitation's tenure, the certificate falls under a revocation that came by ca.pem since.
	start, lifetime := time.Unix(holder.Start, 0), cmp.Or(holder.Lifetime, pki.DefaultLifetime)
	if holder.Tenure != 0 && start.After(now) { // A voter's clock was ahead.
		start = revoked.StartFor(name, now)
	}
	end := now.Add(lifetime)
	switch lasting := pki.IsLasting(start, end); {
	case lifetime < pki.DefaultLifetime && lasting: // the wait for the join must not make it renew itself
		end = pki.LatestShortEnd(start)
	case lifetime >= pki.DefaultLifetime && !lasting: // nor a faster clock keep it from that
		end = pki.IssuedAt(start).Add(lifetime)
	}
	made, err := issuer.Certify(request, key, nil, start, end)
	if err == nil && revoked.Covers(made) {
		return nil, denied("%s has been revoked since the invitation", name)
	}
	return made, err
}
