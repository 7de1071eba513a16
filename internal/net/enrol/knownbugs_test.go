//go:build knownbugs

package enrol

import (
	"testing"

	"tally/internal/net/pki"
	"tally/internal/net/pki/pkitest"
	"tally/internal/testing/knownbugs"
	"tally/verify"
)

func TestFalseTrustCostsLittleMoreMemoryThanItsBytes(t *testing.T) {
	times := swelling(t, `{"proofs":%}`, func(address string, genesis verify.Genesis) error {
		keeper := &Keeper{Credentials: pkitest.New(t, genesis.ID().String()).Credentials("alice", pki.Client), Genesis: genesis}
		return keeper.learnFrom(t.Context(), address, Request{})
	})
	if times > mostSwelling {
		knownbugs.Show(t, "the answer took %d times its size", times)
	}
}
