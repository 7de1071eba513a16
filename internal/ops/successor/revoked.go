package successor

import (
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
		if before[i].Revoked.IsZero() && !issued.Revoked.IsZero() && !slices.Contains(names, issued.Name) {
			names = append(names, issued.Name)
		}
	}
	return names, nil
}
