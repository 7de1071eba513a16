package successor

import (
	"crypto/x509"
	"slices"
	"time"

	"tally/internal/net/pki"
	"tally/internal/ops/site"
)

// gatherRevocations teaches the folder, in memory, every revocation that a survivor or the operator's settings know.
// The entry that logged one may be lost, and the successor then has it from the CA file. It names the folder's holders that this revokes.
func (w *folder) gatherRevocations() (names []string, _ error) {
	own, err := w.Trust()
	if err != nil {
		return nil, err
	}
	before, known := w.Issued(), []pki.Trust{w.request.Known}
	if _, admin, err := site.LoadUser(w.dir, site.Admin); err == nil { // The operator may have moved it away.
		known = append(known, admin.Credentials.Trust())
	}
	for _, trust := range known {
		if len(trust.Authorities) > 0 && trust.Lineage() == own.Lineage() {
			w.Absorb(trust.Revoked)
		}
	}
	for _, s := range w.request.Survivors {
		w.Absorb(s.Revoked.Until(time.Now())) // Nothing proves these, so none may keep a name from being issued again.
	}
	for i, issued := range w.Issued() {
		if before[i].Revoked.IsZero() && !issued.Revoked.IsZero() && !slices.Contains(names, issued.Name) && !w.goesOn(issued.Name) {
			names = append(names, issued.Name)
		}
	}
	return names, nil
}

// goesOn reports whether a survivor of this name holds a certificate that is not revoked, as after a new invitation.
func (w *folder) goesOn(name string) bool {
	return slices.ContainsFunc(w.request.Survivors, func(s Survivor) bool {
		if s.Name != name {
			return false
		}
		held, unread := x509.ParseCertificate(s.Credential)
		trust, err := w.Trust()
		return unread == nil && err == nil && !trust.Revoked.Covers(held)
	})
}
