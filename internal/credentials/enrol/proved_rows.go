package enrol

import (
	"cmp"
	"context"
	"crypto/x509"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/verify"
)

// provedRow is a holder's row that another node has proved.
type provedRow struct {
	verify.Fact
	listing bool // the log listed every valid key by then
}

func (k *Keeper) note(rows []verify.Fact) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.holders == nil {
		k.holders = map[string]provedRow{}
	}
	listing := false
	for _, row := range rows {
		listing = listing || row.Type == verify.FactListing
		if known := k.holders[row.Key]; row.Type == verify.FactHolder && row.Index >= known.Index {
			k.holders[row.Key] = provedRow{row, listing || known.listing}
		}
	}
}

func (k *Keeper) rowOf(name string) provedRow {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.holders[name]
}

// Newest returns a holder's row from this node's own log, or a later one that another node has proved.
func (k *Keeper) Newest(own verify.Fact) verify.Fact {
	if proved := k.rowOf(own.Key); proved.Index > own.Index {
		return proved.Fact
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
		_ = k.fetchRow(ctx, certificate, func(s Standing) bool { return s != Unlisted }, first...) // The caller looks at the row.
	})
}

// fetchRow asks the nodes for the row of a certificate's name, until that settles its standing.
func (k *Keeper) fetchRow(ctx context.Context, certificate *x509.Certificate, settled func(Standing) bool, first ...string) error {
	_, err := firstOf(ctx, k.addresses(first...), func(ctx context.Context, address string) (none struct{}, err error) {
		if err = k.learnFrom(ctx, address, requestForRow(certificate)); err == nil && !settled(k.standing(certificate)) {
			err = pki.Unlisted(certificate)
		}
		return none, err
	})
	return err
}

func requestForRow(certificate *x509.Certificate) Request {
	return Request{Listing: &Listing{Name: certificate.Subject.CommonName, Fingerprint: pki.Fingerprint(certificate), Certificate: certificate.Raw}}
}

// standing is a certificate's to a holder that has no log.
func (k *Keeper) standing(certificate *x509.Certificate) Standing {
	row := k.rowOf(certificate.Subject.CommonName)
	return Judge(ClaimOf(certificate), row.Fact, k.Credentials.Trust().Revoked, row.listing)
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
	replaced := len(k.notes) == 0 && k.Credentials.Trust().Revoked.WasReplaced(pki.Fingerprint(certificate)) // A node asks for rows.
	if replaced || !standing.MayConnect() {
		return pki.Unlisted(certificate)
	}
	return nil
}

// AskForListings has the credentials check listings by Confirm.
func (k *Keeper) AskForListings() {
	k.Credentials.SetListing(func(certificate *x509.Certificate) bool { return k.Confirm(certificate) == nil })
}

const (
	// rowsLast is how long a server that has no log relies on a caller's row before it asks again.
	rowsLast = 5 * time.Second
	// rowPatience is how long a handshake waits for that answer. The log may be waiting for this very caller.
	rowPatience = 500 * time.Millisecond
)

// JudgeCallers has a server that has no log check every caller against the newest row that any node proves.
// Those that stay connected are checked again for as long as the returned function runs, which is until ctx ends.
func (k *Keeper) JudgeCallers(ctx context.Context) (review func()) {
	var asked sync.Map // the fingerprints whose rows still last
	k.Credentials.SetListing(func(certificate *x509.Certificate) bool {
		if _, lately := asked.LoadOrStore(string(pki.Fingerprint(certificate)), nil); !lately && k.standing(certificate).MayConnect() {
			waiting, answered := context.WithTimeout(ctx, rowPatience)
			go func() {
				defer answered()
				asking, cancel := context.WithTimeout(ctx, listingTimeout)
				defer cancel()
				if k.fetchRow(asking, certificate, func(Standing) bool { return true }) == nil && !k.standing(certificate).MayConnect() {
					pki.Doubt(k.Credentials)
				}
			}()
			<-waiting.Done()
		}
		return k.Confirm(certificate) == nil
	})
	return func() {
		for wait.Sleep(ctx, cmp.Or(k.RowsLast, rowsLast)) {
			asked.Clear()
			pki.Doubt(k.Credentials)
		}
	}
}
