package verify_test

import (
	"errors"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestACheckAheadVouchesOnlyForThatCertificateInThatEra(t *testing.T) {
	t.Parallel()
	log := logtest.New(t.Name())
	trust, good := verify.NewTrust(log.History()), log.Fork().Fill(3)
	forged, changed := good, good.CheckedAhead(log.History())
	forged.Certificate.Signatures[1].Bytes[0] ^= 1
	changed.Certificate = forged.Certificate
	log.Readmit(0)
	early, tail := good, good.Certificate.Tail
	tail.Epoch++
	early.Certificate = log.Certify(tail, 0, 1)
	for name, b := range map[string]verify.Block{
		"forged": forged.CheckedAhead(trust.History()), "changed since": changed, "of a later era": early.CheckedAhead(log.History()),
	} {
		if _, _, err := trust.Extend(b); !errors.Is(err, verify.ErrSignature) {
			t.Errorf("a certificate that is %s gives %v", name, err)
		}
	}
	for _, h := range []*verify.History{trust.History(), log.History()} {
		if _, _, err := trust.Extend(good.CheckedAhead(h)); err != nil {
			t.Error(err)
		}
	}
}
