// Package enrol is how a holder gets and keeps its credential with no file being copied: it joins with a
// one-time token, learns revocations and CA changes from the log, and renews its certificate.
//
// It speaks [transport.Join], on which nobody is authenticated. So a caller signs what it asks for and
// sends no secret, and takes trust only with a proof from the genesis.
package enrol

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tally/internal/net/pki"
	"tally/verify"
)

// The keys of [verify.FactTrust]. The revocations fill as many rows as they need.
const (
	AuthoritiesKey = "authorities"
	RevokedPrefix  = "revoked/"
)

// Authorities is the value under AuthoritiesKey.
type Authorities struct {
	Trust pki.Trust `json:"trust"`
	// Signatures are the root's, on the statement that made the last change.
	Signatures [][]byte `json:"signatures"`
	// Retired is the log's time, in Unix milliseconds, when a root was last retired. An earlier release leaves it out.
	Retired int64 `json:"retired,omitempty"`
}

// RetiredAt gives [Authorities.Retired] of the row under AuthoritiesKey.
func RetiredAt(row verify.Fact) int64 {
	var value Authorities
	_ = json.Unmarshal(row.Value, &value) // ParseTrust reports what cannot be read
	return value.Retired
}

// ParseTrust adds up rows of [verify.FactTrust]. It passes over keys that it does not know.
func ParseTrust(rows []verify.Fact) (all pki.Trust, err error) {
	for _, row := range rows {
		var value Authorities
		switch {
		case row.Type != verify.FactTrust || len(row.Value) == 0:
		case row.Key == AuthoritiesKey:
			err = json.Unmarshal(row.Value, &value)
		case strings.HasPrefix(row.Key, RevokedPrefix):
			err = json.Unmarshal(row.Value, &value.Trust)
		}
		if err != nil {
			return all, fmt.Errorf("the logged trust under %q: %w", row.Key, err)
		}
		all = all.Then(value.Trust)
	}
	return all, nil
}

const holderVersion = 1

// Holder is the value of [verify.FactHolder] under a name. With neither token nor keys, it reserves
// the name of somebody whose folder the operator made.
type Holder struct {
	Version int      `json:"version"`
	Roles   []string `json:"roles"`
	Address string   `json:"address,omitempty"`
	Hosts   []string `json:"hosts,omitempty"`
	// Start is the NotBefore, in Unix seconds, of the certificate that the invitation or the folder gives.
	// It is zero while the folder has only reserved the name.
	Start int64 `json:"start,omitempty"`
	// Reserver is the copy of the folder that has reserved it. Earlier releases name none.
	Reserver string `json:"reserver,omitempty"`
	// Token is the public half of an invitation.
	Token        []byte        `json:"token,omitempty"`
	TokenExpires int64         `json:"token_expires,omitempty"`
	Lifetime     time.Duration `json:"lifetime,omitempty"`
	Keys         []Key         `json:"keys,omitempty"`
	// Inviter is the admin who made the invitation, until it is used.
	Inviter *Inviter `json:"inviter,omitempty"`
	// Noted are the folder's certificates that Start does not stand for: its renewals, which keep an earlier start,
	// and those that had not started when they were logged.
	Noted []Noted `json:"noted,omitempty"`
}

// Inviter is what a revocation can name of an admin's certificate.
type Inviter struct {
	Name   string `json:"name"`
	Serial string `json:"serial"`
	Start  int64  `json:"start"`
}

// CheckInviter refuses an unused invitation whose admin has been revoked. An earlier release did not name the admin,
// so any later revocation ends its invitations.
func (h Holder) CheckInviter(revoked pki.Revocations) error {
	switch i := h.Inviter; {
	case i == nil && revoked.AnySince(pki.IssuedAt(time.Unix(h.Start, 0))):
		return errors.New("the token is from an earlier release, which did not log whose it is, and somebody has been revoked since")
	case i != nil && (revoked[i.Serial] != 0 || revoked.CoversName(i.Name, time.Unix(i.Start, 0))):
		return fmt.Errorf("the token is from %s, who has been revoked since", i.Name)
	}
	return nil
}

// Noted is a certificate from a root, by its number.
type Noted struct {
	Serial string `json:"serial"`
	Root   int    `json:"root"`
	// Early says that it had not started.
	Early bool `json:"early,omitempty"`
}

// Early returns the revocations of the certificates that a revocation of the name does not reach.
func (h Holder) Early(now time.Time) pki.Revocations {
	early := pki.Revocations{}
	for _, noted := range h.Noted {
		if noted.Early {
			early[noted.Serial] = now.Unix()
		}
	}
	return early
}

// Key is one listed credential of a holder. Its times are Unix seconds.
type Key struct {
	Fingerprint []byte `json:"fingerprint"`
	Serial      string `json:"serial"`
	Start       int64  `json:"start"`
	End         int64  `json:"end"`
	// Generation is that of the issuing CA of its newest certificate.
	Generation int `json:"generation"`
	// Root is the number of the root whose certificate got the key listed. It is zero for a token's, and if an earlier release listed it.
	Root int `json:"root,omitempty"`
}

// ParseHolder reads a row. One that is empty, or of a later version, lists nothing.
func ParseHolder(row verify.Fact) (h Holder, ok bool) {
	if json.Unmarshal(row.Value, &h) != nil || h.Version != holderVersion {
		return Holder{}, false
	}
	return h, true
}

// Encode gives the value of the holder's row.
func (h Holder) Encode() []byte {
	h.Version = holderVersion
	encoded, _ := json.Marshal(h) // it holds only plain values
	return encoded
}

// IsReserved reports whether the operator's folder has asked for the name, and has not said that it issued it.
func (h Holder) IsReserved() bool { return len(h.Token) == 0 && len(h.Keys) == 0 && h.Start == 0 }

// NewestStart is the latest NotBefore among the holder's certificates.
func (h Holder) NewestStart() time.Time {
	start := h.Start
	for _, key := range h.Keys {
		start = max(start, key.Start)
	}
	return time.Unix(start, 0)
}

// Find returns the place of a certificate among the holder's keys, or -1.
func (h Holder) Find(certificate *x509.Certificate) int {
	return h.FindFingerprint(pki.Fingerprint(certificate))
}

// FindFingerprint is Find for a certificate that is not at hand.
func (h Holder) FindFingerprint(fingerprint []byte) int {
	return slices.IndexFunc(h.Keys, func(key Key) bool { return bytes.Equal(key.Fingerprint, fingerprint) })
}

// Lists reports whether a row of [verify.FactHolder] lists a certificate.
func Lists(row verify.Fact, certificate *x509.Certificate) bool {
	holder, _ := ParseHolder(row)
	return holder.Find(certificate) >= 0
}
