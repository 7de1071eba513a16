package verify_test

import (
	"errors"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// That is a stated limit. A key signs for as long as its membership lasts, so the theft's date bounds nothing.
func TestStolenKeysDeceiveOnlyAVerifierThatKnowsNeitherTheTrueEntryNorTheMembershipsEnd(t *testing.T) {
	t.Parallel()
	log := logtest.New("bank")
	thief := log.Fork()
	for range 100 {
		log.Fill(1)
	}
	thief.Keys = log.Keys
	forged := thief.Append(logtest.Entry(1000)).Certificate
	if err := log.History().Check(forged); err != nil {
		t.Fatalf("the limit in docs/promises.md is wider than it need be: %v", err)
	}
	newest := log.Certificate()
	proof := log.Tree.Consistency(forged.Size, newest.Size)
	if verify.CheckConsistency(forged.Size, forged.Root, proof, newest.Size, newest.Root) == nil {
		t.Error("the forged entry passes beside a true certificate")
	}
	if log.Readmit(0); !errors.Is(log.History().Check(forged), verify.ErrOldEpoch) {
		t.Error("the forged entry passes after the membership's end")
	}
}
