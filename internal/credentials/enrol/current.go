package enrol

import (
	"context"
	"crypto/x509"
	"fmt"
	"sync"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
)

// WhileCurrent is how a holder that has no log checks a key whose word it will take. Unlike Confirm, it fails unless some node
// proves the key's row now. It then asks again every RefreshEvery until ctx ends, and calls lapse once a row shows that the key has ended.
// The holder's own key needs no proof, so that it can be checked while no node is in reach.
func (k *Keeper) WhileCurrent(ctx context.Context, certificate *x509.Certificate, lapse func()) error {
	if certificate.Equal(k.Credentials.Certificate()) {
		return nil
	}
	judge := func() {
		if !k.standing(certificate).MayConnect() {
			lapse()
		}
	}
	if !k.askAllForRow(ctx, certificate, judge) {
		return fmt.Errorf("no node is in reach to prove that this key of %s is still valid; to read from a branch that is cut off, use its own credential", certificate.Subject.CommonName)
	}
	if !k.standing(certificate).MayConnect() {
		return pki.Unlisted(certificate)
	}
	go func() {
		for wait.Sleep(ctx, RefreshEvery) {
			k.askAllForRow(ctx, certificate, judge)
		}
	}()
	return nil
}

// askAllForRow reports whether any node has proved a certificate's row. A proof does not show that it is the newest, so all are asked,
// and proved is called after each answer, also after those that come too late to be waited for.
func (k *Keeper) askAllForRow(ctx context.Context, certificate *x509.Certificate, proved func()) bool {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	first := make(chan struct{})
	answered := sync.OnceFunc(func() { close(first) })
	var asking sync.WaitGroup
	for _, address := range k.addresses() {
		asking.Go(func() {
			if k.learnFrom(ctx, address, requestForRow(certificate)) == nil {
				proved()
				answered()
			}
		})
	}
	go func() { asking.Wait(); cancel() }()
	select {
	case <-first:
		wait.Sleep(ctx, rowPatience)
	case <-ctx.Done():
	}
	select {
	case <-first:
		return true
	default:
		return false
	}
}
