//go:build knownbugs

package verify_test

import (
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestKeysThatAreStolenLaterForgeNoEarlierEntry(t *testing.T) {
	log := logtest.New("bank")
	thief := log.Fork()
	for range 100 {
		log.Fill(1)
	}
	thief.Keys = log.Keys
	forged := thief.Append(logtest.Entry(1000))
	if log.History().Check(forged.Certificate) == nil {
		knownbugs.Show(t, "keys that were copied after %d entries certify another first one", log.Tree.Size())
	}
}
