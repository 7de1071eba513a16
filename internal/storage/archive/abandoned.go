package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"tally/verify"
)

// errAbandoned is a true seal of an ancestor, under a certificate that lies past what the successor inherited.
// It proves nothing of this log, and is no damage. A later seal covers the packs that were inherited.
var errAbandoned = errors.New("the seal is of a history that was abandoned")

// excuse returns errAbandoned if that is why the seal of a size could not be checked, and otherwise the failure.
func (a *Archive) excuse(ctx context.Context, size uint64, failure error) error {
	if !lost(failure) || a.history.Genesis().Base == nil {
		return failure
	}
	raw, err := a.objects.Get(ctx, a.name("seals", size), 0, maxSealSize)
	if err != nil {
		return failure
	}
	if s, err := parseSeal(raw); err == nil && (a.history.Abandoned(s.Certificate, s.Handovers...) || a.isPassedOver(s)) {
		return errAbandoned
	}
	return failure
}

// Disowning ends a successor's nonce with the mark of a parent that it has given up whole, and so does not list.
func Disowning(nonce verify.Hash, parent verify.ClusterID) verify.Hash {
	const kept = len(nonce) - 3
	mark := sha256.Sum256(slices.Concat(nonce[:kept], parent[:]))
	copy(nonce[kept:], mark[:])
	return nonce
}

// isPassedOver reports that a seal is of such a parent, or of another founding on this successor's ancestors. A founding signs only
// what it carries over, which does not show that its cluster ever ran. One on this successor would have a later epoch.
func (a *Archive) isPassedOver(s Seal) bool {
	c, g := s.Certificate, a.history.Genesis()
	return g.Base != nil && !a.history.Descends(c.Cluster) && (Disowning(g.Nonce, c.Cluster) == g.Nonce || c.Cluster.Carried() && c.Epoch <= g.Membership.Epoch)
}
