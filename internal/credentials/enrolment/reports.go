package enrolment

import (
	"bytes"
	"crypto/x509"
	"slices"

	"tally/internal/base/wire"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/state"
	"tally/verify"
)

const reportPurpose = "tally report 1"

// ReportKeys signs a learner's reports with its TLS key, and checks those of others against the log's list.
// The list has only fingerprints, so each signature carries its public key.
type ReportKeys struct {
	Credentials *pki.Credentials
	Facts       func() *state.Facts
}

// SignReport returns nil before rules 5.
func (k ReportKeys) SignReport(message []byte) []byte {
	if k.Facts().Rules() < verify.FifthRules {
		return nil
	}
	own, signature, _ := k.Credentials.Sign(reportPurpose, message) // Without one, this report is not heard.
	var w wire.Writer
	w.Bytes(own.RawSubjectPublicKeyInfo)
	w.Bytes(signature)
	return w
}

// CheckReport takes an unsigned report only if it claims no more log than there was before rules 5.
// Its learner cannot know of those yet, and nobody can be called current by it.
func (k ReportKeys) CheckReport(name string, size uint64, message, signed []byte) bool {
	facts := k.Facts()
	if !facts.Listing() || len(signed) == 0 && size < facts.Get(verify.FactRules, verify.RulesKey).Index {
		return true
	}
	r := wire.NewReader(signed)
	pkix, signature := r.Bytes(), r.Bytes()
	holder, _ := enrol.ParseHolder(facts.Get(verify.FactHolder, name))
	listed := slices.ContainsFunc(holder.Keys, func(key enrol.Key) bool {
		return bytes.Equal(key.Fingerprint, pki.FingerprintOf(pki.Identity{Name: name, Roles: pki.Learner}, key.Serial, key.Start, pkix))
	})
	key, err := parseKey(pkix)
	return listed && err == nil && pki.Signed(&x509.Certificate{PublicKey: key}, reportPurpose, message, signature)
}
