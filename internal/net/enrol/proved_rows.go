package enrol

import (
	"context"
	"crypto/x509"
	"time"

	"tally/internal/net/pki"
	"tally/verify"
)

func (k *Keeper) note(rows []verify.Fact) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.holders == nil {
		k.holders = map[string]verify.Fact{}
	}
	for _, row := range rows {
		if row.Type == verify.FactHolder && row.Index > k.holders[row.Key].Index {
			k.holders[row.Key] = row
		}
	}
}

// Newest returns a holder's row from this node's own log, or a later one that another node has proved.
func (k *Keeper) Newest(own verify.Fact) verify.Fact {
	k.mu.Lock()
	defer k.mu.Unlock()
	if proved := k.holders[own.Key]; proved.Index > own.Index {
		return proved
	}
	return own
}

// listingTimeout is how long a handshake waits for the proof of a holder's row.
const listingTimeout = 3 * time.Second

// AskForRow asks the nodes to prove that the log lists a certificate, for Newest. Otherwise a node that is catching up
// would shut out its operators, and a voter that has lost its disk could not link up with the others.
func (k *Keeper) AskForRow(certificate *x509.Certificate, first ...string) {
	k.seldom(string(pki.Fingerprint(certificate)), func() {
		ctx, cancel := context.WithTimeout(context.Background(), listingTimeout)
		defer cancel()
		_ = k.fetchRow(ctx, certificate, first...) // The caller looks at the row.
	})
}

func (k *Keeper) fetchRow(ctx context.Context, certificate *x509.Certificate, first ...string) error {
	request := Request{Listing: &Listing{Name: certificate.Subject.CommonName, Fingerprint: pki.Fingerprint(certificate)}}
	_, err := firstOf(ctx, k.addresses(first...), func(ctx context.Context, address string) (none struct{}, err error) {
		if err = k.learnFrom(ctx, address, request); err == nil && k.standing(certificate) == Unlisted {
			err = pki.Unlisted(certificate)
		}
		return none, err
	})
	return err
}

// standing is a certificate's to a holder that has no log. Nothing can show that a row has not changed since
// its proof, so asking about a root's certificate would teach it no more than the revocations do.
func (k *Keeper) standing(certificate *x509.Certificate) Standing {
	row := k.Newest(verify.Fact{Type: verify.FactHolder, Key: certificate.Subject.CommonName})
	return Judge(ClaimOf(certificate), row, k.Credentials.Trust().Revoked, false)
}

// Confirm is how a holder that has no log checks another. It fails for a certificate from a voter's issuing key,
// unless some node proves that the log lists it. It asks the nodes given first.
func (k *Keeper) Confirm(certificate *x509.Certificate, first ...string) error {
	if certificate.Equal(k.Credentials.Certificate()) {
		return nil
	}
	standing := k.standing(certificate)
	if standing == Unlisted {
		k.AskForRow(certificate, first...)
		standing = k.standing(certificate)
	}
	if !standing.MayConnect() {
		return pki.Unlisted(certificate)
	}
	return nil
}

// AskForListings has the credentials check listings by Confirm.
func (k *Keeper) AskForListings() {
	k.Credentials.SetListing(func(certificate *x509.Certificate) bool { return k.Confirm(certificate) == nil })
}
