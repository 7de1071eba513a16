package pki

import (
	"crypto/x509"
	"encoding/pem"
	"maps"
	"path/filepath"
	"slices"
)

// None of these functions is a method of Credentials, since those are part of the client's public API.

// Enforce puts revocations in force that the log does not hold yet. A CA file that has never had them is not old for lacking them.
func Enforce(c *Credentials, revoked Revocations) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := *c.current
	next.passedOn = next.passedOn.With(revoked.beyond(next.judge.Revoked))
	c.current = next.with(next.judge.Then(Trust{Revoked: revoked}), next.logged)
	c.reload()
}

// KeptDir is the folder in which a holder keeps what it has learned.
func KeptDir(c *Credentials) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return filepath.Dir(c.keptPath)
}

// UnloggedFile returns a holder's CA file if that has a revocation which the log is not known to hold, and otherwise nil.
func UnloggedFile(c *Credentials) []byte {
	if m, _ := c.fresh(); !m.logged.Revoked.Include(m.file.Revoked) {
		return m.caPEM
	}
	return nil
}

// Include reports whether r revokes all that others do.
func (r Revocations) Include(others Revocations) bool {
	for serial, at := range others {
		if r[serial] < at {
			return false
		}
	}
	return true
}

// beyond returns those that others lack.
func (r Revocations) beyond(others Revocations) Revocations {
	rest := maps.Clone(r)
	maps.DeleteFunc(rest, func(serial string, at int64) bool { return others[serial] >= at })
	return rest
}

func (r Revocations) addList(list *x509.RevocationList) {
	for _, entry := range list.RevokedCertificateEntries {
		r.add(entry.SerialNumber.Text(16), entry.RevocationTime.Unix())
	}
}

// SignedRevocations returns those in another's CA file that a trusted root has signed, and the lists that hold them.
func SignedRevocations(t Trust, file []byte) (revoked Revocations, lists []byte) {
	revoked = Revocations{}
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil || !slices.ContainsFunc(t.Authorities, func(root *x509.Certificate) bool { return list.CheckSignatureFrom(root) == nil }) {
			continue
		}
		more := Revocations{}
		if more.addList(list); !revoked.Include(more) {
			revoked.addList(list)
			lists = append(lists, encodePEM(blockRevocations, list.Raw)...)
		}
	}
	return revoked, lists
}
