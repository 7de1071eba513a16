package enrol

import (
	"bytes"
	"crypto/x509"
	"slices"

	"tally/internal/credentials/pki"
	"tally/verify"
)

// Standing is what the log makes of a key.
type Standing uint8

// The standings.
const (
	// Unlisted keys are refused. A later entry may list one, so a node that may be behind asks others first.
	Unlisted Standing = iota
	// Revoked keys are refused for good.
	Revoked
	// Replaced keys are too, but their open connections get time to finish.
	Replaced
	// Applicant is a key that a root has certified or a listed key has asked for, and that the log will list as soon as it is asked to.
	// It may connect meanwhile, since the log may be waiting for it. None of its commands is taken.
	Applicant
	// Listed keys are valid.
	Listed
)

// MayConnect reports whether a handshake with such a key succeeds.
func (s Standing) MayConnect() bool { return s >= Applicant }

// Claim is a key, with what its certificate says of the holder.
type Claim struct {
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	Hosts []string `json:"hosts,omitempty"`
	Key
	// Renews is what [pki.Renews] gives.
	Renews [][]byte `json:"-"`
}

// ClaimOf reads a certificate. It verifies nothing.
func ClaimOf(certificate *x509.Certificate) Claim {
	id, _ := pki.IdentityOf(certificate) // With none, no row has its fingerprint.
	return Claim{certificate.Subject.CommonName, id.Roles.Names(), pki.HostsOf(certificate), KeyOf(certificate), pki.Renews(certificate)}
}

// Judge is the one rule for which keys count. It takes the row of the claim's name, and whether the log lists every
// valid key yet. The caller has checked the signature of the CA.
func Judge(claim Claim, row verify.Fact, revoked pki.Revocations, listing bool) Standing {
	holder, taken := ParseHolder(row)
	switch {
	case claim.IsRevoked(claim.Name, revoked):
		return Revoked
	case holder.Find(claim.Key) >= 0:
		return Listed
	case holder.ReplacedAt(claim.Fingerprint) != 0:
		return Replaced
	case holder.Renewer(claim) >= 0: // The row is an old one, or a successor has lost the entry.
		return Applicant
	case claim.Generation > 0: // An issuing key lives on a voter, and its word alone is worth nothing.
		return Unlisted
	case !listing:
		return Listed
	case claim.Tenure == 0, holder.HasSerial(claim.Serial): // The first list had its chance to take an earlier release's.
		return Unlisted
	}
	// An issuer that took the name for unused may be an old copy of the operator's folder. Only a renewal for the listed holder is safe from that.
	used := taken && !holder.IsInvited() || revoked.NameWasRevoked(claim.Name)
	if claim.Tenure <= pki.DatedRenewal && used && !holder.isRenewedBy(claim.Key) {
		return Unlisted
	}
	if left := holder.Without(claim.Name, revoked).Without(claim.Name, claim.Tenure.Implied(claim.Name)); len(left.Keys) > 0 && !slices.Equal(holder.Roles, claim.Roles) {
		return Unlisted
	}
	return Applicant
}

// isRenewedBy reports whether the root has made a key as a renewal for this holder, whose last may have been revoked.
func (h Holder) isRenewedBy(next Key) bool {
	keys := h.Keys
	if len(keys) == 0 {
		keys = []Key{{Tenure: h.Tenure, Start: h.Start}}
	}
	return slices.ContainsFunc(keys, func(key Key) bool {
		if next.Tenure == pki.DatedRenewal {
			return key.Start == next.Start
		}
		// Before the first list, a voter may have listed the key without the tenure that it stated.
		return key.Tenure.Renewed() == next.Tenure || key.Tenure >= 0 && key.Root != 0 && key.Start == next.Start && next.Tenure == next.Tenure.Renewed()
	})
}

// Renewer returns the place of the newest key from which a claim's descends by renewals, or -1.
func (h Holder) Renewer(claim Claim) int {
	for _, fingerprint := range claim.Renews {
		if place := h.Find(Key{Fingerprint: fingerprint}); place >= 0 {
			return place
		}
	}
	return -1
}

// HasSerial reports whether one of the holder's keys has a serial number.
func (h Holder) HasSerial(serial string) bool {
	return slices.ContainsFunc(h.Keys, func(key Key) bool { return key.Serial == serial })
}

// ReplacedAt gives [Former.Replaced] of a key, or zero.
func (h Holder) ReplacedAt(fingerprint []byte) int64 {
	for _, former := range h.Former {
		if bytes.Equal(former.Fingerprint, fingerprint) {
			return former.Replaced
		}
	}
	return 0
}

// HasRevoked reports whether Without would change the holder of a name.
func (h Holder) HasRevoked(name string, revoked pki.Revocations) bool {
	return slices.ContainsFunc(h.Keys, func(key Key) bool { return key.IsRevoked(name, revoked) }) ||
		slices.ContainsFunc(h.Former, func(f Former) bool { return revoked[f.Serial] != 0 })
}

// Without returns the holder of a name without its revoked keys.
func (h Holder) Without(name string, revoked pki.Revocations) Holder {
	had := len(h.Keys)
	h.Keys = slices.DeleteFunc(slices.Clone(h.Keys), func(key Key) bool { return key.IsRevoked(name, revoked) })
	if had > 0 && len(h.Keys) == 0 {
		h.Token = nil // It would count as unused.
	}
	h.Former = slices.Clone(h.Former)
	for i, former := range h.Former {
		if revoked[former.Serial] != 0 {
			h.Former[i].Serial = ""
		}
	}
	return h
}

// maxUnused bounds the renewals in a row that nobody has used. The oldest makes room.
const maxUnused = 4

// With returns the holder with one more key, at a time of the log.
func (h Holder) With(claim Claim, now int64) Holder {
	if len(h.Keys) == 0 {
		h = Holder{Roles: claim.Roles, Start: claim.Start, Tenure: claim.Tenure, Former: h.Former}
	}
	unused := func(key Key) bool { return key.Replaces }
	if oldest := slices.IndexFunc(h.Keys, unused); oldest >= 0 && len(h.Keys)-oldest >= maxUnused {
		h = h.replace(oldest, oldest+1, now)
	}
	h.Hosts, h.Keys = claim.Hosts, append(slices.Clip(h.Keys), claim.Key)
	return h
}

// WithLast returns the holder with the keys of a serial number behind all others.
func (h Holder) WithLast(serial string) Holder {
	of := func(wanted bool) []Key {
		return slices.DeleteFunc(slices.Clone(h.Keys), func(key Key) bool { return (key.Serial == serial) != wanted })
	}
	h.Keys = append(of(false), of(true)...)
	return h
}

// Confirm lets a key that an admin has published, or its renewal, end the holder's earlier ones. It reports whether that is news.
func (h Holder) Confirm(published Key) (changed bool) {
	for i := range h.Keys {
		if key := &h.Keys[i]; key.Beside && (bytes.Equal(key.Fingerprint, published.Fingerprint) || key.Origin != nil && bytes.Equal(key.Origin, published.Fingerprint)) {
			key.Beside, key.Replaces, changed = false, i > 0, true
		}
	}
	return changed
}

// Renewed returns the holder after the renewal of the key at a place. A new key is listed beside that one until its
// first use. So are the last few others that the same credential has asked for, since its holder may have taken one up.
func (h Holder) Renewed(place int, next Key, now int64) Holder {
	old, later := h.Keys[place], slices.Clone(h.Keys[place+1:])
	if bytes.Equal(old.Fingerprint, next.Fingerprint) {
		h.Keys = slices.Concat(h.Keys[:place], []Key{next}, later)
		return h
	}
	if next.Replaces, next.Rekeyed = true, old.Rekeyed+1; next.Root != 0 && next.Origin == nil {
		next.Origin = old.Fingerprint
	}
	if h.Find(next) >= 0 { // The request has reached two voters.
		return h
	}
	rivals := leading(later, func(key Key) bool { return key.Serial == old.Serial })
	h.Keys = slices.Concat(h.Keys[:place+1], []Key{next}, later[:min(rivals, maxUnused-1)], later[rivals:])
	if place >= maxUnused { // Asking is a use, and a holder that asks without pause must not fill its row.
		h, _ = h.AfterUse(old, now)
	}
	return h
}

// AfterUse returns the holder once a key has been used, and whether that ends any others: those before it, and its
// rivals, which were asked for with one of those. Its own renewals stay, and so do later keys from the root.
func (h Holder) AfterUse(used Key, now int64) (_ Holder, changed bool) {
	place := h.Find(used)
	if place <= 0 || !h.Keys[place].Replaces {
		return h, false
	}
	used = h.Keys[place]
	later := h.Keys[place+1:]
	kin := leading(later, func(key Key) bool { return key.Serial == used.Serial })
	own := leading(later[:kin], func(key Key) bool { return key.Rekeyed > used.Rekeyed })
	used.Replaces = false
	h.Keys = slices.Concat(h.Keys[:place], later[own:kin], []Key{used}, later[:own], later[kin:])
	spared := leading(h.Keys, func(key Key) bool { return used.Beside && key.Serial != used.Serial })
	return h.replace(spared, place+kin-own, now), true
}

// leading counts the keys before the first that fails a test.
func leading(keys []Key, test func(Key) bool) (count int) {
	for count < len(keys) && test(keys[count]) {
		count++
	}
	return count
}

// replace makes a range of the keys former ones, and forgets the earlier of those that could never come back.
func (h Holder) replace(from, to int, now int64) Holder {
	h.Former = slices.DeleteFunc(slices.Clone(h.Former), func(f Former) bool { return f.End*1000 < now })
	for _, key := range h.Keys[from:to] {
		former := Former{Fingerprint: key.Fingerprint, Serial: key.Serial, Replaced: now}
		if key.Root != 0 && key.Origin == nil {
			former.End = key.End
		}
		h.Former = append(h.Former, former)
	}
	h.Keys = slices.Concat(h.Keys[:from], h.Keys[to:])
	return h
}
