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

	"tally/internal/credentials/pki"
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

// Holder is the value of [verify.FactHolder] under a name. With neither token nor keys, it only keeps
// the name from others.
type Holder struct {
	Version int      `json:"version"`
	Roles   []string `json:"roles"`
	Address string   `json:"address,omitempty"`
	Hosts   []string `json:"hosts,omitempty"`
	// Start is the NotBefore, in Unix seconds, of the certificate that the invitation or the folder gives.
	Start int64 `json:"start,omitempty"`
	// Reserver is the copy of the operator's folder that is about to issue the name, before the log lists keys.
	Reserver string `json:"reserver,omitempty"`
	// Tenure is that of the certificate that the invitation gives.
	Tenure pki.Tenure `json:"tenure,omitempty"`
	// Token is the public half of an invitation.
	Token        []byte        `json:"token,omitempty"`
	TokenExpires int64         `json:"token_expires,omitempty"`
	Lifetime     time.Duration `json:"lifetime,omitempty"`
	// Keys are the valid ones. Each is followed by its renewals from voters, newest first, and then by later keys from the root.
	Keys []Key `json:"keys,omitempty"`
	// Former are keys that renewals have replaced.
	Former []Former `json:"former,omitempty"`
	// Doubt is set from the revocation of a key until no voter can still hold a command of it.
	Doubt *Doubt `json:"doubt,omitempty"`
	// Inviter is the admin who made the invitation, until it is used.
	Inviter *Inviter `json:"inviter,omitempty"`
	// Noted are certificates of the operator's folder, as releases before the listing of keys recorded them.
	Noted []Noted `json:"noted,omitempty"`
}

// Doubt says that some lane may still hold commands of a revoked key of the holder's name.
type Doubt struct {
	// After is an Index of the row. A voter that has seen a later one knows of the revocation.
	After uint64 `json:"after"`
	// Cleared are the seats whose lanes hold no such command any more.
	Cleared []int `json:"cleared,omitempty"`
}

// Inviter is what a revocation can name of an admin's certificate.
type Inviter struct {
	Name   string     `json:"name"`
	Serial string     `json:"serial"`
	Start  int64      `json:"start"`
	Tenure pki.Tenure `json:"tenure,omitempty"`
	// Approved says that the root key has signed the invitation.
	Approved bool `json:"approved,omitempty"`
}

// NeedsRoot reports whether an unused invitation lacks the root's consent, though its name has come into use since.
func (h Holder) NeedsRoot(name string, revoked pki.Revocations) bool {
	return h.IsInvited() && revoked.OnlyUsed(name) && (h.Inviter == nil || !h.Inviter.Approved)
}

// CheckInviter refuses an unused invitation whose admin has been revoked, or could no longer make it alone.
// An earlier release did not name the admin, so any later revocation ends its invitations.
func (h Holder) CheckInviter(name string, revoked pki.Revocations) error {
	switch i := h.Inviter; {
	case h.NeedsRoot(name, revoked):
		return fmt.Errorf("another credential has acted for %s, so an invitation now takes --dir and --same-holder", name)
	case i == nil && revoked.AnySince(pki.IssuedAt(time.Unix(h.Start, 0))):
		return errors.New("the token is from an earlier release, which did not log whose it is, and somebody has been revoked since")
	case i != nil && revoked.CoversKey(i.Name, i.Serial, i.Tenure.OrDated(time.Unix(i.Start, 0))):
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

// Key is one listed credential of a holder. Its times are Unix seconds. A renewal by a voter keeps the serial number.
type Key struct {
	// Fingerprint is nil for a root's certificate of which the first list had only the serial number.
	Fingerprint []byte     `json:"fingerprint"`
	Serial      string     `json:"serial"`
	Start       int64      `json:"start"`
	End         int64      `json:"end"`
	Tenure      pki.Tenure `json:"tenure,omitempty"`
	// Generation is that of the issuing CA of its newest certificate.
	Generation int `json:"generation"`
	// Root is the number of the root whose certificate got the key listed. It is zero for a token's, and if an earlier release listed it.
	Root int `json:"root,omitempty"`
	// Origin is the fingerprint of that certificate, once a renewal has changed the key.
	Origin []byte `json:"origin,omitempty"`
	// Published says that an admin has shown the root's record of it, and not only the holder its certificate.
	Published bool `json:"published,omitempty"`
	// Replaces says that its first use ends the keys before it.
	Replaces bool `json:"replaces,omitempty"`
	// Beside spares those of other serial numbers. The operator's folder would have published this key, so a copy of the root may have made it.
	Beside bool `json:"beside,omitempty"`
	// Rekeyed counts the changes of key under its serial number that have led to this one.
	Rekeyed int `json:"rekeyed,omitempty"`
}

// KeyOf is what a row lists of a certificate.
func KeyOf(certificate *x509.Certificate) Key {
	return Key{
		Fingerprint: pki.Fingerprint(certificate), Serial: pki.Serial(certificate), Start: certificate.NotBefore.Unix(), End: certificate.NotAfter.Unix(),
		Tenure: pki.TenureOf(certificate), Generation: pki.Generation(certificate), Root: pki.RootOf(certificate),
	}
}

func (k Key) tenure() pki.Tenure { return k.Tenure.OrDated(time.Unix(k.Start, 0)) }

// IsRevoked reports whether revocations cover this key of a name.
func (k Key) IsRevoked(name string, revoked pki.Revocations) bool {
	return revoked.CoversKey(name, k.Serial, k.tenure())
}

// Former is a key that a renewal has replaced.
type Former struct {
	Fingerprint []byte `json:"fingerprint"`
	// Serial is left out once it has been revoked.
	Serial string `json:"serial,omitempty"`
	// Replaced is the log's time then, in Unix milliseconds.
	Replaced int64 `json:"replaced"`
	// End is that of a root's certificate for it, until which it could ask to be listed again.
	End int64 `json:"end,omitempty"`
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

// IsInvited reports whether the row holds an invitation that nobody has used.
func (h Holder) IsInvited() bool { return len(h.Token) > 0 && len(h.Keys) == 0 }

// IsReserved reports whether the operator's folder has asked for the name, and has not said that it issued it.
func (h Holder) IsReserved() bool { return h.Reserver != "" && h.Start == 0 && len(h.Keys) == 0 }

// NewestTenure is the latest among the holder's certificates.
func (h Holder) NewestTenure() pki.Tenure {
	newest := h.Tenure.OrDated(time.Unix(h.Start, 0))
	for _, key := range h.Keys {
		newest = max(newest, key.tenure())
	}
	return newest
}

// Find returns the place of a key among the holder's, or -1.
func (h Holder) Find(shown Key) int {
	return slices.IndexFunc(h.Keys, func(key Key) bool {
		if key.Fingerprint == nil {
			return key.Serial == shown.Serial && key.Root == shown.Root && shown.Generation == 0
		}
		return bytes.Equal(key.Fingerprint, shown.Fingerprint)
	})
}

// Lists reports whether a row of [verify.FactHolder] lists the key with a fingerprint.
func Lists(row verify.Fact, fingerprint []byte) bool {
	holder, _ := ParseHolder(row)
	return holder.Find(Key{Fingerprint: fingerprint}) >= 0
}
