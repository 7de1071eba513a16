package enrolment

import (
	"crypto/ecdsa"
	"testing"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/testing/kit/logtest"
)

func TestAnInvitationThatAFastClockDatedGivesACertificateThatIsValidNow(t *testing.T) {
	s := &Service{credentials: pkitest.New(t, "cluster").Credentials("a", pki.Voter)}
	issuer := logtest.Must(pki.ParseIssuer(logtest.Must(s.credentials.Trust().NewIssuer("a", 1))))
	then := time.Now().AddDate(0, 0, 9)
	invited := enrol.Holder{Roles: []string{"client"}, Start: pki.Revocations{}.StartFor("alice", then).Unix(), Tenure: 2, TokenExpires: then.Unix()}
	made := logtest.Must(s.firstCertificate(issuer, "alice", invited, s.credentials.Certificate().PublicKey.(*ecdsa.PublicKey)))
	if made.NotBefore.After(time.Now()) || !pki.IsLasting(made.NotBefore, made.NotAfter) {
		t.Errorf("it is valid from %v to %v", made.NotBefore, made.NotAfter)
	}
}
