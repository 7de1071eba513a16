package archive

import (
	"context"
	"errors"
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

// isPassedOver reports that a seal is of another founding on this successor's ancestors, and not of a founding on this one, whose epoch
// would be later. A founding signs only what it carries over, so such a seal does not show that its cluster ever ran.
func (a *Archive) isPassedOver(s Seal) bool {
	c, g := s.Certificate, a.history.Genesis()
	return g.Base != nil && c.Cluster.Carried() && !a.history.Descends(c.Cluster) && c.Epoch <= g.Membership.Epoch
}
