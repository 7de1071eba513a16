package enrol

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
)

// Due reports whether the voters issue certificates, and the holder's nears its end, has a CA that is on its way out,
// or lacks the host at which its seat is listed.
func (k *Keeper) Due() bool {
	trust, own := k.Credentials.Trust(), k.Credentials.Certificate()
	k.mu.Lock()
	defer k.mu.Unlock()
	if seat, seated := k.voters.SeatOf(own.Subject.CommonName); seated && len(trust.Issuers) > 0 && k.Credentials.Identity().Roles.Has(pki.Voter) {
		host, _, _ := net.SplitHostPort(k.voters.Seats[seat].Address)
		if !slices.Contains(pki.HostsOf(own), host) && own.VerifyHostname(host) != nil && trust.Check(own) == nil {
			return true
		}
	}
	return trust.Due(own, time.Now())
}

// renewIfDue gets a new certificate from a voter, for a new key if the holder can keep one.
func (k *Keeper) renewIfDue(ctx context.Context) error {
	if !k.Due() {
		return nil
	}
	// A new key ends the one in every copy of the host, and a restored node must rejoin by itself. So only an operator's rotation changes a node's.
	if k.Credentials.Identity().Roles.Has(pki.Server) && len(k.Credentials.Trust().Authorities) == 1 {
		return k.renew(ctx, nil, k.Credentials.Install)
	}
	rekeying, err := pki.BeginRekeying(ctx, k.Credentials)
	if errors.Is(err, pki.ErrReadOnly) {
		return k.renew(ctx, nil, k.Credentials.Install)
	} else if err != nil {
		return err
	}
	defer rekeying.Close()
	if !k.Due() { // Another process has renewed it.
		return nil
	}
	return k.renew(ctx, rekeying.Public, func(renewed *x509.Certificate) error {
		if !rekeying.Certifies(renewed) {
			return k.Credentials.Install(renewed)
		}
		// The old key is given up only for one that is proved to be listed, to nodes that are behind too.
		if err := k.fetchRow(ctx, renewed, func(s Standing) bool { return s == Listed }); err != nil {
			return err
		}
		if err := rekeying.Install(renewed); err != nil {
			return err
		}
		_ = k.TellOfUse(ctx, renewed) // So does any node that it calls.
		return nil
	})
}

func (k *Keeper) renew(ctx context.Context, key []byte, install func(*x509.Certificate) error) error {
	cluster := k.Genesis.ID()
	own, signature, err := k.Credentials.Sign(pki.RenewPurpose, cluster[:])
	_, keySignature, keyErr := k.Credentials.Sign(pki.RenewPurpose, slices.Concat(cluster[:], key))
	if err := errors.Join(err, keyErr); err != nil {
		return err
	}
	request := Request{Cluster: cluster, Renew: &Renewal{Certificate: own.Raw, Key: key, Signature: signature, KeySignature: keySignature}}
	renewed, err := firstOf(ctx, k.addresses(), func(ctx context.Context, address string) (*x509.Certificate, error) {
		response, err := call(ctx, k.Dial, address, request)
		if err != nil {
			return nil, err
		}
		renewed, err := x509.ParseCertificate(response.Certificate)
		if err != nil {
			return nil, err
		}
		return renewed, k.Credentials.Trust().Check(renewed)
	})
	if err != nil {
		return err
	}
	return install(renewed)
}

// TellOfUse tells a voter that a certificate has been used.
func (k *Keeper) TellOfUse(ctx context.Context, certificate *x509.Certificate) error {
	_, err := firstOf(ctx, k.addresses(), func(ctx context.Context, address string) (Response, error) {
		return call(ctx, k.Dial, address, Request{Cluster: k.Genesis.ID(), Used: certificate.Raw})
	})
	return err
}

// KeepTellingOfUse tells a voter of each certificate after the given one that a holder with no log takes up, until ctx ends.
// Its connections stay open, so no handshake would.
func (k *Keeper) KeepTellingOfUse(ctx context.Context, told *x509.Certificate) {
	for !k.Borrowed && wait.Sleep(ctx, pki.ReloadInterval) {
		if own := k.Credentials.Certificate(); !own.Equal(told) && k.TellOfUse(ctx, own) == nil {
			told = own
		}
	}
}
