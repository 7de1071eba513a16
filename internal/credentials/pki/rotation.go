package pki

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// BeginRotation adds a new authority key, which issues from now on. The CA file trusts both until FinishRotation.
func (a *Authority) BeginRotation() error {
	if len(a.state.Signers) > 1 {
		return errors.New("a rotation is already under way; renew every credential, then finish it")
	}
	return a.addSigner(a.state.Signers[0].Number + 1)
}

// NeedsOldRoot reports whether a name's newest valid certificate is from the key that a rotation is to retire.
func (a *Authority) NeedsOldRoot(name string) bool {
	return len(a.state.Signers) > 1 && slices.ContainsFunc(a.Latest(), func(issued Issued) bool {
		return issued.Name == name && issued.CA == a.state.Signers[0].Number && issued.Expires.After(time.Now())
	})
}

// CheckFinish refuses while retiring the old key would lock out a holder, other than those named, who have renewed online.
func (a *Authority) CheckFinish(renewed ...string) error {
	if len(a.state.Signers) < 2 {
		return errors.New("no rotation is under way; begin one first")
	}
	old := a.state.Signers[0].Number
	var behind []string
	for _, issued := range a.Latest() {
		if issued.CA == old && issued.Expires.After(time.Now()) && !slices.Contains(renewed, issued.Name) {
			behind = append(behind, issued.Name)
		}
	}
	if len(behind) > 0 {
		return fmt.Errorf("these names have a certificate only from the old CA; renew or revoke them first: %v", behind)
	}
	return nil
}

// FinishRotation stops trusting the old key, unless CheckFinish refuses.
func (a *Authority) FinishRotation(renewed ...string) error {
	if err := a.CheckFinish(renewed...); err != nil {
		return err
	}
	old := a.state.Signers[0].Number
	a.state.Signers = a.state.Signers[1:]
	before := slices.Clone(a.state.Issued)
	a.state.Issued = slices.DeleteFunc(a.state.Issued, func(issued Issued) bool { return issued.CA == old })
	for _, issued := range before {
		// A renewal online keeps the serial number, so its revocation outlasts the CA.
		if issued.CA == old && !issued.Revoked.IsZero() {
			a.state.Revoked = a.state.Revoked.With(Revocations{issued.Serial: issued.Revoked.Unix()})
		}
		if !a.EverIssued(issued.Name) {
			a.state.Former = append(a.state.Former, issued.Name)
		}
	}
	return a.Save()
}
