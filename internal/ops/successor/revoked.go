package successor

import (
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/ops/site"
	"tally/verify"
)

const unprovedAdvice = `If you know of no such revocation, delete "revoked" from the survivor's file that claims it`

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
		if s.Key != nil && !w.revoked(s.Name) {
			w.soundVoters = append(w.soundVoters, s.Name)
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

// checkNoneNew refuses to report a finished founding to settings with a revocation that it lacks. Its CA file may have been handed out.
func (w *folder) checkNoneNew() error {
	own, err := w.Trust()
	if err != nil || len(w.request.Known.Authorities) == 0 || w.request.Known.Lineage() != own.Lineage() {
		return err
	}
	before := maps.Clone(own.Revoked)
	w.Absorb(w.request.Known.Revoked)
	if own, err = w.Trust(); err != nil || maps.Equal(before, own.Revoked) {
		return err
	}
	return fmt.Errorf("cluster %v is founded already, without a revocation that your settings know. Revoke again in it; "+
		"or, before you start a node, found again with these settings, new names for the new voters and --last-voters-off", w.present.ID())
}

// checkSeats refuses to lock a voter out of its seat on a survivor's word alone. The folder would never take that back.
func (w *folder) checkSeats(m verify.Membership) error {
	for _, name := range w.soundVoters {
		if _, seated := m.SeatOf(name); seated && w.revoked(name) {
			return fmt.Errorf("%s would keep its seat, but a survivor says that it is revoked. %s. Otherwise found with the settings that revoked it, or without its file", name, unprovedAdvice)
		}
	}
	return nil
}

// revoked reports whether no valid certificate of a name is known. The folder has no record of one that was enrolled.
func (w *folder) revoked(name string) bool {
	ever, valid := w.issued(name)
	return (ever || w.heldBy(name) != nil) && !valid && !w.goesOn(name)
}

// goesOn reports whether a survivor of this name holds a certificate that is not revoked, as after a new invitation.
func (w *folder) goesOn(name string) bool {
	held := w.heldBy(name)
	if held == nil {
		return false
	}
	trust, err := w.Trust()
	return err == nil && !trust.Revoked.Covers(held)
}

// heldBy is the certificate in the file of the survivor of this name, or nil.
func (w *folder) heldBy(name string) *x509.Certificate {
	for _, s := range w.request.Survivors {
		if held, err := x509.ParseCertificate(s.Credential); s.Name == name && err == nil {
			return held
		}
	}
	return nil
}
