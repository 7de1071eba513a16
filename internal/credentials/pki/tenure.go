package pki

import (
	"crypto/x509"
	"math"
	"math/rand/v2"
	"strconv"
	"time"
)

// Tenure tells the successive holders of one name apart, with no clock.
//
// A negative one is random, and says that its issuer took the name for unused. A positive one says that the issuer meant
// the name's earlier holder, and is above every revocation of the name that it knew. Earlier releases state none.
type Tenure int64

// DatedRenewal is that of the renewal of a certificate that states none. Its start, which it keeps, tells its holder from others.
const DatedRenewal Tenure = onlyUsed

// TenureOf reads a certificate's, from the serial number attribute of its subject.
func TenureOf(certificate *x509.Certificate) Tenure {
	tenure, _ := strconv.ParseInt(certificate.Subject.SerialNumber, 10, 64) // zero if there is none
	return Tenure(tenure)
}

func newTenure() Tenure { return Tenure(-2 - 2*rand.Int64N(math.MaxInt32)) }

// Renewed is the tenure of a renewal by the root. A negative one is even at first and odd from then on, so that
// a first certificate which the log has never seen cannot pass for a renewal of its own renewal.
func (t Tenure) Renewed() Tenure {
	if t < 0 {
		return t | 1
	}
	return max(t, DatedRenewal)
}

// OrDated is the tenure of a certificate with this start. One that states none has the time of its issue.
func (t Tenure) OrDated(start time.Time) Tenure {
	if t.IsDated() {
		return Tenure(IssuedAt(start).Unix())
	}
	return t
}

// IsDated reports whether only the start of its certificate says whose it is.
func (t Tenure) IsDated() bool { return t == 0 || t == DatedRenewal }

// NextTenure is the first of a name that r does not cover.
func (r Revocations) NextTenure(name string) Tenure {
	return Tenure(max(r[nameSerial(name)], onlyUsed) + 1)
}

// Implied returns the revocation of the name that the issuer of this tenure knew, if any.
func (t Tenure) Implied(name string) Revocations {
	if t-1 <= onlyUsed {
		return nil
	}
	return Revocations{nameSerial(name): int64(t - 1)}
}
